//! One event loop's links. It dials a peer when it first has something to send, and replies go
//! back on the link that the request came by.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use mio::Registry;
use mio::event::Event;
use pawl_core::{
    Advice, DEAD_CONNECTION, Drainable, INTERVAL, Marks, Message, Micros, NodeId, Origin, Outbox,
    ProcessId, Relay, SLOW_ROUND, Untaken, pace_of_writes,
};
use pawl_trust::Identity;
use pawl_wire::{Batch, Decoder, Frame, Lane, Piece};
use slab::Slab;

use super::backlog::{Backlog, Waiting, can_wait};
use super::handshake;
use crate::connection::{Link, OwedReplies, Route};
use crate::layout::Layout;
use crate::state::{Mail, Node};

/// The tokens below this are left to the event loop's other sockets.
pub(super) const FIRST_LINK_TOKEN: usize = 1 << 30;

/// A paced link sends at once when this many frames would share the packet. Holding them would save
/// little more, and would slow clients that send only as fast as they are answered.
const ENOUGH_FRAMES: usize = 16;
const MAX_BYTES_WHILE_DIALLING: usize = 256 << 10;
/// A link may always have so much unsent. Beyond that, a worker's links share a pool.
const OWN_UNSENT_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 128 << 10;
const MOST_OBSERVER_LINKS: usize = 32;

pub(crate) struct Links {
    node: Arc<Node>,
    /// The one that every open link follows.
    layout: Arc<Layout>,
    lane: Lane,
    registry: Registry,
    open: Slab<Open>,
    opened: u64,
    /// Indexed by node.
    outgoing: Vec<Outgoing>,
    /// Indexed by node: the slot of a link that it has dialled, and that this loop sends on too.
    shared: Vec<Option<usize>>,
    /// The peers whose last link or dial failed while their heartbeats passed, as when a path loses large packets.
    may_lose_large_packets: BTreeSet<NodeId>,
    readable: Vec<usize>,
    /// Those that have been read, and may have frames that are not in the inbox yet.
    undecoded: VecDeque<usize>,
    backlog: Backlog<Route>,
    unflushed: Vec<usize>,
    /// The links that hold frames back, each with when they must leave.
    holding: BTreeSet<(Micros, usize)>,
    /// It sets the pace of each link.
    pub advice: Arc<Advice>,
    scratch: Box<[u8]>,
    /// Every open link has been sent this process's [introduction](pawl_core::Process::introduction).
    is_introduced: bool,
    /// The time of this turn.
    pub now: Micros,
    /// When this turn had read the sockets.
    pub read_at: Micros,
    /// Frames to be handled, those that this node has sent to itself among them.
    pub(super) inbox: VecDeque<(Route, Frame)>,
    /// Peers to which a link has just failed.
    pub(super) lost: Vec<NodeId>,
    /// The processes whose calls to the status loop have just ended.
    pub hung_up: Vec<(NodeId, ProcessId)>,
}

struct Open {
    link: Link,
    serial: u64,
    is_dialled: bool,
    is_unflushed: bool,
    /// A client's read is waiting for something that is unflushed.
    is_urgent: bool,
    flushed_at: Micros,
    /// How many have been queued since then.
    frames: usize,
    /// There are some, and all are of writes or scans.
    can_wait: bool,
    /// Its entry in [`Links::holding`].
    holds_until: Option<Micros>,
    marks_owed: u64,
    /// The operator has sent something that was not taken, so none of its orders may count.
    untaken: Option<Untaken>,
    owed: OwedReplies,
    decoder: Decoder,
}

#[derive(Clone)]
enum Outgoing {
    /// At 0 if this loop has never had a use for the peer.
    Closed {
        redial_at: Micros,
    },
    Dialling {
        output: Vec<u8>,
    },
    Open {
        slot: usize,
    },
}

