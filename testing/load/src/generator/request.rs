//! One request, and its form on the wire.

use std::io::Write;

use pawl_resp::client::encode_command;

use crate::value::{self, Ids};
use crate::{Options, Workload, clock};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Get,
    /// All the registers of the merchant whose first register is the key.
    GetMerchant,
    Set {
        bytes: usize,
    },
    Delete,
    Ping,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub action: Action,
    pub key: u32,
    pub slot: u16,
    pub due_ns: u64,
    pub lateness_us: u16,
    /// The first node that it queued for, which is to blame for the delay wherever it goes next.
    pub waited_for: Option<u16>,
}

/// A request that the server may have seen.
#[derive(Clone, Copy)]
pub struct Sent {
    pub request: Request,
    pub node: usize,
    pub sent_ns: u64,
    /// A write's id, which is also its version if the register has versions.
    pub id: u64,
}

impl Action {
    pub fn is_write(self) -> bool {
        matches!(self, Self::Set { .. } | Self::Delete)
    }
}

impl Request {
    /// Call it no earlier than `due_ns`.
    pub fn new(action: Action, key: u32, slot: u16, due_ns: u64) -> Self {
        let lateness_us = ((clock::now_ns() - due_ns) / 1000).try_into().unwrap_or(u16::MAX);
        Self { action, key, slot, due_ns, lateness_us, waited_for: None }
    }
}

pub struct Encoder<'a> {
    workload: &'a Workload,
    ids: Ids,
    names: Vec<Vec<u8>>,
    version: Vec<u8>,
    value: Vec<u8>,
}

impl<'a> Encoder<'a> {
    pub fn new(options: &'a Options, lane: usize) -> Self {
        let (workload, writer) = (&options.workload, options.number * Options::MAX_THREADS + lane);
        let names = vec![Vec::new(); workload.registers.len()];
        Self { workload, ids: Ids::new(writer), names, version: Vec::new(), value: Vec::new() }
    }

    pub fn slot(&mut self, key: u32) -> u16 {
        self.name_keys(key, 1);
        pawl_resp::slot(&self.names[0])
    }

    /// Returns the id if it is a write. Ids are drawn this late so that a write which had to wait
    /// for a connection does not carry an outdated version.
    pub fn prepare(&mut self, request: &Request, now_ns: u64) -> u64 {
        let Request { action, key, .. } = *request;
        self.name_keys(key, self.key_count(action));
        let id = if action.is_write() { self.ids.next(now_ns) } else { 0 };
        if let Action::Set { bytes } = action {
            value::make(key, id, bytes, &mut self.value);
        }
        id
    }

    /// The keys and the value of the request that was prepared last.
    pub fn copy(&self, action: Action) -> (Vec<Vec<u8>>, Option<Vec<u8>>) {
        let value = matches!(action, Action::Set { .. }).then(|| self.value.clone());
        (self.names[..self.key_count(action)].to_vec(), value)
    }

    /// Prepares the request, and appends it to `out` as a Redis command.
    pub fn encode(&mut self, request: &Request, now_ns: u64, out: &mut Vec<u8>) -> u64 {
        let Request { action, key, .. } = *request;
        let id = self.prepare(request, now_ns);
        let register = self.workload.register(key);
        let versioned = id != 0 && register.versioned;
        if versioned {
            self.version.clear();
            write!(self.version, "{id}").expect("a vector takes every write");
        }
        let (name, version, value) = (&self.names[0], &self.version, &self.value);
        match action {
            Action::Get if register.is_hash() => encode_command(out, &[b"HGETALL", name]),
            Action::Set { .. } if register.is_hash() => {
                let mut command: Vec<&[u8]> = if versioned {
                    vec![b"PAWL.HSET", name, version]
                } else {
                    vec![b"HMSET", name]
                };
                command.extend(register.split(value).flat_map(<[_; 2]>::from));
                encode_command(out, &command);
            }
            Action::Get => encode_command(out, &[b"GET", name]),
            Action::GetMerchant => {
                let mut command: Vec<&[u8]> = vec![b"MGET"];
                command.extend(self.names.iter().map(Vec::as_slice));
                encode_command(out, &command);
            }
            Action::Set { .. } if versioned => {
                encode_command(out, &[b"PAWL.SET", name, version, value]);
            }
            Action::Set { .. } => encode_command(out, &[b"SET", name, value]),
            Action::Delete if versioned => encode_command(out, &[b"PAWL.DEL", name, version]),
            Action::Delete => encode_command(out, &[b"DEL", name]),
            Action::Ping => encode_command(out, &[b"PING"]),
        }
        id
    }

    fn key_count(&self, action: Action) -> usize {
        if action == Action::GetMerchant { self.names.len() } else { 1 }
    }

    fn name_keys(&mut self, first: u32, count: usize) {
        for (name, key) in self.names[..count].iter_mut().zip(first..) {
            name.clear();
            self.workload.put_key_name(key, name);
        }
    }
}
