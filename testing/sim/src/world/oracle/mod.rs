//! Knows everything that clients were told, and judges it.
//!
//! The main judge is the history checker. A salvage beyond the static bound is allowed to lose
//! writes, so it ends the shard's history and begins another, in which every earlier write counts
//! as uncertain. Nothing else excuses a loss, apart from the operator's [`resets`].

mod changes;
mod contents;
mod resets;

use std::sync::Arc;

use pawl_check::changes::{Command, Reply, is_linearizable};
use pawl_check::{History, Initial, Kind, NIL, Op};
use pawl_core::{
    Epoch, Failure, Key, Membership, NodeId, Operation, Outcome, Record, Replica, Settings,
    ShardId, Side, Tag, Ticket, Write,
};

use self::contents::Contents;
use self::resets::Resets;
use super::machine::Machine;
use super::plan::Plan;

#[derive(Clone, Copy, Debug)]
pub enum Intent {
    Read,
    Write {
        version: u64,
        value: u64,
    },
    /// A conditional write, or one of a hash.
    Change(Command),
    /// Of the bucket that the key is in.
    List,
}

pub struct Oracle {
    value_bytes: usize,
    has_changes: bool,
    has_clones: bool,
    registers: Vec<Register>,
    /// By ticket.
    requests: Vec<Request>,
    /// Counts requests and outcomes, to give the checker their exact order.
    moment: u64,
    /// For each shard, the epoch in which its current history began.
    first_epochs: Vec<Epoch>,
    resets: Vec<Resets>,
}

struct Register {
    key: Key,
    shard: ShardId,
    bucket: u16,
    /// The highest tag of a complete record.
    complete: Tag,
    /// The membership under which each record was first complete.
    completed_under: std::collections::BTreeMap<Tag, pawl_core::MembershipNumber>,
    contents: Contents,
}

struct Request {
    /// `None` for a direct client's.
    node: Option<NodeId>,
    intent: Intent,
    /// Uncertain until an outcome says otherwise.
    op: Op,
    /// What it was told, if it was answered or given up.
    reply: Reply,
    /// Each register's `complete` when the request was made.
    floors: Vec<Tag>,
    is_open: bool,
    has_succeeded: bool,
    /// A record that may be its own was sent to be stored before it ended.
    was_attempted: bool,
    /// It belongs to a history that a reset has ended.
    is_past: bool,
}

impl Oracle {
    /// Key `i` is `i` bytes long, since a key's length is all that a trace shows of it.
    pub fn new(settings: &Arc<Settings>, plan: &Plan) -> Oracle {
        let &Plan { keys, value_bytes, has_changes, has_clones, .. } = plan;
        let shards = settings.memberships.len();
        let register = |index: usize| {
            let key = Key::new(&vec![b'k'; index]);
            let (shard, bucket) = ((index % shards) as ShardId, bucket_of(settings, &key));
            Register {
                key,
                shard,
                bucket,
                complete: Tag::NONE,
                completed_under: Default::default(),
                contents: Contents::default(),
            }
        };
        Oracle {
            value_bytes,
            has_changes,
            has_clones,
            registers: (0..keys).map(register).collect(),
            requests: Vec::new(),
            moment: 0,
            first_epochs: vec![0; shards],
            resets: vec![Resets::default(); shards],
        }
    }

    pub fn new_write(&self, version: u64, is_delete: bool) -> Intent {
        Intent::Write { version, value: if is_delete { NIL } else { self.new_value() } }
    }

    pub fn new_value(&self) -> u64 {
        self.moment + 1
    }

    /// One that the register is likely to hold.
    pub fn last_value(&self, key: usize) -> u64 {
        let shows_it = |it: &&Request| {
            let is_unmet = matches!(it.reply, Reply::Counted { count: 0, .. });
            it.op.key == key as u32 && it.has_succeeded && !is_unmet
        };
        self.requests.iter().rfind(shows_it).map_or(NIL, |it| it.op.value)
    }

