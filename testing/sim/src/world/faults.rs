//! What the host does to the machines.

use pawl_core::{Micros, NodeId, ShardId};
use pawl_operator_core::Goal;

use super::events::Event;
use super::machine::SANE_CLOCK;
use super::{MILLISECOND, SECOND, World};
use crate::{Image, Mark};

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Restart,
    /// Any number of nodes at once, each from a disk of the host's choice.
    RackEvent,
    /// Those of one shard's replicas that share a rack.
    RackOutage,
    /// Every replica of one shard, and none of its notaries.
    ReplicasRestart,
    /// The same, from copies taken at one moment.
    ReplicasRollback,
    /// Every node, from copies taken at one moment.
    ClusterRollback,
    /// One way only.
    Partition,
    /// Into two sides, which hear nothing of each other.
    Split,
    Isolation,
    Pause,
    ClockJump,
    DiskStall,
    MemoryFull,
    Compaction,
    /// Any command at all, whether or not it suits the shard's state.
    Command,
    PlannedStop,
    ReplayOrders,
    /// The operator's orders arrive, and no report comes back.
    HideFromOperator,
    /// The operator begins a move, or carries on with one, or now and then abandons it.
    Move,
    /// The operator resets a register.
    Reset,
    /// The operator's next command is given from a backup of the ledger.
    OldLedger,
    /// A member starts again while it is still running.
    Clone,
    /// The same for all the members in its rack.
    CloneRack,
    /// The same, while some other member hears nothing. Those two would serve what they last knew.
    CloneBehindACut,
    /// Cells split, merge, swap nodes, or get other voters, weights and racks.
    ChangeCells,
    /// A planned stop, and if that has ended, a change to the other defence.
    ChangeDefence,
    /// Some nodes cannot take a newer manifest.
    Trouble,
    /// One shard stops, and if one has stopped, every node starts again.
    StopCutShort,
    /// The operator revokes a password.
    Revocation,
}

impl Fault {
    pub const ALL: [Fault; 18] = [
        Fault::Restart,
        Fault::RackEvent,
        Fault::RackOutage,
        Fault::ReplicasRestart,
        Fault::ReplicasRollback,
        Fault::ClusterRollback,
        Fault::Partition,
        Fault::Isolation,
        Fault::Pause,
        Fault::ClockJump,
        Fault::DiskStall,
        Fault::MemoryFull,
        Fault::Compaction,
        Fault::Command,
        Fault::PlannedStop,
        Fault::ReplayOrders,
        Fault::HideFromOperator,
        Fault::OldLedger,
    ];
}

impl World {
    pub fn inject_fault(&mut self) {
        let gap = self.dice.span(self.plan.fault_gap);
        self.agenda.add(gap, Event::Fault);
        self.take_snapshot();
        self.stir_ghosts();

        let (fault, id) = (self.dice.pick(&self.plan.faults), self.any_node());
        let longest = if self.plan.defence == Some(pawl_core::Defence::Majority) { 9 } else { 3 };
        let until = self.agenda.now() + self.dice.span(longest * SECOND);
        let count = 1 + self.dice.below(self.plan.nodes);
        let some = self.dice.nodes(count, self.plan.nodes);
        let shard = self.dice.below(self.plan.shards) as ShardId;
        let mut replicas = self.membership(shard).replicas().to_vec();
        self.trace(format_args!(
            "FAULT {fault:?} at {id}, {some:?} or shard {shard}, until {until}"
        ));
        match fault {
            Fault::Restart => self.restart(id, self.plan.downtime),
            Fault::RackEvent => some.iter().for_each(|&id| self.restart(id, self.plan.downtime)),
            Fault::RackOutage => {
                let (one, downtime) = (self.dice.pick(&replicas), until - self.agenda.now());
                replicas.retain(|&other| self.membership(shard).share_a_rack(one, other));
                replicas.iter().for_each(|&id| self.restart_after(id, downtime));
            }
            Fault::ReplicasRestart => {
                replicas.iter().for_each(|&id| self.restart(id, self.plan.downtime))
            }
            Fault::ReplicasRollback => self.roll_back(replicas),
            Fault::ClusterRollback => self.roll_back((0..self.plan.nodes as NodeId).collect()),
            Fault::Partition => {
                some.iter()
                    .for_each(|&from| self.machine(id).deaf_until[usize::from(from)] = until);
            }
            Fault::Split => self.split(&some, until),
            Fault::Isolation => {
                self.split(&[id], until);
                self.operator.blind_until[usize::from(id)] = until;
            }
            Fault::Pause => self.machine(id).paused_until = until,
            Fault::ClockJump => {
                let (jump, now) = (self.dice.span(3600 * SECOND), self.agenda.now());
                let readings =
                    [0, SANE_CLOCK, SANE_CLOCK - jump, SANE_CLOCK + jump, Micros::MAX - SECOND];
                self.machine(id).clock_offset = self.dice.pick(&readings).wrapping_sub(now);
                self.skew_cell_clock(id);
            }
            Fault::DiskStall => self.machine(id).stalled_until = until,
            Fault::MemoryFull => some.iter().for_each(|&id| self.machine(id).full_until = until),
            Fault::Compaction => some.iter().for_each(|&id| self.compact(id)),
            Fault::Command => {
                let goal = self.dice.pick(&[Goal::Init, Goal::Stop, Goal::Resume, Goal::Salvage]);
                self.shards().for_each(|shard| self.command(shard, goal));
            }
            Fault::PlannedStop => self.shards().for_each(|shard| self.command(shard, Goal::Stop)),
            Fault::ReplayOrders => self.replay_orders(),
            Fault::Clone | Fault::CloneRack | Fault::CloneBehindACut => {
                let membership = self.membership(shard).clone();
                let (one, other) =
                    (self.dice.pick(membership.members()), self.dice.pick(&replicas));
                if matches!(fault, Fault::CloneBehindACut) {
                    self.machine(other).deaf_until.fill(until);
                }
                let is_in_rack =
                    |id| matches!(fault, Fault::CloneRack) && membership.share_a_rack(one, id);
                let chosen = membership.members().iter().filter(|&&id| id == one || is_in_rack(id));
                chosen.for_each(|&id| self.clone_node(id));
            }
            Fault::ChangeCells => self.change_cells(),
            Fault::ChangeDefence => self.change_defence(),
            Fault::Trouble => self.make_trouble(&some, until),
            Fault::StopCutShort => self.cut_stop_short(shard),
            Fault::Revocation => self.revocations.revoke(),
            Fault::Move => self.command_move(shard),
            Fault::Reset => self.command_reset(),
            Fault::OldLedger => self.mislay_ledger(shard),
            Fault::HideFromOperator => self.operator.blind_until.fill(until),
        }
    }

