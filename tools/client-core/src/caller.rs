//! Whoever waits for a write.
//!
//! An offer or an epoch that the client has in hand while its caller still waits is older than whatever that caller
//! does next. One that comes later may not be. So the caller is asked just before each copy leaves, and is not
//! expected to report: its news could be overtaken by the reply.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Its clones are the same caller.
#[derive(Clone)]
pub struct Caller(Arc<State<dyn Fn() -> bool + Send + Sync>>);

struct State<F: ?Sized> {
    is_called_off: AtomicBool,
    has_left: F,
}

impl Caller {
    /// It has given up once it has called its write off, or once `has_left` says so.
    pub fn new(has_left: impl Fn() -> bool + Send + Sync + 'static) -> Caller {
        Caller(Arc::new(State { is_called_off: AtomicBool::new(false), has_left }))
    }

    pub fn call_off(&self) {
        self.0.is_called_off.store(true, SeqCst);
    }

    pub(crate) fn has_given_up(&self) -> bool {
        self.0.is_called_off.load(SeqCst) || (self.0.has_left)()
    }
}