    /// For a client to send again.
    pub fn last_versioned_write(&self, key: usize) -> Option<Intent> {
        let of_key = self.requests.iter().rev().filter(|request| request.op.key == key as u32);
        of_key
            .map(|request| request.intent)
            .find(|it| matches!(it, Intent::Write { version: 1.., .. }))
    }

    /// `None` while the request is open.
    pub fn has_succeeded(&self, ticket: Ticket) -> Option<bool> {
        let request = &self.requests[ticket as usize];
        (!request.is_open).then_some(request.has_succeeded)
    }

    pub fn open_writes(&self) -> impl Iterator<Item = Ticket> {
        let all = (0..).zip(&self.requests);
        all.filter(|(_, it)| it.is_open && it.op.kind == Kind::Write).map(|(ticket, _)| ticket)
    }

    pub fn has_open_requests(&self) -> bool {
        self.requests.iter().any(|request| request.is_open)
    }

    pub fn on_request(
        &mut self,
        node: Option<NodeId>,
        index: usize,
        intent: Intent,
    ) -> (Ticket, ShardId, Operation) {
        self.moment += 1;
        let Register { ref key, shard, bucket, .. } = self.registers[index];
        let (kind, version, value, operation) = match intent {
            Intent::Read => (Kind::VersionedRead, 0, NIL, Operation::Read { key: key.clone() }),
            Intent::List => (Kind::Read, 0, NIL, Operation::List { bucket }),
            Intent::Write { version, value } => {
                let bytes =
                    (value != NIL).then(|| value.to_le_bytes().repeat(self.value_bytes / 8));
                let write = Operation::write(key, version, bytes.as_deref());
                (Kind::Write, version, value, write)
            }
            Intent::Change(command) => {
                let (version, command) = crate::calls::command_of(command, self.value_bytes);
                (Kind::Write, version, self.moment, Write::of(key, version, command).into())
            }
        };
        let op = Op {
            key: index as u32,
            kind,
            outcome: pawl_check::Outcome::Uncertain,
            version,
            value,
            invoked_ns: self.moment,
            completed_ns: self.moment,
        };
        let floors = self.registers.iter().map(|register| register.complete).collect();
        self.requests.push(Request {
            node,
            intent,
            op,
            reply: Reply::Written,
            floors,
            is_open: true,
            has_succeeded: false,
            was_attempted: false,
            is_past: false,
        });
        (self.requests.len() as Ticket - 1, shard, operation)
    }

    /// Returns the shard that the request was for.
    pub fn on_outcome(&mut self, ticket: Ticket, outcome: &Outcome) -> ShardId {
        self.moment += 1;
        let request = &mut self.requests[ticket as usize];
        let (register, op) = (&self.registers[request.op.key as usize], &mut request.op);
        if !std::mem::take(&mut request.is_open) {
            return register.shard;
        }
        request.has_succeeded = !matches!(outcome, Outcome::Failed(_));
        (op.completed_ns, request.reply) =
            (self.moment, changes::reply_of(request.intent, outcome));
        op.outcome = match outcome {
            Outcome::Read(record) => {
                let floor = request.floors[op.key as usize];
                let tag = record.as_ref().map_or(register.contents.forgettable, Record::tag);
                // To the checker, a write from an earlier history may take effect at any time.
                assert!(
                    tag >= floor && tag.epoch >= floor.epoch,
                    "read {ticket} missed {floor:x?}"
                );
                let value = record.as_ref().and_then(Record::value);
                op.value =
                    value.map_or(NIL, |it| u64::from_le_bytes(*it.first_chunk().expect("8 bytes")));
                op.version = tag.version;
                pawl_check::Outcome::Ok
            }
            Outcome::Listed(listing) => {
                let keys = listing.clone().into_keys();
                assert!(keys.is_sorted_by(|a, b| a < b), "listing {ticket} is out of order");
                for (other, floor) in self.registers.iter().zip(&request.floors) {
                    let belongs = (other.shard, other.bucket) == (register.shard, register.bucket);
                    let listed = listing.keys.iter().find(|it| it.0 == other.key).map(|it| it.1);
                    let is_right = if belongs {
                        other.contents.backs(listed, *floor)
                    } else {
                        listed.is_none()
                    };
                    assert!(is_right, "listing {ticket} is wrong about {:?}", other.key);
                }
                pawl_check::Outcome::Refused
            }
            Outcome::Written { .. }
            | Outcome::Changed { .. }
            | Outcome::Failed(Failure::WrongType) => pawl_check::Outcome::Ok,
            Outcome::Stale { version } => {
                assert!(*version >= op.version.max(1), "write {ticket} yielded to a lower version");
                pawl_check::Outcome::Stale
            }
            Outcome::Failed(Failure::Uncertain) => pawl_check::Outcome::Uncertain,
            Outcome::Failed(_) => pawl_check::Outcome::Refused,
            Outcome::Inspected { .. } => unreachable!("only a session names users"),
            Outcome::Followed(_) => unreachable!("only watches follow a shard"),
            Outcome::Epoch(_) | Outcome::Offer(_) | Outcome::Resolved(_) => {
                panic!("request {ticket} ended halfway, as {outcome:?}")
            }
        };
        register.shard
    }

