//! What each path answers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hyper::header::{self, HeaderValue};
use hyper::{Method, Response, StatusCode};

use super::metrics::Metrics;
use super::overview::Overview;
use crate::layout::is_newcomer;
use crate::node::Node;

const PAGE: &str = concat!(
    include_str!("page/page.html"),
    "<style>\n",
    include_str!("page/page.css"),
    "</style>\n<script>\n",
    include_str!("page/page.js"),
    "</script>\n",
);
/// The page may fetch from this node, and from nowhere else.
const POLICY: &str = "default-src 'none'; connect-src 'self'; img-src data:; \
                      script-src 'unsafe-inline'; style-src 'unsafe-inline'";
const TEXT: &str = "text/plain; charset=utf-8";

pub(super) struct Routes {
    node: Arc<Node>,
    metrics: Metrics,
}

impl Routes {
    pub fn new(node: Arc<Node>) -> Routes {
        Routes { metrics: Metrics::new(&node), node }
    }

    pub fn respond(&self, method: &Method, path: &str) -> Response<String> {
        if !matches!(*method, Method::GET | Method::HEAD) {
            let mut refusal =
                response(StatusCode::METHOD_NOT_ALLOWED, TEXT, "this port only reports\n");
            refusal.headers_mut().insert(header::ALLOW, HeaderValue::from_static("GET, HEAD"));
            return refusal;
        }
        match path {
            "/" => response(StatusCode::OK, "text/html; charset=utf-8", PAGE),
            "/overview.json" => {
                let json = Overview::of(&self.node, &self.node.layout()).to_json();
                response(StatusCode::OK, "application/json", json)
            }
            "/metrics" => response(StatusCode::OK, Metrics::CONTENT_TYPE, self.metrics.to_text()),
            // A restart costs a witness, so no state of the shards may make a supervisor try one.
            "/healthz" => response(StatusCode::OK, TEXT, "alive\n"),
            "/readyz" => match why_not_ready(&self.node) {
                None => response(StatusCode::OK, TEXT, "ready\n"),
                Some(reason) => response(StatusCode::SERVICE_UNAVAILABLE, TEXT, reason),
            },
            _ => response(StatusCode::NOT_FOUND, TEXT, "try /, /metrics, /healthz or /readyz\n"),
        }
    }
}

/// A ready node has recovered all of its replicas and notaries, but for those that it is only
/// filling for a move. It says nothing of the other nodes.
pub(super) fn why_not_ready(node: &Node) -> Option<String> {
    let (mut held, layout) = (node.shards.held(), node.layout());
    held.retain(|&shard| !is_newcomer(layout.settings.membership(shard), node.id));
    let waiting = held.iter().filter(|&&shard| !node.shards.is_serving(shard)).count();
    if node.is_stopping.load(Relaxed) {
        Some("stopping\n".into())
    } else {
        (waiting > 0)
            .then(|| format!("{waiting} of {} replicas and notaries are not serving\n", held.len()))
    }
}

fn response(
    status: StatusCode,
    content_type: &'static str,
    body: impl Into<String>,
) -> Response<String> {
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .body(body.into())
        .expect("the headers are constants")
}
