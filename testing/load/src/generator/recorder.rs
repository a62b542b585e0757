//! Judges each reply, and writes down the sample and the history.

use pawl_check::{History, Initial, Kind, NIL, Op, Outcome};
use pawl_client::{Error, Register};
use pawl_resp::client::Reply;

use super::Counts;
use super::instances::{Answer, Found};
use super::request::{Action, Request, Sent};
use crate::{Class, Costs, Ending, Options, Recording, Sample, Way, Workload, clock, value};

pub struct Recorder<'a> {
    workload: &'a Workload,
    /// Whether an `UNCERTAIN` comes from the library or a proxy, and not from a node.
    is_relayed: bool,
    samples: Chunks<Sample>,
    ops: Chunks<Op>,
    error_example: Option<String>,
    scratch: Vec<u8>,
    /// How many requests have ended, in all.
    pub ended: usize,
    /// Since the lane last passed them on.
    counts: Counts,
    cpu_passed_on_ns: u64,
}

impl<'a> Recorder<'a> {
    pub fn new(options: &'a Options) -> Self {
        Self {
            workload: &options.workload,
            is_relayed: !matches!(options.way, Way::Stock),
            samples: Chunks(Vec::new()),
            ops: Chunks(Vec::new()),
            error_example: None,
            scratch: Vec::new(),
            ended: 0,
            counts: Counts::default(),
            cpu_passed_on_ns: 0,
        }
    }

    pub fn answered(&mut self, sent: &Sent, reply: Reply, now_ns: u64) {
        let Request { action, key, .. } = sent.request;
        let ending = match (action, reply) {
            (_, Reply::Error(text)) => self.error(text),
            (Action::Get, Reply::Array(items)) if self.workload.register(key).is_hash() => {
                let bulk = |item| if let Reply::Bulk(bytes) = item { Some(bytes) } else { None };
                match items.map(bulk).collect::<Option<Vec<_>>>().as_deref().map(<[_]>::as_chunks) {
                    Some((fields, [])) => {
                        let fields = fields.iter().map(|&[name, value]| (name, value));
                        self.found_hash(sent, &Vec::from_iter(fields), now_ns)
                    }
                    _ => Ending::Corrupt,
                }
            }
            (Action::Get, reply) => self.read(sent, key, reply, now_ns),
            (Action::GetMerchant, Reply::Array(items))
                if items.len() == self.workload.registers.len() =>
            {
                let endings =
                    items.zip(key..).map(|(item, key)| self.read(sent, key, item, now_ns));
                endings.fold(Ending::Ok, Ending::max)
            }
            (Action::Delete, Reply::Integer(count @ (0 | 1)))
                if !self.workload.register(key).versioned =>
            {
                let outcome = if count == 1 { Outcome::Deleted } else { Outcome::Absent };
                return self.end_as(sent, Ending::Ok, outcome, now_ns);
            }
            (Action::Set { .. } | Action::Delete, Reply::Simple(b"OK"))
            | (Action::Ping, Reply::Simple(b"PONG")) => Ending::Ok,
            _ => Ending::Corrupt,
        };
        self.end(sent, ending, now_ns);
    }

    /// Takes what the library returned.
    pub fn returned(&mut self, sent: &Sent, answer: Answer, now_ns: u64) {
        let ending = match answer {
            Ok(Found::Hash(hash)) => self.found_hash(sent, &Vec::from_iter(hash.iter()), now_ns),
            Ok(Found::Strings(registers)) => {
                let judge = |(register, key): (&Register, u32)| {
                    self.found(sent, key, register.value(), now_ns)
                };
                registers.iter().zip(sent.request.key..).map(judge).fold(Ending::Ok, Ending::max)
            }
            Err(Error::Stale { .. }) => Ending::Stale,
            Err(error) => {
                self.error_example.get_or_insert_with(|| error.to_string());
                match error {
                    Error::Unavailable | Error::Overloaded => Ending::TryAgain,
                    Error::Halted => Ending::ClusterDown,
                    Error::OutOfMemory => Ending::Oom,
                    Error::Lost => Ending::Lost,
                    Error::Forbidden | Error::TooLarge | Error::BadVersion => Ending::Err,
                    _ => Ending::Uncertain,
                }
            }
        };
        self.end(sent, ending, now_ns);
    }

    /// What has happened since the last call. Only the lane's own thread may call it.
    pub fn take_counts(&mut self) -> Counts {
        let total_ns = clock::thread_cpu_ns();
        let cpu_ns = total_ns - std::mem::replace(&mut self.cpu_passed_on_ns, total_ns);
        Counts { cpu_ns, ..std::mem::take(&mut self.counts) }
    }

    pub fn end(&mut self, sent: &Sent, ending: Ending, now_ns: u64) {
        self.end_as(sent, ending, write_outcome(ending, self.is_relayed), now_ns);
    }