    pub fn had_a_record(&self, ticket: Ticket) -> bool {
        let request = &self.requests[ticket as usize];
        request.floors[request.op.key as usize] != Tag::NONE
    }

    /// The highest tag that a forgotten tombstone of this register can have had.
    pub fn deleted(&self, key: usize) -> Tag {
        self.registers[key].contents.forgettable
    }

    pub fn on_store(&mut self, record: &Record) {
        self.registers[record.key().len()].contents.on_sent(record.tag(), record.content());
        let value =
            record.value().and_then(<[u8]>::first_chunk).map_or(NIL, |it| u64::from_le_bytes(*it));
        let own = (Kind::Write, record.key().len() as u32, record.tag().version);
        for Request { op, intent, was_attempted, .. } in
            self.requests.iter_mut().filter(|it| it.is_open)
        {
            *was_attempted |= (op.kind, op.key, op.version) == own
                && (op.value == value || matches!(intent, Intent::Change(_)));
        }
    }

    /// Records of earlier epochs may have been lost by a salvage.
    pub fn first_epoch(&self, shard: ShardId) -> Epoch {
        self.first_epochs[usize::from(shard)]
    }

    pub fn complete_tags(&self, shard: ShardId) -> Vec<(Key, Tag)> {
        let registers = self.registers.iter().filter(|register| register.shard == shard);
        registers.map(|register| (register.key.clone(), register.complete)).collect()
    }

    /// The clients of a node that has lost power never hear back, and give their writes up. But a copy of the node
    /// that still runs cannot know that.
    pub fn abandon_requests(&mut self, node: NodeId) {
        self.moment += 1;
        for request in self.requests.iter_mut().filter(|it| it.is_open && it.node == Some(node)) {
            request.is_open = false;
            if !self.has_clones && request.op.kind == Kind::Write {
                (request.reply, request.op.completed_ns) = (Reply::GivenUp, self.moment);
            }
        }
    }

    /// A coordinator holds a record to be complete. The static bound needs it to be on a write
    /// quorum of disks, apart from those that the host has swapped.
    pub fn on_complete(
        &mut self,
        epoch: Epoch,
        key: &Key,
        tag: Tag,
        is_passed_on: bool,
        membership: &Membership,
        machines: &[Machine],
    ) {
        let register = &mut self.registers[key.len()];
        let shard = usize::from(register.shard);
        register.contents.on_complete(tag);
        if epoch < self.first_epochs[shard] {
            return;
        }
        register.complete = register.complete.max(tag);
        // A settle that is passed on in a move says nothing of the new members. `assert_on_disks` judges those.
        let first = *register.completed_under.entry(tag).or_insert(membership.number());
        if is_passed_on && first < membership.number() {
            return;
        }
        let is_holder = |id| membership.is_notary(id) || register.is_on_disk(tag, machines, id);
        assert!(membership.is_write_quorum(is_holder), "{tag:x?} is on too few disks");
    }

