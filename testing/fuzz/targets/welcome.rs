//! The whole client library against nodes on loopback that say anything. Each connection gets a
//! welcome and then replies. Every request must end. The clock is simulated.

#![no_main]

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use borsh::BorshDeserialize;
use pawl_client::{Client, Config};
use pawl_core::{CallId, CallReply};
use pawl_fuzz::{bytes, frame, samples, seed, take_frame};
use pawl_resp::{Welcome, encode_frame};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, timeout};

/// What one connection is sent, and whether it is then closed: a welcome, and frames.
type Speech = (Vec<u8>, Vec<u8>, bool);

static LISTENER: LazyLock<TcpListener> = LazyLock::new(|| {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    listener
});

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let welcome = |node| Welcome {
        node,
        routes: vec![samples::at_rest()].into(),
        addresses: vec![(String::new(), 0); 9],
        ..Welcome::default()
    };
    let first_call: CallId = 1 << 16;
    let answers = samples::replies().map(|reply| {
        let speech = |node| bytes(&(welcome(node).encode(), frame(&(first_call, reply.clone())), false));
        [vec![0], (0..5).flat_map(speech).collect()].concat()
    });
    answers.into_iter().chain([[b"\x01+OK\r\n", &bulk(&welcome(0))[..]].concat()])
}

libfuzzer_sys::fuzz_target!(init: seed!(seeds()), |input: &[u8]| {
    let [setting, input @ ..] = input else { return };
    let address = LISTENER.local_addr().unwrap();
    // No input may choose whom the client dials. A pinned client ignores what is advertised.
    let (config, speeches) = match Config::insecure(vec![address.into()]) {
        config if setting & 1 == 0 => (config, speeches(input, address)),
        config => (config.only(address.into()), vec![(input.to_vec(), Vec::new(), false)]),
    };
    while LISTENER.accept().is_ok() {}
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().start_paused(true).build().unwrap().block_on(async {
        let spoke_at = Arc::new(Mutex::new(Instant::now()));
        tokio::spawn(speak(speeches, Arc::clone(&spoke_at)));
        let Ok(client) = Client::connect(config).await else { return };
        // A welcome that states a long round trip lengthens it.
        let limit = |overtime| client.deadline() + Duration::from_millis(overtime);
        let requests = async {
            let (read, ..) =
                tokio::join!(client.get([0]), client.rotate("a", 1, "b"), client.set("b", None));
            read.iter().for_each(|register| _ = register.value());
        };
        // A listing waits for a second more than the deadline, after its node was last heard.
        let listing = async {
            let began = Instant::now();
            timeout(limit(600_000), client.list(0)).await.map(drop).expect("it ends");
            assert!(began.max(*spoke_at.lock().unwrap()).elapsed() <= limit(1_100));
        };
        let (requests, ()) = tokio::join!(timeout(limit(300), requests), listing);
        requests.expect("every request ends");
    });
});

fn speeches(mut input: &[u8], address: SocketAddr) -> Vec<(Vec<u8>, Vec<u8>, bool)> {
    let encode = |(welcome, replies, closes): Speech| {
        let (mut welcome, mut replies) = (Welcome::decode(&welcome).ok()?, &replies[..]);
        let here = (address.ip().to_string(), address.port());
        welcome.addresses.fill(here.clone());
        let mut frames = Vec::new();
        while let Some(mut reply) = take_frame::<(CallId, CallReply)>(&mut replies) {
            if let CallReply::Addresses(addresses) = &mut reply.1 {
                addresses.fill(here.clone());
            }
            encode_frame(&mut frames, &reply);
        }
        Some((bulk(&welcome), frames, closes))
    };
    std::iter::from_fn(|| Speech::deserialize(&mut input).ok()).take(12).map_while(encode).collect()
}

async fn speak(speeches: Vec<(Vec<u8>, Vec<u8>, bool)>, spoke_at: Arc<Mutex<Instant>>) {
    let listener = tokio::net::TcpListener::from_std(LISTENER.try_clone().unwrap()).unwrap();
    for (welcome, frames, closes) in speeches {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.set_nodelay(true).unwrap();
        let spoke_at = Arc::clone(&spoke_at);
        tokio::spawn(async move {
            socket.write_all(&welcome).await.ok();
            // By now the client has stopped waiting for other nodes, and has made its calls.
            sleep(Duration::from_millis(600)).await;
            socket.write_all(&frames).await.ok();
            *spoke_at.lock().unwrap() = Instant::now();
            sleep(Duration::from_secs(if closes { 0 } else { 60 })).await;
        });
    }
}

fn bulk(welcome: &Welcome) -> Vec<u8> {
    let body = welcome.encode();
    [format!("${}\r\n", body.len()).as_bytes(), &body, b"\r\n"].concat()
}