    fn end_as(&mut self, sent: &Sent, ending: Ending, outcome: Outcome, now_ns: u64) {
        let Request { action, key, .. } = sent.request;
        if action.is_write() {
            self.ops.push(Op {
                key,
                kind: Kind::Write,
                outcome,
                version: if self.workload.register(key).versioned { sent.id } else { 0 },
                value: if action == Action::Delete { NIL } else { sent.id },
                invoked_ns: sent.sent_ns,
                completed_ns: now_ns,
            });
        }
        self.sample(&sent.request, sent.node as u16, ending, now_ns);
    }

    pub fn unsent(&mut self, request: &Request, now_ns: u64) {
        self.sample(request, Sample::NOWHERE, Ending::Unsent, now_ns);
    }

    pub fn finish(self, start_ns: u64, stop_ns: u64) -> Recording {
        let history = History { initial: Initial::Unknown, ops: self.ops.0.concat() };
        let samples = self.samples.0.concat();
        let (error_example, costs) = (self.error_example, Costs::default());
        Recording { start_ns, stop_ns, samples, history, error_example, costs }
    }

    fn read(&mut self, sent: &Sent, key: u32, reply: Reply, now_ns: u64) -> Ending {
        match reply {
            Reply::Nil => self.found(sent, key, None, now_ns),
            Reply::Bulk(bytes) => self.found(sent, key, Some(bytes), now_ns),
            Reply::Error(text) => self.error(text),
            _ => Ending::Corrupt,
        }
    }

    fn found_hash(&mut self, sent: &Sent, fields: &[(&[u8], &[u8])], now_ns: u64) -> Ending {
        let key = sent.request.key;
        match self.workload.register(key).join(fields) {
            None if !fields.is_empty() => Ending::Corrupt,
            value => self.found(sent, key, value.as_deref(), now_ns),
        }
    }

    fn found(&mut self, sent: &Sent, key: u32, bytes: Option<&[u8]>, now_ns: u64) -> Ending {
        let value = bytes.map_or(Some(NIL), |bytes| value::identify(key, bytes, &mut self.scratch));
        let Some(value) = value else { return Ending::Corrupt };
        self.ops.push(Op {
            key,
            kind: Kind::Read,
            outcome: Outcome::Ok,
            version: 0,
            value,
            invoked_ns: sent.sent_ns,
            completed_ns: now_ns,
        });
        Ending::Ok
    }

    fn error(&mut self, text: &[u8]) -> Ending {
        let ending = match text.split(u8::is_ascii_whitespace).next().unwrap_or_default() {
            b"STALE" => return Ending::Stale,
            b"TRYAGAIN" => Ending::TryAgain,
            b"CLUSTERDOWN" => Ending::ClusterDown,
            b"OOM" => Ending::Oom,
            b"LOST" => Ending::Lost,
            b"ERR" | b"NOAUTH" | b"NOPERM" | b"MOVED" => Ending::Err,
            // A prefix that we do not know promises no more than `UNCERTAIN` does.
            _ => Ending::Uncertain,
        };
        self.error_example.get_or_insert_with(|| String::from_utf8_lossy(text).into_owned());
        ending
    }

    fn sample(&mut self, request: &Request, node: u16, ending: Ending, now_ns: u64) {
        let Request { action, key, slot, due_ns, lateness_us, waited_for } = *request;
        let node = waited_for.unwrap_or(node);
        let latency_us = ((now_ns - due_ns) / 1000).try_into().unwrap_or(u32::MAX);
        let class = match action {
            Action::Get | Action::GetMerchant => Class::Read,
            Action::Ping => Class::Ping,
            _ if self.workload.register(key).versioned => Class::VersionedWrite,
            _ => Class::PlainWrite,
        };
        self.samples.push(Sample {
            due_ns,
            latency_us,
            lateness_us,
            key,
            slot,
            node,
            class,
            ending,
        });
        self.ended += 1;
        if ending.is_failure() {
            self.counts.failed += 1;
        } else {
            self.counts.served += 1;
        }
    }
}

fn write_outcome(ending: Ending, is_relayed: bool) -> Outcome {
    match ending {
        Ending::Uncertain if is_relayed => Outcome::GivenUp,
        Ending::Ok => Outcome::Ok,
        Ending::Stale => Outcome::Stale,
        Ending::TryAgain
        | Ending::ClusterDown
        | Ending::Oom
        | Ending::Lost
        | Ending::Err
        | Ending::Unsent => Outcome::Refused,
        Ending::Uncertain | Ending::Timeout | Ending::Disconnected | Ending::Corrupt => {
            Outcome::Uncertain
        }
    }
}

/// A list that grows without copying itself, which would stall the lane in mid-run.
struct Chunks<T>(Vec<Vec<T>>);

impl<T> Chunks<T> {
    fn push(&mut self, item: T) {
        const CHUNK_ITEMS: usize = 1 << 14;
        match self.0.last_mut() {
            Some(chunk) if chunk.len() < CHUNK_ITEMS => chunk.push(item),
            _ => self.0.push_mut(Vec::with_capacity(CHUNK_ITEMS)).push(item),
        }
    }
}