impl Links {
    pub(super) fn new(node: &Arc<Node>, lane: Lane, registry: Registry) -> Links {
        let layout = node.layout();
        Links {
            node: Arc::clone(node),
            lane,
            registry,
            open: Slab::new(),
            opened: 0,
            outgoing: vec![Outgoing::Closed { redial_at: 0 }; layout.roster.addresses.len()],
            shared: vec![None; layout.roster.addresses.len()],
            layout,
            may_lose_large_packets: BTreeSet::new(),
            readable: Vec::new(),
            undecoded: VecDeque::new(),
            backlog: Backlog::new(),
            unflushed: Vec::new(),
            holding: BTreeSet::new(),
            advice: Arc::default(),
            scratch: vec![0; READ_BYTES].into(),
            now: node.now(),
            read_at: 0,
            inbox: VecDeque::new(),
            lost: Vec::new(),
            hung_up: Vec::new(),
            is_introduced: false,
        }
    }

    pub(super) fn shrink_buffers(&mut self) {
        self.open.iter_mut().for_each(|(_, open)| open.link.shrink_buffers());
        self.inbox.shrink_to_fit();
        self.backlog.shrink();
    }

    pub(super) fn lane(&self) -> Lane {
        self.lane
    }

    pub fn is_connected(&self, peer: NodeId) -> bool {
        matches!(self.outgoing.get(usize::from(peer)), Some(Outgoing::Open { .. }))
    }

    /// Whichever end has dialled it.
    pub(super) fn has_link(&self, peer: NodeId) -> bool {
        self.knows(peer) && self.slot_to(peer).is_some()
    }

    pub fn knows(&self, peer: NodeId) -> bool {
        usize::from(peer) < self.outgoing.len()
    }

    /// Notes that a peer still owes a reply. Gives the serial of the link that it would come by, if that is
    /// open and has not gone silent.
    pub fn await_reply_from(&mut self, peer: NodeId) -> Option<u64> {
        let slot = self.slot_to(peer)?;
        self.await_reply(slot).then(|| self.open[slot].serial)
    }

    pub fn dialling(&self) -> impl Iterator<Item = NodeId> {
        let peers = (0..).zip(&self.outgoing);
        peers.filter_map(|(peer, it)| matches!(it, Outgoing::Dialling { .. }).then_some(peer))
    }

    /// Lets the next frame dial the peer at once. False if there is a link or a dial already.
    pub fn hasten_dial(&mut self, peer: NodeId) -> bool {
        let outgoing = self.outgoing.get_mut(usize::from(peer));
        let Some(Outgoing::Closed { redial_at }) = outgoing else { return false };
        *redial_at = self.now;
        true
    }

    pub fn send_frame(&mut self, to: NodeId, frame: Frame) {
        if to == self.node.id {
            let (from, process) = (Identity::Node(to), self.node.incarnation as ProcessId);
            return self
                .inbox
                .push_back((Route { from, process, lane: self.lane, link: None }, frame));
        }
        self.send_to_peer(to, &frame);
    }

    fn send_to_peer(&mut self, to: NodeId, frame: &Frame) {
        self.follow_manifest();
        // The process takes up a manifest, and so its voters, a moment before the links do.
        if !self.knows(to) {
            return;
        }
        let Some(slot) = self.slot_to(to) else { return self.send_when_dialled(to, frame) };
        let expects_reply = match frame {
            Frame::Message(message) => message.expects_reply(),
            _ => true,
        };
        if !expects_reply || self.await_reply(slot) {
            self.queue(slot, frame);
        }
    }

    fn send_to_peer_unhurried(&mut self, to: NodeId, frame: &Frame) {
        self.follow_manifest();
        match self.slot_to(to) {
            Some(slot) if self.lacks_room_for(slot, frame) => {}
            Some(slot) => {
                self.open[slot].queue(frame, self.now);
                self.hold_at_most(slot, self.now + SLOW_ROUND);
            }
            None => self.send_to_peer(to, frame),
        }
    }

