//! Connections over links that carry only so many packets a second, whatever their size.
//!
//! It has the habits of Linux's TCP that decide how many packets there are. While a connection has a
//! packet in its node's queue, what is written next waits for that one to leave, or for one to come. A
//! packet that gets no answer is acknowledged by a bare one. One that is long in the queue is sent
//! again. Nothing is lost or reordered.

use hashbrown::HashMap;

use pawl_core::{Advice, Call, CallId, CallReply, Message, Micros, NodeId, Probe};

use super::{Crowd, Event, MILLISECOND, SECOND};

const FLIGHT: Micros = 100;
/// A link that has been idle may send this many packets at once.
const BURST: u64 = 40;
const RETRANSMISSION_TIMEOUT: Micros = 200 * MILLISECOND;
const ACKNOWLEDGEMENT_DELAY: Micros = 40 * MILLISECOND;
/// Linux goes by bytes. This count gives about as many packets for a write as real nodes send.
const MOST_UNACKNOWLEDGED: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum End {
    Node(NodeId),
    Client(u32),
}

/// Two nodes have a connection for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Requests,
    /// It is never paced.
    Status,
}

/// One direction of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Way {
    pub from: End,
    pub to: End,
    pub lane: Lane,
}

pub enum Payload {
    Message(Message),
    Call(Call),
    Reply(CallId, CallReply),
    Probe(Probe),
    Echo(Probe),
    /// With how many round trips a dial has left, and the node's advice on the way back.
    Handshake(u8, Advice),
}

#[derive(Default)]
pub struct Network {
    sockets: HashMap<Way, Socket>,
    /// Those that have been written to in this turn.
    written: Vec<Way>,
    /// Indexed by node.
    pub links: Vec<Link>,
}

#[derive(Clone, Default)]
pub struct Link {
    /// `None` for no limit.
    pub packets_a_second: Option<u64>,
    /// Added to the flight of every packet that leaves.
    pub delay: Micros,
    /// The mean of a further delay that each packet draws for itself.
    pub jitter: Micros,
    /// Nothing leaves before this.
    pub stalled_until: Micros,
    free_at_ns: u64,
}

#[derive(Default)]
struct Socket {
    unsent: Vec<Payload>,
    /// What is written waits until then.
    corked_until: Micros,
    flush_at: Option<Micros>,
    flushed_at: Micros,
    /// When its last packet arrives.
    arrives_at: Micros,
    /// Packets that have come the other way since it last sent one, and when the first did.
    unacknowledged: (u8, Micros),
}

impl Way {
    pub fn back(self) -> Way {
        Way { from: self.to, to: self.from, ..self }
    }
}

impl Link {
    /// When a packet that is queued now leaves.
    fn depart(&mut self, now: Micros) -> Micros {
        let now = now.max(self.stalled_until);
        let cost_ns = self.packets_a_second.map_or(0, |rate| SECOND * 1_000 / rate);
        self.free_at_ns =
            self.free_at_ns.max((now * 1_000).saturating_sub(BURST * cost_ns)) + cost_ns;
        now.max(self.free_at_ns / 1_000)
    }
}

impl Crowd {
    /// It leaves with the rest of this turn's.
    pub(super) fn write(&mut self, way: Way, payload: Payload) {
        self.network.sockets.entry(way).or_default().unsent.push(payload);
        self.network.written.push(way);
    }

    /// It leaves with the next packet, or after `longest`.
    pub(super) fn write_unhurried(&mut self, way: Way, payload: Payload, longest: Micros) {
        self.network.sockets.entry(way).or_default().unsent.push(payload);
        self.flush_at(way, self.now() + longest);
    }

    pub(super) fn end_turn(&mut self) {
        while let Some(way) = self.network.written.pop() {
            self.flush(way);
        }
    }

    pub(super) fn on_flush_due(&mut self, way: Way) {
        let now = self.now();
        if self.socket(way).flush_at.take_if(|at| *at <= now).is_some() {
            self.flush(way);
        }
    }

    /// Call it once the receiver has had its turn.
    pub(super) fn acknowledge(&mut self, arrived_by: Way) {
        let (now, way) = (self.now(), arrived_by.back());
        self.socket(way).corked_until = 0;
        self.flush(way);
        let socket = self.socket(way);
        if matches!(way.from, End::Client(_)) || socket.flushed_at == now {
            return;
        }
        let (count, since) = &mut socket.unacknowledged;
        *count += 1;
        if *count == 1 {
            *since = now;
            self.agenda.add(ACKNOWLEDGEMENT_DELAY, Event::Acknowledge(way));
        } else if *count == MOST_UNACKNOWLEDGED {
            self.send_packet(way);
        }
    }

    pub(super) fn on_acknowledgement_due(&mut self, way: Way) {
        let (count, since) = self.socket(way).unacknowledged;
        if count > 0 && self.now() >= since + ACKNOWLEDGEMENT_DELAY {
            self.send_packet(way);
        }
    }

    fn flush(&mut self, way: Way) {
        let (now, pace) = (self.now(), self.pace(way));
        let socket = self.socket(way);
        if socket.unsent.is_empty() {
            return;
        }
        if let at = socket.corked_until.max(socket.flushed_at + pace)
            && at > now
        {
            return self.flush_at(way, at);
        }
        let payloads = std::mem::take(&mut socket.unsent);
        let (leaves_at, flight) = self.send_packet(way);
        let socket = self.socket(way);
        (socket.corked_until, socket.flushed_at, socket.flush_at) = (leaves_at, now, None);
        socket.arrives_at = socket.arrives_at.max(leaves_at + flight);
        let on_its_way = socket.arrives_at - now;
        // A link between nodes is busy enough for its timeout to follow the queue.
        if leaves_at - now >= RETRANSMISSION_TIMEOUT && matches!(way.to, End::Client(_)) {
            self.agenda.add(RETRANSMISSION_TIMEOUT, Event::Retransmit(way));
        }
        self.agenda.add(on_its_way, Event::Packet(way, payloads));
    }

    fn flush_at(&mut self, way: Way, at: Micros) {
        let socket = self.socket(way);
        if socket.flush_at.is_none_or(|set| at < set) {
            socket.flush_at = Some(at);
            self.agenda.add(at - self.now(), Event::Flush(way));
        }
    }

    /// Gives when it leaves, and how long it then flies. Only the nodes' packets are limited.
    pub(super) fn send_packet(&mut self, way: Way) -> (Micros, Micros) {
        let now = self.now();
        self.socket(way).unacknowledged.0 = 0;
        let End::Node(node) = way.from else { return (now, FLIGHT) };
        self.tally(now).count_packet(node);
        let link = &mut self.network.links[usize::from(node)];
        let jitter = if link.jitter > 0 {
            -(1.0 - self.dice.fraction()).ln() * link.jitter as f64
        } else {
            0.0
        };
        (link.depart(now), FLIGHT + link.delay + jitter as Micros)
    }

    fn socket(&mut self, way: Way) -> &mut Socket {
        self.network.sockets.entry(way).or_default()
    }
}
