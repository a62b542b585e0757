//! One life of one node: the protocol's parts, wired together as the server wires them.

use std::sync::Arc;

use pawl_core::{
    Answer, Coordinator, Entry, Epoch, Key, LateChecks, Log, MembershipNumber, Message, Micros,
    NodeId, Order, Outbox, PasswordId, ProcessId, Replica, Report, Request, Response, RoundId,
    Settings, ShardId, Source, Tag,
};

use crate::Image;
use crate::disk::Disk;
use crate::leasing::Leasing;

/// Messages that a node has sent, each with its destination.
pub type Sent = Vec<(NodeId, Message)>;

/// What a read of one register would find at a member.
#[derive(Debug)]
pub struct View {
    pub epoch: Epoch,
    pub membership: MembershipNumber,
    pub exposed: Tag,
}

#[derive(Clone, Hash)]
pub struct Node {
    id: NodeId,
    pub coordinator: Coordinator,
    /// By shard.
    pub replicas: Vec<Option<Replica>>,
    pub disk: Disk,
    pub leasing: Leasing,
    pub revoked: Option<PasswordId>,
    /// Replies that wait for a flush.
    held: Vec<(NodeId, Response)>,
    /// Pages that wait for a check.
    unchecked: LateChecks<(NodeId, Message)>,
    is_loading: bool,
}

impl Node {
    /// `entropy` must differ between starts in its high 64 bits.
    pub fn start(settings: &Arc<Settings>, id: NodeId, entropy: u128, image: Image) -> Node {
        let replica = |shard: ShardId| {
            let entropy = entropy.wrapping_add((u128::from(shard) + 1) << 60);
            settings
                .membership(shard)
                .contains(id)
                .then(|| Replica::new(settings, id, shard, entropy))
        };
        Node {
            id,
            coordinator: Coordinator::new(settings, id, entropy),
            replicas: (0..settings.memberships.len() as ShardId).map(replica).collect(),
            disk: Disk::new(image),
            leasing: Leasing::new(((entropy >> 64) as u64).wrapping_add(1)),
            revoked: None,
            held: Vec::new(),
            unchecked: LateChecks::default(),
            is_loading: true,
        }
    }

    pub fn load(&mut self, settings: &Arc<Settings>) {
        self.is_loading = false;
        for (shard, replica) in (0..).zip(&mut self.replicas) {
            let Some(replica) = replica.as_mut().filter(|it| !it.is_notary()) else { continue };
            replica.finish_loading(self.disk.load(shard, settings), 0);
        }
    }

    /// Takes up newer memberships, and returns the shards whose replicas it has dropped.
    pub fn adopt(
        &mut self,
        settings: &Arc<Settings>,
        entropy: u128,
        now: Micros,
        out: &mut Sent,
    ) -> Vec<ShardId> {
        let mut dropped = Vec::new();
        for ((shard, slot), membership) in (0..).zip(&mut self.replicas).zip(&settings.memberships)
        {
            dropped.extend(slot.take_if(|replica| !replica.adopt(membership)).map(|_| shard));
            if slot.is_none() && membership.contains(self.id) {
                let entropy = entropy.wrapping_add(u128::from(shard) << 60);
                let replica = slot.insert(Replica::new(settings, self.id, shard, entropy));
                if !(replica.is_notary() || self.is_loading) {
                    replica.start_empty(&self.disk);
                }
            }
        }
        self.coordinator.adopt(settings, now, out);
        dropped
    }

    pub fn obey(&mut self, order: &Order, now: Micros) {
        if let Some(replica) = &mut self.replicas[usize::from(order.shard)]
            && self.leasing.gate().is_open()
        {
            replica.obey(order, now, &self.disk);
        }
    }

    /// `None` if the node has no part in the shard.
    pub fn report(&self, shard: ShardId) -> Option<Report> {
        Some(self.replicas[usize::from(shard)].as_ref()?.report(&self.disk))
    }

    /// `None` unless it serves.
    pub fn view(&mut self, shard: ShardId, key: &Key) -> Option<View> {
        let replica = self.replicas[usize::from(shard)].as_mut()?;
        let membership = replica.report(&self.disk).membership;
        let request = Request::Read { key: key.clone(), have: Tag::MAX };
        let read = Message::Request { round: RoundId::default(), shard, membership, request };
        let response = replica.receive(self.id, read, &self.disk)?;
        let Message::Reply { reply: Ok((epoch, answer)), .. } = response.message else {
            return None;
        };
        let (Answer::Read(reading) | Answer::AtRest(reading, _)) = answer else {
            unreachable!("it was asked to read")
        };
        Some(View { epoch, membership, exposed: reading.exposed.highest() })
    }

    pub fn wants_another_turn(&self, shard: ShardId) -> bool {
        self.replicas[usize::from(shard)]
            .as_ref()
            .is_some_and(|it| it.wants_another_turn(&self.disk))
    }

    pub fn is_serving(&self, shard: ShardId) -> bool {
        self.replicas[usize::from(shard)].as_ref().is_some_and(Replica::is_serving)
    }

