//! What a seed decides before its run begins. Each run leaves many kinds of fault out altogether:
//! with all of them at once, a shard would seldom get far enough to be caught in a subtle one.

use std::sync::Arc;

use pawl_core::{
    Defence, Membership, Micros, NOTARIES, NodeId, QuorumRule, RackId, Settings, Side,
};

use super::faults::Fault;
use super::{MILLISECOND, SECOND};
use crate::dice::Dice;

const APART: &[RackId] = &[0, 1, 2, 3, 4, 5, 6];
const RACK_LAYOUTS: [&[RackId]; 6] = [
    &[0, 0, 0, 1, 2],
    &[0, 0, 0, 1, 2],
    &[0, 0, 1, 1, 2],
    &[0, 0, 1, 1, 2],
    &[0, 1, 2, 3, 4],
    &[0, 1, 2],
];

#[derive(Debug)]
pub struct Plan {
    pub layout: Layout,
    pub nodes: usize,
    pub shards: usize,
    pub keys: usize,
    /// If there are any, they make half of the requests.
    pub direct_clients: usize,
    /// Values are padded to this, since a replica sends a small one unasked.
    pub value_bytes: usize,
    /// When the faults stop.
    pub calm_at: Micros,
    pub request_gap: Micros,
    /// The chance that a request is the first of many for one register.
    pub bursts: f64,
    /// The chance that a call brings new advice.
    pub advice: f64,
    pub versioned: f64,
    /// By how much versions rise in the whole run.
    pub versions: u64,
    /// Most writes have a condition, or change a hash.
    pub has_changes: bool,
    /// The chance that a blind or versioned write is a delete.
    pub deletes: f64,
    /// In place of the real one. Half of the resets are then erasures.
    pub collection_period: Option<Micros>,
    /// The chance that a write is held up at any one step.
    pub holds: Option<f64>,
    /// The chance that the network splits just as a node sends a record to be stored.
    pub splits: f64,
    /// The chance that a query or a store is lost, in a run with rival versions.
    pub rival_loss: Option<f64>,
    pub faults: Vec<Fault>,
    pub fault_gap: Micros,
    pub downtime: Micros,
    /// The host restarts nodes as often as it likes, but only within the dynamic bound.
    pub spares_witnesses: bool,
    /// No node that is a notary ever restarts.
    pub spares_notaries: bool,
    pub flush_time: Micros,
    /// The chance that a start is from anything but the node's own latest disk.
    pub false_disk: f64,
    /// The chance that a node restarts just as it has stored, confirmed or obeyed.
    pub ambush: f64,
    pub loss: f64,
    pub duplication: f64,
    pub lateness: f64,
    pub stale_reports: f64,
    /// Nodes pass manifests on to each other. Safety must not need that.
    pub gossips: bool,
    /// The chance that a node is kept from each new manifest for a while.
    pub lag: f64,
    /// The chance that the host leaves something for a move's copy to do: it drops a settle or a
    /// newcomer's store, or holds up a copier's flush.
    pub sabotage: f64,
    /// The chance that a start is with an old manifest.
    pub old_manifest: f64,
    /// The chance that the operator gives up on a command at any one step.
    pub operator_crash: f64,
    /// Nodes may be unable to take a manifest, and a generation may begin while epochs are open.
    pub has_troubles: bool,
    /// At first. Under `None` the nodes have no cells, and so make no checks.
    pub defence: Option<Defence>,
    pub has_clones: bool,
    pub most_cells: usize,
    /// The chance that a round's requests are held up until a receiver has been replaced.
    pub overtaking: f64,
    /// The chance that something for a node goes to one of its ghosts, if it has any.
    pub haunting: f64,
    /// The chance that a ghost goes on talking to its peers.
    pub waking_ghosts: f64,
}

/// The shape of one side of a shard.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    rule: QuorumRule,
    /// The rack of each replica.
    racks: &'static [RackId],
    notaries: usize,
}

impl Layout {
    pub fn draw(dice: &mut Dice) -> Layout {
        let sizes = [(5, 4), (5, 4), (5, 4), (5, 3), (5, 3), (3, 2), (3, 2), (4, 3), (7, 5)];
        let (replicas, write) = dice.pick(&sizes);
        let (rule, racks, notaries) = match dice.below(5) {
            0 | 1 => (QuorumRule::Counted { write }, &APART[..replicas], 0),
            2 => (QuorumRule::Counted { write }, &APART[..replicas], NOTARIES),
            _ => (QuorumRule::ByRack, dice.pick(&RACK_LAYOUTS), NOTARIES),
        };
        Layout { rule, racks, notaries }
    }

