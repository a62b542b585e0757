//! The client, for a program that has no Tokio runtime.

use std::ops::Deref;
use std::thread;

use tokio::runtime::{self, Handle};
use tokio::sync::oneshot;

use crate::{Client, Config, ConnectError};

/// A [`Client`] with a thread of its own, which ends when this is dropped. Pass what the client's
/// methods return to [`Blocking::wait`].
pub struct Blocking {
    client: Client,
    runtime: Handle,
    _keep_running: oneshot::Sender<()>,
}

impl Blocking {
    pub fn connect(config: Config) -> Result<Blocking, ConnectError> {
        let (_keep_running, dropped) = oneshot::channel();
        let owned = runtime::Builder::new_current_thread().enable_all().build();
        let owned = owned.map_err(ConnectError::Thread)?;
        let runtime = owned.handle().clone();
        let thread = thread::Builder::new().name("pawl-client".into());
        thread.spawn(move || owned.block_on(dropped)).map_err(ConnectError::Thread)?;
        let client = runtime.block_on(Client::connect(config))?;
        Ok(Blocking { client, runtime, _keep_running })
    }

    /// Any number of threads may wait at once.
    pub fn wait<T>(&self, request: impl Future<Output = T>) -> T {
        self.runtime.block_on(request)
    }
}

impl Deref for Blocking {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}