    /// Notes that a link owes a reply. False if it has been silent for too long, and so has now been closed.
    fn await_reply(&mut self, slot: usize) -> bool {
        let Link { peer, owed_since, .. } = &mut self.open[slot].link;
        if self.now - *owed_since.get_or_insert(self.now) <= DEAD_CONNECTION {
            return true;
        }
        let silent = *peer;
        self.close(slot, &"it has gone silent");
        if let Identity::Node(peer) = silent {
            self.note_outcome(peer, true);
        }
        // The heartbeat takes a lost link for a reset by the peer, and so for no sign of a cut.
        // After a stall of this node, that news would come before it had judged the silence.
        if self.lane == Lane::Status {
            self.lost.retain(|&peer| Identity::Node(peer) != silent);
        }
        false
    }

    /// Only pages can halt a shard by being lost, since a command may need those of every member. A request
    /// needs only a quorum, and a wrong guess would cost it packets.
    fn note_outcome(&mut self, peer: NodeId, has_failed: bool) {
        if has_failed && matches!(self.lane, Lane::Recovery(_)) && !self.node.reach.is_absent(peer)
        {
            self.may_lose_large_packets.insert(peer);
        } else {
            self.may_lose_large_packets.remove(&peer);
        }
    }

    /// The link that this loop's requests to a peer go by, if it is open.
    fn slot_to(&self, peer: NodeId) -> Option<usize> {
        match (self.shared[usize::from(peer)], &self.outgoing[usize::from(peer)]) {
            (Some(slot), _) | (None, &Outgoing::Open { slot }) => Some(slot),
            (None, Outgoing::Dialling { .. } | Outgoing::Closed { .. }) => None,
        }
    }

    /// Unless there is a link or a dial already, or one has just failed.
    pub fn dial(&mut self, to: NodeId) {
        self.follow_manifest();
        let outgoing = &mut self.outgoing[usize::from(to)];
        // A peer that has called since a dial failed has most likely been restarted.
        let is_due = |at| self.now >= at || self.node.reach.called_at(to) + INTERVAL > at;
        if matches!(*outgoing, Outgoing::Closed { redial_at } if is_due(redial_at))
            && !self.layout.manifest().is_retired(to)
        {
            handshake::dial(&self.node, to, self.lane, self.may_lose_large_packets.contains(&to));
            *outgoing = Outgoing::Dialling { output: Vec::new() };
        }
    }

    /// Replaces a link or a dial that has failed. A distant write has no time left for a handshake.
    pub(super) fn dial_again(&mut self, peer: NodeId) {
        let outgoing = self.outgoing.get(usize::from(peer));
        if matches!(outgoing, Some(Outgoing::Closed { redial_at: 1.. })) && !self.has_link(peer) {
            self.dial(peer);
        }
    }

    fn send_when_dialled(&mut self, to: NodeId, frame: &Frame) {
        self.dial(to);
        if let Outgoing::Dialling { output } = &mut self.outgoing[usize::from(to)]
            && output.len() < MAX_BYTES_WHILE_DIALLING
        {
            // No format is agreed yet, so this must be in the oldest.
            pawl_wire::encode(frame, output)
        }
    }

    pub fn is_open(&self, route: Route) -> bool {
        route.link.is_none_or(|(slot, serial)| {
            self.open.get(slot).is_some_and(|open| open.serial == serial)
        })
    }

    pub fn reply(&mut self, route: Route, frame: Frame) {
        self.follow_manifest();
        match route.link {
            _ if route.lane != self.lane => {
                self.node.mailbox(route.lane).post(Mail::Reply(route, Box::new(frame)))
            }
            None => self.inbox.push_back((route, frame)),
            Some((slot, _)) if self.is_open(route) => self.queue(slot, &frame),
            Some(_) => {}
        }
    }

    pub(super) fn on_event(&mut self, event: &Event) {
        let slot = event.token().0 - FIRST_LINK_TOKEN;
        let Some(open) = self.open.get_mut(slot) else { return };
        let was_readable = open.link.stream.is_readable();
        open.link.stream.on_event(event);
        if !was_readable && open.link.stream.is_readable() {
            self.readable.push(slot);
        }
        if event.is_writable() {
            self.mark_unflushed(slot);
        }
    }

