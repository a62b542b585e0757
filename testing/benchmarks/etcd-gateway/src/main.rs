//! Turns `GET` and `SET` into etcd's gRPC calls, so that etcd meets the same generator and the same
//! checker as the other systems. Reads are linearizable, which is etcd's default.
//!
//! One gateway stands before each member. It runs on the load's cores, and its CPU time is not
//! charged to etcd. It answers `PING` itself, which shows the latency that it adds.

use anyhow::{Context, bail};
use pawl_resp::client::{Reply, parse_reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstCodec;

/// etcd reads each HTTP/2 connection on one goroutine, so a single one would hold it back.
const CHANNELS: usize = 4;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let [_, listen, etcd] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: etcd-gateway LISTEN_ADDRESS ETCD_URL");
    };
    let endpoint = Endpoint::from_shared(etcd.clone())?;
    let channels: Vec<_> = (0..CHANNELS).map(|_| endpoint.connect_lazy()).collect();
    let listener = TcpListener::bind(listen).await?;
    for channel in channels.iter().cycle() {
        tokio::spawn(serve(listener.accept().await?.0, Grpc::new(channel.clone())));
    }
    Ok(())
}

async fn serve(mut client: TcpStream, mut etcd: Grpc<Channel>) -> anyhow::Result<()> {
    client.set_nodelay(true)?;
    let mut input = Vec::with_capacity(8192);
    while client.read_buf(&mut input).await? > 0 {
        // A command has the same form as a reply that is an array of strings.
        while let Some((Reply::Array(items), length)) = parse_reply(&input)? {
            let bulk = |item| if let Reply::Bulk(bytes) = item { Some(bytes) } else { None };
            let command: Vec<_> = items.map(bulk).collect::<Option<_>>().context("no command")?;
            let reply = answer(&mut etcd, &command).await;
            let reply = reply.unwrap_or_else(|error| format!("-UNCERTAIN {error}\r\n").into());
            client.write_all(&reply).await?;
            input.drain(..length);
        }
    }
    Ok(())
}

async fn answer(etcd: &mut Grpc<Channel>, command: &[&[u8]]) -> anyhow::Result<Vec<u8>> {
    Ok(match command {
        [b"PING"] => b"+PONG\r\n".into(),
        [b"GET", key] => {
            let request = RangeRequest { key: key.to_vec(), ..RangeRequest::default() };
            first(etcd, request).await?.map_or_else(|| b"$-1\r\n".into(), |pair| bulk(&pair.value))
        }
        [b"EXISTS", key] => {
            let request = RangeRequest { key: key.to_vec(), ..RangeRequest::default() };
            format!(":{}\r\n", u8::from(first(etcd, request).await?.is_some())).into()
        }
        // `pawl bench` lists keys only to find one that is not its own. etcd keeps its keys in
        // order, so it is enough to list the first one on either side of the load's.
        [b"SCAN", ..] => {
            let mut keys = Vec::new();
            for (from, to) in [("\0", "bench:{0"), ("bench:{:", "\0")] {
                let request = RangeRequest { key: from.into(), range_end: to.into(), limit: 1 };
                keys.extend(first(etcd, request).await?.map(|pair| bulk(&pair.key)));
            }
            [format!("*2\r\n$1\r\n0\r\n*{}\r\n", keys.len()).into_bytes(), keys.concat()].concat()
        }
        [b"SET", key, value] => {
            let request = PutRequest { key: key.to_vec(), value: value.to_vec() };
            call::<_, ()>(etcd, "/etcdserverpb.KV/Put", request).await?;
            b"+OK\r\n".into()
        }
        _ => b"-ERR unknown command\r\n".into(),
    })
}

fn bulk(bytes: &[u8]) -> Vec<u8> {
    [format!("${}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"].concat()
}

async fn first(etcd: &mut Grpc<Channel>, request: RangeRequest) -> anyhow::Result<Option<Pair>> {
    let found: RangeResponse = call(etcd, "/etcdserverpb.KV/Range", request).await?;
    Ok(found.pairs.into_iter().next())
}

async fn call<Q: prost::Message + 'static, A: prost::Message + Default + 'static>(
    etcd: &mut Grpc<Channel>,
    method: &'static str,
    request: Q,
) -> anyhow::Result<A> {
    etcd.ready().await?;
    let (request, method) = (tonic::Request::new(request), PathAndQuery::from_static(method));
    Ok(etcd.unary(request, method, ProstCodec::default()).await?.into_inner())
}

// The few fields of etcd's API that are needed, written out so that the build needs no protoc.

#[derive(prost::Message)]
struct RangeRequest {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    /// Empty for the one key, and a zero byte for every key from it onwards.
    #[prost(bytes = "vec", tag = "2")]
    range_end: Vec<u8>,
    #[prost(int64, tag = "3")]
    limit: i64,
}

#[derive(prost::Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = "2")]
    pairs: Vec<Pair>,
}

#[derive(prost::Message)]
struct Pair {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "5")]
    value: Vec<u8>,
}

#[derive(prost::Message)]
struct PutRequest {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
}
