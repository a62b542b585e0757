//! One process of one node: the server's own engine, with its replicas and a simulated disk.

use std::sync::Arc;

use pawl_core::{
    Answer, Engine, Entry, Epoch, Key, Log, MembershipNumber, Message, Micros, NodeId, Operation,
    Order, Origin, Outbox, Outcome, PasswordId, ProcessId, Replica, Report, Request, RoundId,
    Settings, ShardId, Step, Tag, Ticket,
};
use pawl_operator_core::{DiskStatus, NoteTaker};

use crate::Image;
use crate::cell_state::CellState;
use crate::disk::Disk;
use crate::ports::{Parts, Wires};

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
    pub engine: Engine<NodeId>,
    /// By shard.
    pub replicas: Vec<Option<Replica>>,
    pub disk: Disk,
    pub cell_state: CellState,
    pub revoked: Option<PasswordId>,
    /// The replicas that it takes to be able to write, in order. With none, it forwards no write.
    pub writers: Vec<NodeId>,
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
            engine: Engine::new(settings, (id, 0), 0, entropy),
            replicas: (0..settings.memberships.len() as ShardId).map(replica).collect(),
            disk: Disk::new(image),
            cell_state: CellState::new(((entropy >> 64) as u64).wrapping_add(1)),
            revoked: None,
            writers: Vec::new(),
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
        self.step(now, out, |step| {
            step.host.newer_settings = Some(Arc::clone(settings));
            step.catch_up()
        });
        dropped
    }

    pub fn obey(&mut self, order: &Order, now: Micros) {
        if let Some(replica) = &mut self.replicas[usize::from(order.shard)]
            && self.cell_state.is_admitted()
        {
            replica.set_process(self.cell_state.number());
            replica.obey(order, now, &self.disk);
        }
    }

    /// `None` if the node has no part in the shard.
    pub fn report(&self, shard: ShardId) -> Option<Report> {
        Some(self.replicas[usize::from(shard)].as_ref()?.report(&self.disk))
    }

    /// The keeper has asked for its status at this time, and it has passed a check.
    pub fn show_disk(&self, keeper: &mut NoteTaker, reports: &[Report], time: Micros) {
        let (process, appended) = (self.cell_state.process.into(), self.disk.appended());
        let status = DiskStatus { process, reports, appended, flushed: self.disk.durable() };
        keeper.observe(self.id, status, time);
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

    pub fn step<T>(
        &mut self,
        now: Micros,
        out: &mut dyn Outbox,
        action: impl FnOnce(&mut Step<Parts, Wires>) -> T,
    ) -> T {
        let Node { engine, replicas, disk, cell_state, writers, .. } = self;
        let host = &mut Parts { replicas, disk, cell_state, writers, newer_settings: None };
        action(&mut Step { engine, host, links: &mut Wires(out), now })
    }

    pub fn submit(
        &mut self,
        (ticket, shard, operation): (Ticket, ShardId, Operation),
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        self.step(now, out, |step| step.submit(ticket, shard, operation, 0));
    }

    pub fn receive(
        &mut self,
        (node, process): (NodeId, ProcessId),
        message: Message,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        let shard = message.shard();
        self.step(now, out, |step| {
            step.on_message(Origin { node, process, route: node }, message);
            if let Some(shard) = shard
                && step.host.replicas[usize::from(shard)].as_mut().is_some_and(Replica::take_news)
            {
                step.send_hints(shard);
            }
        });
    }

    pub fn tick(&mut self, now: Micros, out: &mut dyn Outbox) {
        self.step(now, out, |step| step.tick());
    }

    pub fn end_turn(&mut self, now: Micros, out: &mut dyn Outbox) {
        self.step(now, out, |step| step.end_turn());
    }

    pub fn take_outcomes(&mut self, now: Micros, out: &mut dyn Outbox) -> Vec<(Ticket, Outcome)> {
        let mut outcomes = Vec::new();
        self.step(now, out, |step| step.take_outcomes(&mut outcomes));
        outcomes
    }

    pub fn poll(
        &mut self,
        shard: ShardId,
        now: Micros,
        peers: &[(NodeId, Report)],
        out: &mut dyn Outbox,
    ) {
        if let Some(replica) = &mut self.replicas[usize::from(shard)] {
            replica.set_early(!self.cell_state.is_admitted());
            replica.set_generation(self.cell_state.known().map_or(0, |it| it.own.generation()));
            replica.set_process(self.cell_state.number());
            replica.poll(now, peers, false, &self.disk, out);
        }
    }

    /// Hands the writes that seem abandoned to this node's coordinator, and counts them.
    pub fn finish_abandoned(&mut self, now: Micros, out: &mut Sent) -> usize {
        let mut count = 0;
        for (shard, replica) in (0..).zip(&mut self.replicas) {
            for (epoch, record) in replica.iter_mut().flat_map(Replica::abandoned) {
                self.engine.coordinator.finish_abandoned(shard, epoch, record, now, out);
                count += 1;
            }
            if let Some(limits) = replica.as_ref().and_then(Replica::wanted_limits) {
                self.engine.coordinator.raise_limits(shard, limits, now, out);
            }
        }
        count
    }

    pub fn flush(&mut self, entries: usize, now: Micros, out: &mut dyn Outbox) {
        self.disk.flush(entries);
        self.step(now, out, |step| step.release_durable());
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
}