    /// A peer dials again only when it has given up on its old link, which may never close. But a second
    /// copy of it does not take the link of the process that has been admitted.
    pub(super) fn on_accepted(&mut self, link: Link) {
        if let Identity::Node(peer) = link.peer {
            let latest = self.node.process.snapshot().vector().of(peer).map(|it| it.process());
            let replaced = self.open.iter().filter(|(_, Open { link: old, is_dialled, .. })| {
                !is_dialled
                    && (old.peer, old.lane) == (link.peer, link.lane)
                    && (old.process == link.process || Some(old.process) != latest)
            });
            for slot in Vec::from_iter(replaced.map(|(slot, _)| slot)) {
                self.close(slot, &"it was replaced");
            }
            self.node.reach.on_call(peer, self.now);
            if self.lane == Lane::Status {
                self.node.mailboxes().for_each(|mailbox| mailbox.post(Mail::Back(peer)));
            }
        }
        if link.peer == Identity::Observer {
            self.make_room_for_observer();
        }
        // Two loops of one kind share a link, so that a packet carries both requests and replies.
        let sharer = match (link.peer, link.lane) {
            (Identity::Node(peer), Lane::Worker(_)) if link.lane == self.lane => Some(peer),
            _ => None,
        };
        let slot = self.add(link, false);
        if let Some(peer) = sharer.filter(|&peer| peer < self.node.id) {
            self.shared[usize::from(peer)] = slot;
        }
    }

    /// The oldest link goes, so that those of dead machines keep nobody out.
    fn make_room_for_observer(&mut self) {
        let links = self.open.iter().filter(|(_, open)| open.link.peer == Identity::Observer);
        let links = Vec::from_iter(links.map(|(slot, open)| (open.serial, slot)));
        if links.len() >= MOST_OBSERVER_LINKS
            && let Some(&(_, oldest)) = links.iter().min()
        {
            self.close(oldest, &"the observer has too many links");
        }
    }

    pub(super) fn on_dialled(&mut self, peer: NodeId, link: Option<Link>) {
        self.note_outcome(peer, link.is_none());
        let closed = Outgoing::Closed { redial_at: self.now + INTERVAL };
        let waiting = std::mem::replace(&mut self.outgoing[usize::from(peer)], closed);
        match (link.and_then(|link| self.add(link, true)), waiting) {
            (Some(slot), Outgoing::Dialling { output }) => {
                self.open[slot].link.output.extend(output);
                self.outgoing[usize::from(peer)] = Outgoing::Open { slot };
            }
            _ => self.lost.extend(self.shared[usize::from(peer)].is_none().then_some(peer)),
        }
    }

    pub(super) fn give_up(&mut self, peer: NodeId) {
        self.follow_manifest();
        if let Some(slot) = self.shared[usize::from(peer)] {
            self.close(slot, &"the peer has gone silent");
        }
        match self.outgoing[usize::from(peer)] {
            Outgoing::Open { slot } => self.close(slot, &"the peer has gone silent"),
            Outgoing::Dialling { .. } | Outgoing::Closed { .. } => self.lost.push(peer),
        }
    }

    pub(super) fn flush(&mut self) {
        while let Some(&(_, slot)) = self.holding.first().filter(|(until, _)| *until <= self.now) {
            self.hold(slot, None);
            self.mark_unflushed(slot);
        }
        self.flush_if(|_| true);
    }

    /// Flushes only the links that a client's read is waiting for.
    pub fn flush_urgent(&mut self) {
        self.flush_if(|open| open.is_urgent);
    }

    fn flush_if(&mut self, is_due: impl Fn(&Open) -> bool) {
        let mut unflushed = std::mem::take(&mut self.unflushed);
        unflushed.retain(|&slot| {
            let Some(open) = self.open.get_mut(slot) else { return false };
            if !is_due(open) {
                return true;
            }
            (open.is_unflushed, open.is_urgent) = (false, false);
            self.flush_at_pace(slot);
            false
        });
        self.unflushed = unflushed;
    }

