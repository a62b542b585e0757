//! Drives the `redis` crate, with the settings of docs/clients.md. `driver.py` has the contract.

use std::time::Duration;

use anyhow::{Context, Result};
use redis::cluster::ClusterClient;
use redis::{Client, ConnectionLike, RedisResult, TlsCertificates, Value};
use serde_json::json;

#[derive(serde::Deserialize)]
struct Target {
    cluster: bool,
    ports: Vec<u16>,
    ca: Option<String>,
    user: String,
    password: Option<String>,
}

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

fn main() -> Result<()> {
    let target = serde_json::from_str(&std::env::args().nth(1).context("no target")?)?;
    let mut kept = None;
    for line in std::io::stdin().lines() {
        let words: Vec<String> = serde_json::from_str(&line?)?;
        let answer = match send(&words, &mut kept, &target) {
            Ok(reply) => json!({ "reply": to_json(reply) }),
            Err(error) => json!({ "error": format!("{} {error}", error.code().unwrap_or("")) }),
        };
        println!("{answer}");
    }
    Ok(())
}

/// The blocking cluster connection never reloads its slot map for a dead node, but a new one does.
fn send(
    words: &[String],
    kept: &mut Option<Box<dyn ConnectionLike>>,
    target: &Target,
) -> RedisResult<Value> {
    let mut connection = kept.take().map_or_else(|| connect(target), Ok)?;
    let result = redis::cmd(&words[0]).arg(&words[1..]).query(&mut *connection);
    if !result.as_ref().is_err_and(|error| error.code().is_none()) {
        *kept = Some(connection);
    }
    result
}

fn connect(target: &Target) -> RedisResult<Box<dyn ConnectionLike>> {
    let url = |port| match &target.password {
        Some(password) => format!("rediss://{}:{password}@127.0.0.1:{port}", target.user),
        None => format!("redis://127.0.0.1:{port}"),
    };
    let root_cert = target.ca.as_ref().map(std::fs::read).transpose()?;
    let certificates =
        root_cert.map(|ca| TlsCertificates { root_cert: Some(ca), client_tls: None });
    if target.cluster {
        let mut builder = ClusterClient::builder(target.ports.iter().map(url))
            .retries(0)
            .connection_timeout(CONNECT_TIMEOUT)
            .response_timeout(REPLY_TIMEOUT);
        if let Some(certificates) = certificates {
            builder = builder.certs(certificates);
        }
        return Ok(Box::new(builder.build()?.get_connection()?));
    }
    let client = match certificates {
        Some(certificates) => Client::build_with_tls(url(&target.ports[0]), certificates)?,
        None => Client::open(url(&target.ports[0]))?,
    };
    let connection = client.get_connection_with_timeout(CONNECT_TIMEOUT)?;
    connection.set_read_timeout(Some(REPLY_TIMEOUT))?;
    Ok(Box::new(connection))
}

fn to_json(reply: Value) -> serde_json::Value {
    match reply {
        Value::Nil => json!(null),
        Value::Okay => json!("OK"),
        Value::Int(integer) => json!(integer),
        Value::BulkString(bytes) => json!(String::from_utf8_lossy(&bytes)),
        Value::Array(items) => items.into_iter().map(to_json).collect(),
        other => json!(format!("{other:?}")),
    }
}
