//! A read-only HTTP port.
//!
//! Anyone who can reach it may ask, so it has one thread, a few connections and a short patience.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use std::{future, io};

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::{runtime, task, time};

/// The answer to one request.
pub struct Page {
    status: StatusCode,
    content_type: &'static str,
    body: String,
}

/// A page may fetch from this port, and from nowhere else.
const POLICY: &str = "default-src 'none'; connect-src 'self'; img-src data:; \
                      script-src 'unsafe-inline'; style-src 'unsafe-inline'";
const TEXT: &str = "text/plain; charset=utf-8";

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 32 << 10;
/// For the request and its response together.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Takes over the calling thread. `routes` gives the page for a path.
pub fn serve(
    listener: std::net::TcpListener,
    routes: impl Fn(&str) -> Page + Send + Sync + 'static,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (listener, routes) = (TcpListener::from_std(listener)?, Arc::new(routes));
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

async fn answer(routes: Arc<impl Fn(&str) -> Page>, socket: TcpStream) {
    let service = service_fn(|request| {
        let page = match *request.method() {
            Method::GET | Method::HEAD => routes(request.uri().path()),
            _ => Page::text(StatusCode::METHOD_NOT_ALLOWED, "this port only reports\n"),
        };
        future::ready(Ok::<_, Infallible>(page.into_response()))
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

impl Page {
    pub fn new(content_type: &'static str, body: impl Into<String>) -> Page {
        Page { status: StatusCode::OK, content_type, body: body.into() }
    }

    pub fn alive() -> Page {
        Page::new(TEXT, "alive\n")
    }

    pub fn readiness(why_not: Option<String>) -> Page {
        let not_ready = |reason| Page::text(StatusCode::SERVICE_UNAVAILABLE, reason);
        why_not.map_or_else(|| Page::new(TEXT, "ready\n"), not_ready)
    }

    pub fn not_found(advice: &str) -> Page {
        Page::text(StatusCode::NOT_FOUND, advice)
    }

    fn text(status: StatusCode, body: impl Into<String>) -> Page {
        Page { status, ..Page::new(TEXT, body) }
    }

    fn into_response(self) -> Response<String> {
        Response::builder()
            .status(self.status)
            .header(header::ALLOW, "GET, HEAD")
            .header(header::CONTENT_TYPE, self.content_type)
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::CONTENT_SECURITY_POLICY, POLICY)
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .body(self.body)
            .expect("the headers are constants")
    }
}
