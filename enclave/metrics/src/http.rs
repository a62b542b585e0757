//! A read-only HTTP port.
//!
//! Anyone who can reach it may ask, so it has one thread, a few connections and a short patience. It answers one
//! request on each connection, and never reads the calendar, which the host may have set to any time.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::{runtime, task, time};

/// The answer to one request.
pub struct Page {
    /// With its reason, as in "200 OK".
    status: &'static str,
    content_type: &'static str,
    body: String,
}

/// A page may fetch from this port, and from nowhere else.
const POLICY: &str = "default-src 'none'; connect-src 'self'; img-src data:; \
                      script-src 'unsafe-inline'; style-src 'unsafe-inline'";
const TEXT: &str = "text/plain; charset=utf-8";

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 32 << 10;
const MAX_HEADERS: usize = 100;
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

async fn answer(routes: Arc<impl Fn(&str) -> Page>, mut socket: TcpStream) {
    let exchange = async {
        let mut received = Vec::with_capacity(MAX_REQUEST_BYTES);
        while socket.read_buf(&mut received).await? > 0 {
            if let Some(response) = respond(&*routes, &received) {
                return socket.write_all(response.as_bytes()).await;
            }
        }
        Ok(())
    };
    if let Ok(Err(error)) = time::timeout(CONNECTION_TIMEOUT, exchange).await {
        tracing::debug!(%error, "an HTTP request failed");
    }
}

/// `None` while the request's head is incomplete.
fn respond(routes: &impl Fn(&str) -> Page, received: &[u8]) -> Option<String> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut request = httparse::Request::new(&mut headers);
    let page = match (request.parse(received), request.method, request.path) {
        (Ok(httparse::Status::Partial), ..) if received.len() < MAX_REQUEST_BYTES => return None,
        (Ok(httparse::Status::Partial) | Err(httparse::Error::TooManyHeaders), ..) => {
            Page::text("431 Request Header Fields Too Large", "the request is too large\n")
        }
        (Ok(_), Some("GET" | "HEAD"), Some(target)) => routes(path_of(target)),
        (Ok(_), ..) => Page::text("405 Method Not Allowed", "this port only reports\n"),
        (Err(_), ..) => Page::text("400 Bad Request", "this port speaks HTTP/1.1\n"),
    };
    Some(page.head() + if request.method == Some("HEAD") { "" } else { &page.body })
}

/// Without the query, or the host that a forward proxy leaves in front.
fn path_of(target: &str) -> &str {
    let target = target.split_once('?').map_or(target, |(path, _)| path);
    match target.strip_prefix("http://") {
        Some(rest) => rest.find('/').map_or("/", |at| &rest[at..]),
        None => target,
    }
}

impl Page {
    pub fn new(content_type: &'static str, body: impl Into<String>) -> Page {
        Page { status: "200 OK", content_type, body: body.into() }
    }

    pub fn alive() -> Page {
        Page::new(TEXT, "alive\n")
    }

    pub fn readiness(why_not: Option<String>) -> Page {
        let not_ready = |reason| Page::text("503 Service Unavailable", reason);
        why_not.map_or_else(|| Page::new(TEXT, "ready\n"), not_ready)
    }

    pub fn not_found(advice: &str) -> Page {
        Page::text("404 Not Found", advice)
    }

    fn text(status: &'static str, body: impl Into<String>) -> Page {
        Page { status, ..Page::new(TEXT, body) }
    }

    fn head(&self) -> String {
        let (Page { status, content_type, .. }, length) = (self, self.body.len());
        format!(
            "HTTP/1.1 {status}\r\nallow: GET, HEAD\r\ncontent-type: {content_type}\r\ncache-control: no-store\r\n\
             content-security-policy: {POLICY}\r\nx-content-type-options: nosniff\r\nconnection: close\r\n\
             content-length: {length}\r\n\r\n"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn echo(request: &str) -> Option<String> {
        respond(&|path: &str| Page::new(TEXT, path), request.as_bytes())
    }

    #[test]
    fn a_request_is_answered_once_its_head_is_whole() {
        for target in ["/readyz", "/readyz?verbose", "http://node:7002/readyz?to=/x"] {
            let request = format!("GET {target} HTTP/1.1\r\nHost: node\r\n\r\n");
            assert!((0..request.len()).all(|length| echo(&request[..length]).is_none()));
            assert!(echo(&request).unwrap().ends_with("content-length: 7\r\n\r\n/readyz"));
        }
        assert!(echo("HEAD /readyz HTTP/1.0\r\n\r\n").unwrap().ends_with("length: 7\r\n\r\n"));
        let endless = format!("GET /{}", "x".repeat(MAX_REQUEST_BYTES));
        assert!(echo(&endless).unwrap().starts_with("HTTP/1.1 431"));
    }
}