    /// Faults at random moments would seldom fall between two rounds of one write or procedure.
    pub fn ambush(&mut self, id: NodeId, weight: f64) {
        if self.misfortune(self.plan.ambush * weight) {
            self.restart(id, MILLISECOND);
        }
    }

    /// Now and then a node is cut off as it sends a record, alone or with a few others. Later the cut may take in
    /// one more, which has then missed what the rest did last.
    pub fn split_at_a_store(&mut self, id: NodeId) {
        let now = self.agenda.now();
        if now >= self.split_until && self.misfortune(self.plan.splits) {
            self.split_until =
                (now + 2 * SECOND + self.dice.span(6 * SECOND)).min(self.plan.calm_at);
            let count = self.dice.pick(&[0, 0, 0, 1, 2]);
            let mut side = self.dice.nodes(count, self.plan.nodes);
            side.push(id);
            self.split(&side, self.split_until);
            side.push(self.any_node());
            let delay = self.dice.span(self.split_until - now);
            self.agenda.add(delay, Event::Split { side, until: self.split_until });
        }
    }

    pub fn split(&mut self, side: &[NodeId], until: Micros) {
        self.trace(format_args!("{side:?} are cut off until {until}"));
        for other in (0..self.plan.nodes as NodeId).filter(|other| !side.contains(other)) {
            for &id in side {
                self.machine(id).deaf_until[usize::from(other)] = until;
                self.machine(other).deaf_until[usize::from(id)] = until;
            }
        }
    }

    pub fn take_snapshot(&mut self) {
        let images = self.machines.iter().map(|machine| machine.node.disk.flushed.clone());
        self.snapshots.push(images.collect());
    }

    pub fn restart(&mut self, id: NodeId, longest_downtime: Micros) {
        let downtime = self.dice.span(longest_downtime);
        self.restart_after(id, downtime);
    }

    fn roll_back(&mut self, nodes: Vec<NodeId>) {
        let moment = self.dice.below(self.snapshots.len());
        for id in nodes {
            let image = self.snapshots[moment][usize::from(id)].clone();
            self.cut_power(id, MILLISECOND, Some(image));
        }
    }

    fn restart_after(&mut self, id: NodeId, downtime: Micros) {
        let next_disk = self.misfortune(self.plan.false_disk).then(|| self.false_disk(id));
        self.cut_power(id, downtime, next_disk);
    }

    /// Entries are sealed, so the host can drop, repeat and reorder them but not make them up.
    pub fn false_disk(&mut self, id: NodeId) -> Image {
        let mut old_copy =
            || self.snapshots[self.dice.below(self.snapshots.len())][usize::from(id)].clone();
        let (mut image, other) = (old_copy(), old_copy());
        match self.dice.below(5) {
            0 => image.clear(),
            1 => image.truncate(self.dice.below(image.len() + 1)),
            2 => {
                image.extend(other);
                image.retain(|_| self.dice.chance(0.7));
            }
            _ => {}
        }
        image
    }

    fn compact(&mut self, id: NodeId) {
        if self.machine(id).is_on {
            self.machine(id).node.compact();
            self.coverage.hit(Mark::Compacted);
            self.follow_up(id, Vec::new());
        }
    }
}
