//! The client library would hide one node's refusal, so this speaks its protocol by hand.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use pawl_chaos::cluster::{Cluster, PATIENCE};
use pawl_client::folder::ClientSettings;
use pawl_core::{Ask, Call, CallId, CallReply, Key, Operation};
use pawl_resp::client::{Reply, encode_command, parse_reply};
use pawl_resp::{DIRECT_FORMAT, decode_frame, encode_frame, shard_of, slot};
use rustls::StreamOwned;

trait Stream: Read + Write {}
impl<T: Read + Write> Stream for T {}

pub struct Direct {
    stream: Box<dyn Stream>,
    input: Vec<u8>,
}

impl Direct {
    pub fn connect(cluster: &Cluster, node: usize) -> Direct {
        let mut direct = Direct { stream: Box::new(dial(cluster, node)), input: Vec::new() };
        direct.command(&format!("PAWL.DIRECT {DIRECT_FORMAT}"));
        direct
    }

    /// Enters as a client that has a map already, which a node welcomes without asking a quorum.
    pub fn connect_with_a_digest(cluster: &Cluster, node: usize, login: &str) -> Direct {
        let settings = ClientSettings::load_as(&cluster.dir(), "reader").unwrap();
        let tls = settings.start_tls(&settings.addresses[node]).unwrap().unwrap();
        let stream = Box::new(StreamOwned::new(tls, dial(cluster, node)));
        let mut direct = Direct { stream, input: Vec::new() };
        direct.command(login);
        direct.command(&format!("PAWL.DIRECT {DIRECT_FORMAT} 0"));
        direct
    }

    pub fn can_read(&mut self, shards: usize) -> bool {
        self.try_read(shards).expect("the node hung up")
    }

    /// `None` if the node hangs up first.
    pub fn try_read(&mut self, shards: usize) -> Option<bool> {
        self.send_read(shards);
        loop {
            match self.try_receive(|input| decode_frame::<(CallId, _)>(input, 1 << 20).unwrap())? {
                (_, CallReply::Ran(outcome)) => return Some(outcome.is_success()),
                (_, CallReply::Advice(_) | CallReply::Revoked) => {}
                (_, other) => panic!("a read got {other:?}"),
            }
        }
    }

    pub fn send_read(&mut self, shards: usize) {
        let (key, mut request) = (Key::new(b"unwritten"), Vec::new());
        let (shard, ask) = (shard_of(slot(&key), shards), Ask::Run(Operation::Read { key }));
        encode_frame(&mut request, &Call { id: CallId::default(), shard, edition: 0, ask });
        self.stream.write_all(&request).unwrap();
    }

    /// Says whether the node hangs up, though the client sends nothing more.
    pub fn is_dropped(&mut self) -> bool {
        let ending = self.stream.read_to_end(&mut self.input);
        !ending.is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
    }

    fn command(&mut self, command: &str) {
        let mut request = Vec::new();
        encode_command(&mut request, &Vec::from_iter(command.split(' ').map(str::as_bytes)));
        self.stream.write_all(&request).unwrap();
        self.receive(|input| match parse_reply(input).unwrap()? {
            (Reply::Error(text), _) => panic!("refused: {}", String::from_utf8_lossy(text)),
            (_, length) => Some(((), length)),
        });
    }

    /// `parse` gives a reply and its length, once it has all come.
    fn receive<T>(&mut self, parse: impl Fn(&[u8]) -> Option<(T, usize)>) -> T {
        self.try_receive(parse).expect("the node hung up")
    }

    fn try_receive<T>(&mut self, parse: impl Fn(&[u8]) -> Option<(T, usize)>) -> Option<T> {
        let mut chunk = [0; 4096];
        loop {
            if let Some((reply, length)) = parse(&self.input) {
                self.input.drain(..length);
                return Some(reply);
            }
            let read = self.stream.read(&mut chunk);
            let read = read.inspect_err(|it| assert_ne!(it.kind(), ErrorKind::WouldBlock));
            let length = read.ok().filter(|&length| length > 0)?;
            self.input.extend(&chunk[..length]);
        }
    }
}

fn dial(cluster: &Cluster, node: usize) -> TcpStream {
    let socket = TcpStream::connect(cluster.client_address(node)).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}