    /// The same goes for a side that a move is about to read from.
    pub fn assert_on_disks(&self, shard: ShardId, side: &Side, machines: &[Machine]) {
        for register in self.registers.iter().filter(|register| register.shard == shard) {
            let tag = register.complete;
            let is_holder =
                |id| side.notaries().contains(&id) || register.is_on_disk(tag, machines, id);
            assert!(side.is_write_quorum(is_holder), "{tag:x?} is on too few disks of {side:?}");
        }
    }

    pub fn on_salvage_beyond_bound(&mut self, shard: ShardId, epoch: Epoch) {
        self.check_histories();
        self.first_epochs[usize::from(shard)] = epoch;
        for request in &mut self.requests {
            if self.registers[request.op.key as usize].shard == shard {
                (request.is_open, request.is_past) = (false, false);
                // The record that shut out a write that was given up may be among the lost.
                request.reply = Reply::Uncertain;
                // An old disk may have the attempt that lost, and no disk the record that beat it.
                if request.op.outcome == pawl_check::Outcome::Ok || request.was_attempted {
                    request.op.outcome = pawl_check::Outcome::Uncertain;
                } else if request.op.outcome == pawl_check::Outcome::Stale {
                    request.op.outcome = pawl_check::Outcome::Refused;
                }
            }
        }
        let registers = self.registers.iter_mut().filter(|register| register.shard == shard);
        registers.for_each(|register| register.complete = Tag::NONE);
    }

    /// Refused writes are in the history, so the checker objects if one is ever read.
    /// Returns how many registers had too many uncertain changes for the checker to decide.
    pub fn check_histories(&self) -> usize {
        // This checker always decides, but knows nothing of counts or of writes that were given up.
        if !self.has_changes {
            let ops = self.requests.iter().filter(|it| !it.is_past).map(|request| request.op);
            let ops =
                ops.filter(|op| op.kind == Kind::Write || op.outcome == pawl_check::Outcome::Ok);
            let verdict =
                pawl_check::check(History { initial: Initial::Empty, ops: ops.collect() });
            assert!(verdict.is_linearizable(), "{verdict}");
        }
        let is_undecided = |&key: &u32| {
            let requests = self.requests.iter().filter(|it| it.op.key == key && !it.is_past);
            let calls = Vec::from_iter(requests.map(Request::as_call));
            let lines = || String::from_iter(calls.iter().map(|call| format!("\n{call:?}")));
            let verdict = is_linearizable(&calls);
            assert!(verdict != Some(false), "key {key} is not linearizable: {}", lines());
            verdict.is_none()
        };
        (0..self.registers.len() as u32).filter(is_undecided).count()
    }
}

impl Register {
    /// A disk that the host has swapped is not held against the protocol.
    fn is_on_disk(&self, tag: Tag, machines: &[Machine], id: NodeId) -> bool {
        let machine = &machines[usize::from(id)];
        let disk = &machine.node.disk;
        // A horizon above a record that nobody has deleted would be its loss.
        let forgotten = || disk.horizon(self.shard).min(self.contents.forgettable);
        machine.has_been_cloned
            || machine.is_false[usize::from(self.shard)]
            || disk.record(self.shard, &self.key).map_or_else(forgotten, Record::tag) >= tag
    }
}

/// The protocol keeps its hash to itself, but a replica will say where a scan finds a key.
fn bucket_of(settings: &Arc<Settings>, key: &Key) -> u16 {
    let node = settings.membership(0).replicas()[0];
    let position = Replica::new(settings, node, 0, 0).scan_position_of(key);
    (position.0 >> (63 - settings.buckets.ilog2())) as u16
}