    /// Gives the message back if the lease allows it to be handled. A sender that is no node has no process.
    pub fn screen(
        &self,
        from: NodeId,
        process: Option<ProcessId>,
        message: Message,
        out: &mut Sent,
    ) -> Option<Message> {
        let is_latest = process.is_none_or(|it| self.leasing.is_latest(from, it));
        let Some(refusal) = self.leasing.gate().refusal(&message, is_latest) else {
            return Some(message);
        };
        out.push((from, refusal));
        None
    }

    /// Takes all that the node has made in one turn, and leaves what it sends.
    pub fn end_turn(&mut self, now: Micros, out: &mut Sent) {
        let Node { coordinator, leasing, unchecked, .. } = self;
        for page in out.extract_if(.., |(_, message)| message.needs_a_late_check()) {
            unchecked.hold(page, coordinator, now);
        }
        while let Some(checked) = unchecked.release(coordinator, leasing, now) {
            out.push((checked.answer.0, checked.answer.1.after_late_check(checked.has_passed)));
        }
        coordinator.send_checks(leasing, now, out);
    }

    pub fn receive(
        &mut self,
        (from, process): (NodeId, ProcessId),
        message: Message,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        let Some(shard) = message.shard() else {
            let vote =
                self.coordinator.on_message((from, process), message, &mut self.leasing, now, out);
            return vote.into_iter().for_each(|vote| out.send(from, vote));
        };
        self.coordinator.overhear(&message);
        let wants_witness = matches!(message, Message::Pull { source: Source::Serving { .. }, .. });
        let Some(replica) = &mut self.replicas[usize::from(shard)] else { return };
        let Some(response) = replica.receive(from, message, &self.disk) else {
            return;
        };
        let has_answered = match &response.message {
            Message::Reply { reply, .. } => reply.is_ok(),
            Message::Page { page, .. } => wants_witness && page.is_some(),
            _ => false,
        };
        assert!(self.is_serving(shard) || !has_answered, "a replica answered while not serving");
        self.held.push((from, response));
        self.release(out);
    }

    pub fn poll(
        &mut self,
        shard: ShardId,
        now: Micros,
        peers: &[(NodeId, Report)],
        out: &mut dyn Outbox,
    ) {
        if let Some(replica) = &mut self.replicas[usize::from(shard)] {
            let gate = self.leasing.gate();
            replica.set_early(!gate.has_opened);
            replica.poll(now, peers, !gate.is_leased, &self.disk, out);
        }
    }

    /// Hands the writes that seem abandoned to this node's coordinator, and counts them.
    pub fn finish_abandoned(&mut self, now: Micros, out: &mut Sent) -> usize {
        let mut count = 0;
        for (shard, replica) in (0..).zip(&mut self.replicas) {
            for (epoch, record) in replica.iter_mut().flat_map(Replica::abandoned) {
                self.coordinator.finish_abandoned(shard, epoch, record, now, out);
                count += 1;
            }
            if let Some(limits) = replica.as_ref().and_then(Replica::wanted_limits) {
                self.coordinator.raise_limits(shard, limits, now, out);
            }
        }
        count
    }

    pub fn flush(&mut self, entries: usize, out: &mut dyn Outbox) {
        self.disk.flush(entries);

        self.release(out);
    }

    /// An honest disk must match its stamp, once it has all that a serving replica has appended.
    pub fn assert_disk_is_whole(&self, settings: &Arc<Settings>) {
        let is_due = |&shard: &ShardId| {
            self.is_serving(shard) && !self.disk.is_behind(shard) && self.disk.unflushed() == 0
        };
        for shard in (0..self.replicas.len() as ShardId).filter(is_due) {
            let is_notary =
                self.replicas[usize::from(shard)].as_ref().is_some_and(Replica::is_notary);
            assert!(
                is_notary || self.disk.load(shard, settings).is_whole(),
                "shard {shard} has a wrong stamp"
            );
        }
    }

    /// Puts a checkpoint of each shard in the place of all that has been flushed. What is still to be
    /// flushed is replayed after it, and could undo what a recovery has deferred.
    pub fn compact(&mut self) {
        if self.is_loading {
            return;
        }
        self.disk.flushed.clear();
        for (shard, replica) in (0..).zip(&self.replicas) {
            let Some(replica) = replica.as_ref().filter(|it| !it.is_notary()) else { continue };
            let (mut next, mut records) = Default::default();
            let stamp =
                std::iter::repeat_with(|| replica.scan(&mut next, &mut records)).flatten().next();
            let entries = records.into_iter().map(Entry::Keep).chain(stamp.map(Entry::Stamp));
            self.disk.flushed.extend(entries.map(|entry| (shard, entry)));
        }
        if self.disk.unflushed() == 0 {
            self.disk.behind.get_mut().clear();
        }
    }

    fn release(&mut self, out: &mut dyn Outbox) {
        let durable = self.disk.durable();
        let ready = self.held.extract_if(.., |(_, response)| response.after <= durable);
        ready.for_each(|(to, response)| out.send(to, response.message));
    }
}
