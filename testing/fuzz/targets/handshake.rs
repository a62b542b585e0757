//! The opening of a peer connection, on loopback. The bytes go either inside genuine TLS, where
//! they are the formats, the hello and frames, or straight to the socket, as a stranger's would.
//! A stranger's may be an introduction.

#![no_main]

use std::io::{self, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::LazyLock;
use std::thread;

use pawl_fuzz::samples::{self, PLAN};
use pawl_fuzz::seed;
use pawl_trust::{Identity, NodeFolder};
use pawl_wire::{Channel, FORMAT_VERSION, Formats, Frame, encode, introduction};

static NODE: LazyLock<NodeFolder> =
    LazyLock::new(|| NodeFolder::open(&pawl_plan::node_dir(&PLAN.dir, 0)).unwrap());
static LISTENER: LazyLock<TcpListener> =
    LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());

fn seeds() -> [Vec<u8>; 3] {
    let (mut stranger, mut operator) = (vec![0], vec![1]);
    PLAN.peer_tls.dial(0).unwrap().write_tls(&mut stranger).unwrap();
    [FORMAT_VERSION + 1, FORMAT_VERSION].iter().for_each(|format| encode(format, &mut operator));
    encode(&samples::hello(), &mut operator);
    encode(&Frame::Survey, &mut operator);
    let mut introducer = [b"\0K", &NODE.peer_tls.knock.0[..], &1u64.to_le_bytes()[..]].concat();
    encode(&PLAN.sign(samples::next_manifest()), &mut introducer);
    [stranger, operator, introducer]
}

libfuzzer_sys::fuzz_target!(init: seed!(seeds()), |input: &[u8]| {
    let [setting, input @ ..] = input else { return };
    let has_key = setting & 1 == 1;
    let caller = TcpStream::connect(LISTENER.local_addr().unwrap()).unwrap();
    thread::scope(|scope| {
        let caller = scope.spawn(|| call(caller, has_key, input).ok());
        let (socket, _) = LISTENER.accept().unwrap();
        let mut first = [0];
        if socket.peek(&mut first).is_ok() && first == [introduction::OPENING] {
            let offered = introduction::receive(&socket, &NODE).ok().flatten();
            assert!(offered.is_none_or(|it| it == PLAN.sign(samples::next_manifest())));
            drop(socket);
        } else if let Ok((mut channel, _)) = Channel::accept(&NODE, socket, samples::hello) {
            assert!(has_key && channel.peer == Identity::Operator, "a stranger was let in");
            let ours = Formats::under(&NODE.manifest);
            assert!((ours.oldest..=ours.newest).contains(&channel.format));
            while channel.receive::<Frame>().is_ok() {}
        }
        // The scope would not wait for the thread to free its locals, which looks like a leak.
        caller.join().unwrap();
    });
});

fn call(mut socket: TcpStream, has_key: bool, input: &[u8]) -> io::Result<u64> {
    socket.set_nodelay(true)?;
    if has_key {
        let mut tls = PLAN.peer_tls.dial(0).unwrap();
        tls.complete_io(&mut socket)?;
        let mut stream = rustls::Stream::new(&mut tls, &mut socket);
        stream.write_all(input)?;
        stream.flush()?;
    } else {
        socket.write_all(input)?;
    }
    socket.shutdown(Shutdown::Write)?;
    io::copy(&mut socket, &mut io::sink())
}