    /// The heartbeat is never held, since it is what measures the queue. Nor is a page, which fills its
    /// packets by itself.
    fn flush_at_pace(&mut self, slot: usize) {
        let open = &mut self.open[slot];
        let pace = match open.link.peer {
            Identity::Node(peer)
                if matches!(self.lane, Lane::Worker(_)) && open.frames < ENOUGH_FRAMES =>
            {
                let distance = if open.can_wait { self.node.reach.distance_to(peer) } else { 0 };
                self.advice.pace_between(self.node.id, peer).max(pace_of_writes(distance))
            }
            _ => 0,
        };
        if let due = open.flushed_at + pace
            && self.now < due
        {
            return self.hold_at_most(slot, due);
        }
        if std::mem::take(&mut open.frames) > 0 {
            (open.flushed_at, open.can_wait) = (self.now, false);
        }
        let flushed = open.link.flush();
        self.hold(slot, None);
        flushed.unwrap_or_else(|error| self.close(slot, &error));
    }

    fn hold_at_most(&mut self, slot: usize, until: Micros) {
        if self.open[slot].holds_until.is_none_or(|held| until < held) {
            self.hold(slot, Some(until));
        }
    }

    fn hold(&mut self, slot: usize, until: Option<Micros>) {
        if let Some(before) = std::mem::replace(&mut self.open[slot].holds_until, until) {
            self.holding.remove(&(before, slot));
        }
        self.holding.extend(until.map(|until| (until, slot)));
    }

    /// Reads each link once. [`Links::fill_inbox`] must then be called until it gives false.
    pub(super) fn read(&mut self) {
        self.follow_manifest();
        self.backlog.begin_turn(self.now);
        let mut readable = std::mem::take(&mut self.readable);
        readable.retain(|&slot| {
            let Some(Open { link, .. }) = self.open.get_mut(slot) else { return false };
            match link.receive(&mut self.scratch) {
                Ok(()) => {
                    self.undecoded.push_back(slot);
                    link.stream.is_readable()
                }
                Err(error) => {
                    self.close(slot, &error);
                    false
                }
            }
        });
        self.readable = readable;
        self.read_at = self.node.now();
    }

    /// Decodes until the inbox has so many frames, and says whether it has any. A frame takes several times
    /// the room of its bytes, so all those of a busy turn would not fit in the processor's cache.
    pub(super) fn fill_inbox(&mut self, frames: usize) -> bool {
        if self.inbox.is_empty() {
            // This rewinds the ring, so that the next frames go where the last ones were.
            self.inbox.clear();
        }
        while self.inbox.len() < frames
            && let Some(&slot) = self.undecoded.front()
        {
            let Open { link, serial, owed, decoder, .. } = &mut self.open[slot];
            let route = Route {
                from: link.peer,
                process: link.process,
                lane: self.lane,
                link: Some((slot, *serial)),
            };
            let piece = match link.next_piece() {
                Ok(Some(piece)) if !matches!(self.lane, Lane::Worker(_)) => Some(piece),
                Ok(Some(piece)) => self.backlog.admit(route, piece),
                Ok(None) => self.undecoded.pop_front().and(None),
                Err(error) => {
                    self.close(slot, &error);
                    continue;
                }
            };
            match piece {
                Some(Piece::Batch(batch)) => {
                    unpack(&batch, route, decoder, owed, &mut self.inbox)
                        .unwrap_or_else(|error| self.close(slot, &error));
                }
                Some(Piece::Frame(frame)) => self.take_in(slot, route, frame),
                None => {}
            }
        }
        while self.inbox.len() < frames
            && let Some((route, waiting)) = self.backlog.pop()
        {
            let (slot, _) = route.link.expect("it came by a link");
            let Open { owed, decoder, .. } = &mut self.open[slot];
            match waiting {
                Waiting::Batch(batch) => unpack(&batch, route, decoder, owed, &mut self.inbox)
                    .unwrap_or_else(|error| self.close(slot, &error)),
                Waiting::Frame(frame) => self.take_in(slot, route, *frame),
            }
        }
        !self.inbox.is_empty()
    }