    /// A side on some of the first `nodes`, to which `from` could move. `None` if they are too few.
    pub fn place(self, nodes: usize, from: Option<&Side>, dice: &mut Dice) -> Option<Side> {
        let mut free = dice.nodes(nodes, nodes);
        let mut take = |count, other_kind: &[NodeId]| {
            let taken = free.extract_if(.., |node| !other_kind.contains(node)).take(count);
            Some(taken.collect::<Vec<_>>()).filter(|taken| taken.len() == count)
        };
        let notaries = take(self.notaries, from.map_or(&[], Side::replicas))?;
        let replicas = take(self.racks.len(), from.map_or(&[], Side::notaries))?;
        let seat = |node: NodeId| replicas.iter().position(|&replica| replica == node);
        let rack_of = |node| seat(node).map_or(RackId::MAX, |seat| self.racks[seat]);
        Some(Side::new(&replicas, &notaries, self.rule, rack_of).expect("these layouts are sound"))
    }
}

impl Plan {
    pub fn draw(has_changes: bool, dice: &mut Dice) -> Plan {
        let layout = Layout::draw(dice);
        let [majority, clone_safe, trusting] =
            [Defence::Majority, Defence::CloneSafe, Defence::TrustSingleCopies].map(Some);
        let defence = dice.pick(&[majority, majority, majority, clone_safe, trusting, None]);
        let has_clones = defence == majority || defence == clone_safe;
        // Every restart then waits for an admission.
        let calm_at = dice.pick(match defence {
            Some(Defence::Majority) => &[4, 12, 24, 24],
            _ if has_clones => &[2, 4, 12, 12],
            _ => &[1, 2, 4, 12],
        }) * SECOND;
        let mut faults = vec![Fault::Restart];
        let has_moves = dice.chance(0.4);
        // A move takes many steps, and makes none of them while its shard is halted.
        let share = if has_moves { dice.pick(&[0.1, 0.5]) } else { 0.5 };
        faults.extend(Fault::ALL.into_iter().filter(|_| dice.chance(share)));
        faults.extend(vec![Fault::Move; if has_moves { 1 + faults.len() / 2 } else { 0 }]);
        let has_resets = dice.chance(0.3);
        faults.extend(vec![Fault::Reset; if has_resets { 1 + faults.len() / 4 } else { 0 }]);
        let changes = if defence.is_some() { dice.pick(&[0, 0, 1, 3]) } else { 0 };
        faults.extend(vec![Fault::ChangeCells; changes]);
        faults.extend((has_clones && dice.chance(0.2)).then_some(Fault::ChangeDefence));
        let most_cells = dice.pick(&[1, 2, 2, 3]);
        let clones = [Fault::Clone, Fault::CloneRack, Fault::CloneBehindACut];
        let weight = if has_clones { dice.pick(&[0, 1, 1, 3]) * (1 + faults.len() / 4) } else { 0 };
        faults.extend((0..weight).map(|_| dice.pick(&clones)));
        let spare_nodes = dice.pick(if has_moves { &[1, 3, 5, 8] } else { &[0, 0, 1, 2] });
        Plan {
            layout,
            nodes: layout.racks.len() + layout.notaries + spare_nodes.max(2 * most_cells - 2),
            gossips: dice.chance(0.7),
            lag: dice.pick(&[0.0, 0.15, 0.4]),
            sabotage: dice.pick(&[0.0, 0.9]),
            old_manifest: dice.pick(&[0.0, 0.3, 0.9]),
            shards: dice.pick(&[1, 1, 1, 2, 3]),
            keys: dice.pick(&[1, 2, 3, 6, 12]),
            direct_clients: dice.pick(&[0, 1, 3]),
            value_bytes: dice.pick(&[8, 400]),
            calm_at,
            request_gap: calm_at / dice.pick(&[4, 8, 16]),
            versioned: dice.pick(if has_changes { &[0.0, 0.0, 0.1] } else { &[0.0, 0.1, 0.9] }),
            has_changes,
            deletes: 0.15,
            collection_period: None,
            holds: None,
            splits: 0.0,
            rival_loss: None,
            versions: 8,
            has_troubles: false,
            faults,
            fault_gap: calm_at / dice.pick(if has_moves { &[2, 8, 16] } else { &[1, 2, 8] }),
            downtime: dice.pick(&[1, 20, 1000]) * MILLISECOND,
            spares_witnesses: dice.chance(0.5),
            spares_notaries: dice.chance(0.3),
            flush_time: dice.pick(&[1, 4, 60]) * MILLISECOND,
            false_disk: dice.pick(&[0.0, 0.3, 0.9]),
            ambush: dice.pick(&[0.0, 0.003, 0.02, 0.1]),
            loss: dice.pick(&[0.0, 0.0, 0.02, 0.2]),
            duplication: dice.pick(&[0.0, 0.02, 0.1]),
            lateness: dice.pick(&[0.0, 0.02, 0.1, 0.3]),
            stale_reports: dice.pick(&[0.0, 0.05, 0.3]),
            operator_crash: dice.pick(&[0.0, 0.0, 0.1]),
            bursts: dice.pick(&[0.0, 0.0, 0.1]),
            advice: dice.pick(&[0.0, 0.0, 0.2]),
            defence,
            has_clones,
            most_cells,
            overtaking: if has_clones { dice.pick(&[0.0, 0.0, 0.05, 0.3]) } else { 0.0 },
            haunting: dice.pick(&[0.02, 0.2, 0.5]),
            waking_ghosts: dice.pick(&[0.0, 0.1, 0.5]),
        }
    }

