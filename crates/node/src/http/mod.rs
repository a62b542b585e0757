//! The read-only HTTP port: metrics, probes and the status page.
//!
//! Anyone who can reach it may ask, so it has one thread, a few connections and a short patience,
//! and it reads only what the keeper and the meters have published. It never takes a replica's lock.

mod exposition;
mod metrics;
mod overview;
mod routes;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::{runtime, task, time};

use self::routes::Routes;
use crate::node::Node;

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 32 << 10;
/// For the request and its response together.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn serve(node: Arc<Node>, listener: std::net::TcpListener) -> anyhow::Result<()> {
    listener.set_nonblocking(true)?;
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (listener, routes) = (TcpListener::from_std(listener)?, Arc::new(Routes::new(node)));
        let mut open = VecDeque::<JoinHandle<()>>::new();
        loop {
            let Ok((socket, _)) = listener.accept().await else {
                time::sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            };
            open.retain(|connection| !connection.is_finished());
            open.push_back(task::spawn(answer(Arc::clone(&routes), socket)));
            // The oldest goes, not the newest, so that idle callers cannot lock a probe out.
            if open.len() > MAX_CONNECTIONS
                && let Some(oldest) = open.pop_front()
            {
                oldest.abort();
            }
            task::yield_now().await;
        }
    })
}

async fn answer(routes: Arc<Routes>, socket: TcpStream) {
    let service = service_fn(|request| {
        future::ready(Ok::<_, Infallible>(routes.respond(request.method(), request.uri().path())))
    });
    let connection = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .max_buf_size(MAX_REQUEST_BYTES)
        .serve_connection(TokioIo::new(socket), service);
    if let Ok(Err(error)) = time::timeout(CONNECTION_TIMEOUT, connection).await {
        tracing::debug!(%error, "an HTTP request failed");
    }
}
