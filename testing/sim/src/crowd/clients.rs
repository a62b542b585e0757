//! The crowd itself: real clients, their requests, and the history of every answer.

use std::collections::BTreeSet;

use pawl_check::{Kind, NIL, Op};
use pawl_core::{Call, Failure, Key, Micros, NodeId, Operation, Outcome, Record, ShardId, Ticket};

use super::cores::Input;
use super::network::{End, Lane, Payload, Way};
use super::traffic::{REGISTERS, Wish};
use super::{Crowd, Event, SHARDS};

/// A request under way. Each of its operations has its place in the history as its ticket.
pub struct Open {
    began: Micros,
    /// The place of the client whose connection it holds, if those are limited.
    connection: Option<usize>,
    operations: u32,
    /// The worst so far.
    failure: Option<Failure>,
}

type Out = Vec<(NodeId, Call)>;

impl Crowd {
    /// From now on each client is given at most so many requests at once, as by a pool of connections.
    pub fn limit_connections(&mut self, each: usize) {
        self.free_connections = Some(Vec::from_iter(0..self.places.len()).repeat(each));
    }

    /// Begins the requests that are due, for as long as a connection is free.
    pub(super) fn make_requests(&mut self) {
        while self.free_connections.as_ref().is_none_or(|free| !free.is_empty())
            && let Some(due_at) = self.backlog.pop_front()
        {
            let free = self.free_connections.as_mut();
            let connection = free.map(|free| free.swap_remove(self.dice.below(free.len())));
            let client =
                connection.map_or_else(|| self.dice.pick(&self.places), |it| self.places[it]);
            self.give_client(client, Input::Request { due_at, connection });
        }
    }

    /// Gives how many packets it has sent, to nodes and to its own callers.
    pub(super) fn take_client_turn(&mut self, client: usize, inputs: Vec<Input>) -> usize {
        let mut out = Out::new();
        for input in inputs {
            match input {
                Input::Request { due_at, connection } => {
                    self.make_request(client, due_at, connection, &mut out)
                }
                Input::Packet(from, payloads) => self.receive(client, from, payloads, &mut out),
            }
        }
        let (open, nodes) = (self.open.len(), BTreeSet::from_iter(out.iter().map(|it| it.0)));
        self.end_client_turn(client, out);
        nodes.len() + open - self.open.len()
    }

    fn make_request(
        &mut self,
        client: usize,
        due_at: Micros,
        connection: Option<usize>,
        out: &mut Out,
    ) {
        let now = self.now();
        let (registers, is_write) = match self.traffic.draw(&mut self.dice) {
            Wish::Read(registers) => (registers, false),
            Wish::Write(register) => (register..register + 1, true),
        };
        let request = self.open.insert(Open {
            began: due_at,
            connection,
            operations: registers.len() as u32,
            failure: None,
        });
        for register in registers {
            let ticket = self.history.len() as Ticket;
            let (key, value) = (Key::new(&register.to_le_bytes()), ticket + 1);
            let version = if is_write && register % REGISTERS == 0 { value } else { 0 };
            let (kind, operation) = if is_write {
                (Kind::Write, Operation::write(&key, version, Some(&value.to_le_bytes())))
            } else {
                (Kind::VersionedRead, Operation::Read { key })
            };
            let (outcome, invoked_ns) = (pawl_check::Outcome::Uncertain, now);
            let op =
                Op { key: register, kind, outcome, version, value, invoked_ns, completed_ns: now };
            self.history.push((op, request));
            self.clients[client].0.submit(ticket, shard_of(register), operation, now, out);
        }
    }

    fn receive(&mut self, client: usize, from: NodeId, payloads: Vec<Payload>, out: &mut Out) {
        let now = self.now();
        for payload in payloads {
            match payload {
                Payload::Reply(id, reply) => {
                    self.clients[client].0.on_reply(from, id, reply, now, out)
                }
                Payload::Handshake(left, advice) => self.on_handshake(client, from, left, advice),
                _ => unreachable!("clients get nothing else"),
            }
        }
    }

    pub(super) fn tick_client(&mut self, client: usize) {
        let (now, mut out) = (self.now(), Out::new());
        let (core, tick_at) = &mut self.clients[client];
        if tick_at.take_if(|at| *at <= now).is_some() {
            core.tick(now, &mut out);
            self.end_client_turn(client, out);
        }
    }

    pub(super) fn end_client_turn(&mut self, client: usize, mut out: Out) {
        self.begin_dials(client, &mut out);
        let (now, mut outcomes) = (self.now(), Vec::new());
        let (core, tick_at) = &mut self.clients[client];
        core.before_sending();
        core.take_outcomes(&mut outcomes);
        let wake_at = core.wake_at().into_iter().chain(core.next_change_at(now)).min();
        if let Some(at) = wake_at.filter(|&at| tick_at.is_none_or(|set| at < set)) {
            *tick_at = Some(at);
            self.agenda.add(at.saturating_sub(now), Event::ClientTick(client));
        }
        for (node, call) in out {
            let way =
                Way { from: End::Client(client as u32), to: End::Node(node), lane: Lane::Requests };
            self.write(way, Payload::Call(call));
        }
        outcomes.into_iter().for_each(|(ticket, outcome)| self.record(ticket, outcome));
    }

    fn record(&mut self, ticket: Ticket, outcome: Outcome) {
        let now = self.now();
        let (op, request) = &mut self.history[ticket as usize];
        let open = &mut self.open[*request];
        op.completed_ns = now;
        op.outcome = match outcome {
            Outcome::Read(record) => {
                let value = record.as_ref().and_then(Record::value);
                op.value =
                    value.map_or(NIL, |it| u64::from_le_bytes(it.try_into().expect("8 bytes")));
                op.version = record.map_or(0, |record| record.tag().version);
                pawl_check::Outcome::Ok
            }
            Outcome::Written { .. }
            | Outcome::Changed { .. }
            | Outcome::Listed(_)
            | Outcome::Followed(_)
            | Outcome::Inspected { .. }
            | Outcome::Epoch(_)
            | Outcome::Offer(_)
            | Outcome::Resolved(_) => pawl_check::Outcome::Ok,
            Outcome::Stale { .. } => pawl_check::Outcome::Stale,
            Outcome::Failed(failure) => match *open.failure.insert(failure) {
                Failure::Uncertain => pawl_check::Outcome::Uncertain,
                _ => pawl_check::Outcome::Refused,
            },
        };
        open.operations -= 1;
        if open.operations > 0 {
            return;
        }
        let (is_write, Open { began, connection, failure, .. }) =
            (op.kind == Kind::Write, self.open.remove(*request));
        self.free_connections.iter_mut().for_each(|free| free.extend(connection));
        let tally = self.tally(began);
        let requests = if is_write { &mut tally.writes } else { &mut tally.reads };
        match failure {
            None => requests.served.push(now - began),
            Some(Failure::Uncertain) => requests.uncertain += 1,
            Some(_) => requests.refused.push(now - began),
        }
    }
}

/// Scatters the merchants, as their keys' hashes would.
fn shard_of(register: u32) -> ShardId {
    ((register / REGISTERS).wrapping_mul(0x9e37_79b9).rotate_right(16) % u32::from(SHARDS))
        as ShardId
}
