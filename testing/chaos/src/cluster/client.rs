//! A Redis client of one particular node, which sends each command exactly once.
//!
//! The library cannot stand in for it, since a node that can read no shard does not let that in.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use pawl_resp::client::{Reply, encode_command, parse_reply};

pub struct Client {
    stream: TcpStream,
    input: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// A simple or a bulk string.
    Text(Vec<u8>),
    Error(String),
    Integer(i64),
    Nil,
    Array(Vec<Answer>),
}

impl Client {
    /// After an error, a timeout included, the connection is out of step and must be dropped.
    pub fn connect(address: SocketAddr, timeout: Duration) -> io::Result<Self> {
        let stream = TcpStream::connect_timeout(&address, timeout)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        Ok(Self { stream, input: Vec::new() })
    }

    pub fn call(&mut self, command: &[&[u8]]) -> io::Result<Answer> {
        self.send(command)?;
        self.receive()
    }

    pub fn send(&mut self, command: &[&[u8]]) -> io::Result<()> {
        let mut output = Vec::new();
        encode_command(&mut output, command);
        self.stream.write_all(&output)
    }

    pub fn receive(&mut self) -> io::Result<Answer> {
        loop {
            if let Some((reply, length)) = parse_reply(&self.input).map_err(io::Error::other)? {
                let answer = reply.into();
                self.input.drain(..length);
                return Ok(answer);
            }
            let mut chunk = [0; 8192];
            match self.stream.read(&mut chunk)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                length => self.input.extend(&chunk[..length]),
            }
        }
    }
}

impl From<Reply<'_>> for Answer {
    fn from(reply: Reply) -> Self {
        match reply {
            Reply::Simple(text) | Reply::Bulk(text) => Self::Text(text.into()),
            Reply::Error(text) => Self::Error(String::from_utf8_lossy(text).into()),
            Reply::Integer(number) => Self::Integer(number),
            Reply::Nil => Self::Nil,
            Reply::Array(items) => Self::Array(items.map(Self::from).collect()),
        }
    }
}