    /// A manifest or a list of users is taken here, before the next frame of its link is decoded.
    fn take_in(&mut self, slot: usize, route: Route, frame: Frame) {
        let Open { link, owed, untaken, .. } = &mut self.open[slot];
        if link.note_lineage(&frame) && link.is_apart_from(&self.layout) {
            return self.close(slot, &"it is of another history");
        }
        let (node, from) = (&self.node, &route.from);
        let taken = match (route.from, frame) {
            (_, Frame::Lineage(_)) => Ok(()),
            (Identity::Node(_) | Identity::Operator, Frame::Manifest(it)) => {
                node.offer_manifest(*it, from)
            }
            (Identity::Node(_), Frame::Amendment(it)) => node.offer_amendment(&it, from),
            (Identity::Node(_) | Identity::Operator, Frame::Access(it)) => {
                node.offer_access(*it, from)
            }
            (_, Frame::Orders(_)) if let Some(why) = *untaken => return self.close(slot, &why),
            (_, frame) => {
                if let Frame::Message(message) = &frame {
                    owed.on_received(message);
                }
                return self.inbox.push_back((route, frame));
            }
        };
        match taken {
            Ok(()) => {}
            // It must still see a node that is left out, to sign what will mend that.
            Err(why) if route.from == Identity::Operator => *untaken = Some(why),
            Err(why) => self.close(slot, &why),
        }
    }

    /// When the first of the frames that are held back must leave.
    pub(super) fn flush_at(&self) -> Option<Micros> {
        self.holding.first().map(|&(until, _)| until)
    }

    pub(super) fn has_work(&self) -> bool {
        !(self.readable.is_empty()
            && self.inbox.is_empty()
            && self.unflushed.is_empty()
            && self.backlog.is_empty())
    }

    /// Comes before each frame is queued, so none overtakes a manifest or an admission that its maker had seen.
    pub(super) fn follow_manifest(&mut self) {
        if self.node.layout_edition() > self.layout.edition {
            self.layout = self.node.layout();
            // A restore may have taken nodes away, and there may still be mail for them.
            let nodes = self.layout.roster.addresses.len().max(self.outgoing.len());
            self.outgoing.resize(nodes, Outgoing::Closed { redial_at: 0 });
            self.shared.resize(nodes, None);
            let slots: Vec<usize> = self.open.iter().map(|(slot, _)| slot).collect();
            slots.into_iter().for_each(|slot| self.apply_manifest(slot));
        }
        if !self.is_introduced && self.node.process.introduction().is_some() {
            self.is_introduced = true;
            let slots: Vec<usize> = self.open.iter().map(|(slot, _)| slot).collect();
            slots.into_iter().for_each(|slot| self.introduce(slot));
        }
    }

    fn introduce(&mut self, slot: usize) {
        if let Some(introduction) = self.node.process.introduction().cloned()
            && matches!(self.open[slot].link.peer, Identity::Node(_))
        {
            self.queue(slot, &Frame::Vector(introduction));
        }
    }

    /// A peer that the manifest shuts out is sent it too, so that it learns why its link ends.
    fn apply_manifest(&mut self, slot: usize) {
        let link = &mut self.open[slot].link;
        if matches!(link.peer, Identity::Node(_)) && link.is_apart_from(&self.layout) {
            return self.close(slot, &"it is of another history");
        }
        link.follow(&self.layout);
        if !link.is_allowed_by(&self.layout) {
            link.announce();
            link.flush().ok();
            self.close(slot, &"the manifest shuts it out");
        } else if link.prove_key(&self.layout) {
            self.mark_unflushed(slot);
        }
    }

    fn send_access(&mut self, slot: usize) {
        // The list may have come with a manifest that ends this link.
        let access = self.node.access();
        self.follow_manifest();
        if self.open.get(slot).is_some_and(|it| matches!(it.link.peer, Identity::Node(_))) {
            self.queue(slot, &Frame::Access(Box::new(access.signed().clone())));
        }
    }

    pub(super) fn announce_leaving(&mut self) {
        let node = Arc::clone(&self.node);
        self.ask_for_marks(&Frame::Leaving, |peer| !node.reach.is_absent(peer));
    }

