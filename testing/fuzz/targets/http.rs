//! A request to the HTTP port, on loopback. The connection must end, and the port must live on.

#![no_main]

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::LazyLock;
use std::thread;

use pawl_fuzz::seed;
use pawl_metrics::Page;

static PORT: LazyLock<SocketAddr> = LazyLock::new(|| {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let routes = |path: &str| if path == "/" { Page::alive() } else { Page::not_found("try /") };
    thread::spawn(move || pawl_metrics::serve(listener, routes).unwrap());
    address
});

const REQUESTS: [&str; 3] = [
    "GET / HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: h2c\r\n\r\n",
    "HEAD http://a/b?c HTTP/1.0\r\nContent-Length: 1\r\n\r\na",
    "POST / HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
];

libfuzzer_sys::fuzz_target!(init: seed!(REQUESTS), |request: &[u8]| {
    let (mut socket, mut response) = (TcpStream::connect(*PORT).unwrap(), Vec::new());
    socket.write_all(request).and_then(|()| socket.shutdown(Shutdown::Write)).ok();
    socket.read_to_end(&mut response).ok();
    assert!(response.is_empty() || response.starts_with(b"HTTP/1."));
});