    pub fn add_collection(&mut self, dice: &mut Dice) {
        self.collection_period = Some(dice.pick(&[1, 20, 200]) * MILLISECOND);
        self.deletes = dice.pick(&[0.3, 0.6]);
        // A register that has a version keeps its tombstone.
        self.versioned *= dice.pick(&[0.0, 0.2, 1.0]);
        self.calm_at = self.calm_at.max(4 * SECOND);
    }

    /// A few registers are written often, by nodes whose clocks disagree, so that a held write has others to replace.
    pub fn add_holds(&mut self, dice: &mut Dice) {
        self.holds = Some(dice.pick(&[0.02, 0.05, 0.15]));
        (self.keys, self.direct_clients, self.versioned) = (self.keys.min(2), 3, 0.0);
        self.calm_at = self.calm_at.max(12 * SECOND);
        (self.request_gap, self.fault_gap) = (SECOND, self.fault_gap.max(2 * SECOND));
        if dice.chance(0.5) {
            (self.faults, self.ambush, self.loss) = (vec![Fault::ClockJump], 0.0, 0.0);
            (self.calm_at, self.lateness) = (24 * SECOND, 0.0);
        }
        self.faults.extend(vec![Fault::ClockJump; self.faults.len()]);
    }

    /// One register has several versions under way at once, many of them deletes, so that its readers are outbid.
    pub fn add_rivals(&mut self, dice: &mut Dice) {
        (self.keys, self.shards, self.deletes) = (1, 1, 0.7);
        self.rival_loss = Some(dice.pick(&[0.1, 0.3, 0.5]));
        (self.calm_at, self.request_gap) = (4 * SECOND, dice.pick(&[100, 400]) * MILLISECOND);
        (self.versioned, self.versions) = (dice.pick(&[0.1, 1.0, 1.0]), dice.pick(&[4, 8, 20]));
        (self.lateness, self.loss) = (dice.pick(&[0.02, 0.1, 0.3]), 0.0);
        (self.bursts, self.fault_gap) = (0.0, self.fault_gap.max(2 * SECOND));
        if dice.chance(0.7) {
            (self.faults, self.ambush) = (vec![Fault::ClockJump], 0.0);
        }
    }

    /// Records are left on the smaller side of a partition, while the other goes on writing and forgetting.
    pub fn add_splits(&mut self, dice: &mut Dice) {
        self.splits = dice.pick(&[0.1, 0.3]);
        (self.keys, self.shards, self.versioned) = (dice.pick(&[1, 2, 3]), 1, 0.0);
        (self.calm_at, self.request_gap) = (24 * SECOND, dice.pick(&[1, 3]) * SECOND);
        self.fault_gap = self.fault_gap.max(4 * SECOND);
        if dice.chance(0.7) {
            (self.faults, self.ambush, self.loss) = (vec![Fault::ClockJump], 0.0, 0.0);
        }
        self.faults.extend(vec![Fault::Split; self.faults.len()]);
    }

    pub fn add_troubles(&mut self) {
        if self.defence.is_some() {
            (self.has_troubles, self.shards) = (true, self.shards.max(2));
            self.calm_at = self.calm_at.max(12 * SECOND);
            self.fault_gap = self.calm_at / 4;
            let more =
                [Fault::Trouble, Fault::Revocation, Fault::StopCutShort, Fault::StopCutShort];
            self.faults.extend(more.repeat(1 + self.faults.len() / 3));
        }
    }

    /// Pages are tiny, so that a few keys fill several.
    pub fn settings(&self, dice: &mut Dice) -> Arc<Settings> {
        let memberships = (0..self.shards).map(|_| self.membership(dice));
        let settings = Settings {
            memberships: memberships.collect(),
            buckets: dice.pick(&[1, 2, 4]),
            page_keys: dice.pick(&[1, 2, 512]),
            page_bytes: dice.pick(&[64, 512, 1 << 18]),
            ..Settings::new(Vec::new(), [dice.below(256) as u8; 32])
        };
        let collection_period = self.collection_period.unwrap_or(settings.collection_period);
        Arc::new(Settings { collection_period, ..settings })
    }

    fn membership(&self, dice: &mut Dice) -> Membership {
        let side = self.layout.place(self.nodes, None, dice).expect("there are nodes enough");
        Membership::of(0, side, None).expect("it has one side")
    }
}