    fn ask_for_marks(&mut self, frame: &Frame, is_asked: impl Fn(NodeId) -> bool) {
        let is_asked = |it: &Open| matches!(it.link.peer, Identity::Node(peer) if is_asked(peer));
        let asked = self.open.iter().filter(|(_, it)| is_asked(it));
        for slot in Vec::from_iter(asked.map(|(slot, _)| slot)) {
            self.open[slot].marks_owed += 1;
            self.queue(slot, frame);
        }
    }

    pub(super) fn on_marked(&mut self, route: Route) {
        let Some((slot, serial)) = route.link else { return };
        if let Some(open) = self.open.get_mut(slot).filter(|open| open.serial == serial) {
            open.marks_owed = open.marks_owed.saturating_sub(1);
        }
    }

    fn add(&mut self, mut link: Link, is_dialled: bool) -> Option<usize> {
        // It has missed the marks of a drain, and the process that opened it may have ended before that.
        if matches!(link.peer, Identity::Node(_)) && link.drains < self.node.drains() {
            return None;
        }
        self.follow_manifest();
        link.stream.register(&self.registry, FIRST_LINK_TOKEN + self.open.vacant_key()).ok()?;
        self.opened += 1;
        let slot = self.open.insert(Open {
            link,
            serial: self.opened,
            is_dialled,
            is_unflushed: false,
            is_urgent: false,
            flushed_at: 0,
            frames: 0,
            can_wait: false,
            holds_until: None,
            marks_owed: 0,
            untaken: None,
            owed: OwedReplies::default(),
            decoder: Decoder::default(),
        });
        self.readable.push(slot);
        // The manifest and the list may have changed since the hello.
        self.apply_manifest(slot);
        self.open.get_mut(slot)?.link.announce();
        self.mark_unflushed(slot);
        self.introduce(slot);
        if self.node.access_version() > self.node.folder.access.version {
            self.send_access(slot);
        }
        self.open.contains(slot).then_some(slot)
    }

    /// A link may hold as much of the pool as is left free. Past that its records are dropped, as a network might drop them.
    #[inline]
    fn lacks_room_for(&self, slot: usize, frame: &Frame) -> bool {
        let own = self.open[slot].link.output.len();
        own > OWN_UNSENT_BYTES
            && matches!(self.lane, Lane::Worker(_))
            && matches!(frame, Frame::Message(it) if it.carries_a_record())
            && own + self.open.iter().map(|(_, it)| it.link.output.len()).sum::<usize>()
                > self.node.worker_pool_bytes()
    }

    fn queue(&mut self, slot: usize, frame: &Frame) {
        if self.lacks_room_for(slot, frame) {
            return;
        }
        let open = &mut self.open[slot];
        open.queue(frame, self.now);
        open.is_urgent |= matches!(frame, Frame::Message(message) if message.may_hold_up_a_read());
        self.mark_unflushed(slot);
    }

    fn mark_unflushed(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.open[slot].is_unflushed, true) {
            self.unflushed.push(slot);
        }
    }

    fn close(&mut self, slot: usize, why: &dyn std::fmt::Display) {
        self.hold(slot, None);
        self.undecoded.retain(|&it| it != slot);
        self.backlog.discard(|route| route.link.is_some_and(|it| it.0 == slot));
        let Open { link, is_dialled, .. } = self.open.remove(slot);
        tracing::debug!(peer = ?link.peer, %why, "closed a link");
        let Identity::Node(peer) = link.peer else { return };
        self.hung_up
            .extend((self.lane == Lane::Status && !is_dialled).then_some((peer, link.process)));
        let Some(shared) = self.shared.get_mut(usize::from(peer)) else { return };
        let was_in_use = shared.map_or(is_dialled, |shared| shared == slot);
        shared.take_if(|shared| *shared == slot);
        let outgoing = &mut self.outgoing[usize::from(peer)];
        if is_dialled || (was_in_use && matches!(outgoing, Outgoing::Closed { .. })) {
            *outgoing = Outgoing::Closed { redial_at: self.now };
        }
        self.lost.extend(was_in_use.then_some(peer));
    }
}

#[inline]
fn unpack(
    batch: &Batch<impl AsRef<[u8]>>,
    route: Route,
    decoder: &mut Decoder,
    owed: &mut OwedReplies,
    inbox: &mut VecDeque<(Route, Frame)>,
) -> std::io::Result<()> {
    let before = inbox.len();
    decoder.unpack(batch, |message| inbox.push_back((route, Frame::Message(message))))?;
    for (_, frame) in inbox.range(before..) {
        if let Frame::Message(message) = frame {
            owed.on_received(message);
        }
    }
    Ok(())
}

impl Open {
    fn queue(&mut self, frame: &Frame, now: Micros) {
        if !matches!(frame, Frame::Message(message) if !self.owed.admit(message, now)) {
            self.link.queue(frame);
            self.can_wait = (self.can_wait || self.frames == 0) && can_wait(frame);
            self.frames += 1;
        }
    }
}

impl Marks for Links {
    fn send_marks(&mut self) {
        self.ask_for_marks(&Frame::Mark, |_| true);
    }

    /// Nothing else may ever close a link that a lost machine dialled, and a closed
    /// link brings nothing more, which is all that a mark would show.
    fn await_marks(&mut self) -> bool {
        let owing = self.open.iter().filter(|(_, open)| open.marks_owed > 0);
        let mut owing = Vec::from_iter(owing.map(|(slot, _)| slot));
        owing.retain(|&slot| self.await_reply(slot));
        !owing.is_empty()
    }

    fn drop_undialled(&mut self) {
        for outgoing in &mut self.outgoing {
            if let Outgoing::Dialling { output } = outgoing {
                output.clear();
            }
        }
    }
}

impl pawl_core::Links for Links {
    type Route = Route;

    #[inline]
    fn reply(&mut self, route: Route, message: Message) {
        self.reply(route, Frame::Message(message));
    }

    fn pass_on(&mut self, to: u16, from: Origin<Route>, relay: Relay) -> Option<Relay> {
        if from.route.lane != self.lane {
            return Some(relay);
        }
        let frame = Box::new(Frame::Message(Message::Relay(relay)));
        self.node.mailbox(Lane::Worker(to)).post(Mail::Frame(from.route, frame));
        None
    }

    fn announce_access(&mut self) {
        let slots: Vec<usize> = self.open.iter().map(|(slot, _)| slot).collect();
        slots.into_iter().for_each(|slot| self.send_access(slot));
    }

    fn follow_manifest(&mut self) {
        self.follow_manifest();
    }

    fn dismiss(&mut self, route: Route) {
        self.reply(route, Frame::Marked);
    }

    fn has_link(&self, peer: NodeId) -> bool {
        self.has_link(peer)
    }

    fn sends_by(&self, route: Route) -> bool {
        let (Identity::Node(peer), Some((slot, _))) = (route.from, route.link) else {
            return false;
        };
        self.is_open(route) && self.knows(peer) && self.slot_to(peer) == Some(slot)
    }
}

impl Outbox for Links {
    fn distance_to(&self, peer: NodeId) -> Micros {
        self.node.reach.distance_to(peer)
    }

    fn send(&mut self, to: NodeId, message: Message) {
        self.send_frame(to, Frame::Message(message));
    }

    fn send_unhurried(&mut self, to: NodeId, message: Message) {
        self.send_to_each(&[(to, false)], message);
    }

    fn send_to_each(&mut self, nodes: &[(NodeId, bool)], message: Message) {
        let (me, frame) = (self.node.id, Frame::Message(message));
        for &(to, is_hurried) in nodes.iter().filter(|it| it.0 != me) {
            match is_hurried {
                true => self.send_to_peer(to, &frame),
                false => self.send_to_peer_unhurried(to, &frame),
            }
        }
        if nodes.iter().any(|it| it.0 == me) {
            self.send_frame(me, frame);
        }
    }
}
