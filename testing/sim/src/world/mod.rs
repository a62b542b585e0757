//! One seeded run: a cluster, its clients, its operator, and a host that is out to break it.

mod admissions;
mod backups;
mod buried_versions;
mod calm;
mod clients;
mod clones;
mod direct;
mod events;
mod faults;
mod generations;
mod held_orders;
mod held_writes;
mod machine;
mod moves;
mod network;
mod notes;
mod offers;
mod operator;
mod oracle;
mod overtaken;
mod plan;
mod polled;
mod revocations;
mod rivals;
mod tombstones;
mod watches;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use pawl_core::{
    Membership, Micros, NodeId, Report, Settings, ShardId, ShardState, Ticket, serving_peers,
};
use pawl_operator_core::NoteTaker;

use self::admissions::Admissions;
use self::buried_versions::Lifts;
use self::clones::Ghost;
use self::direct::{Caller, Client, ClientEvent};
use self::events::Event;
use self::machine::Machine;
use self::operator::Operator;
use self::oracle::Oracle;
use self::overtaken::OvertakenRounds;
use self::plan::Plan;
use self::revocations::Revocations;
use self::watches::Watching;
use crate::agenda::Agenda;
use crate::dice::Dice;
use crate::{Coverage, Image};

const MILLISECOND: Micros = 1_000;
const SECOND: Micros = 1_000_000;

/// Runs one seed to its end, and returns the hard states that it reached.
///
/// # Panics
/// If the protocol breaks a promise.
pub fn simulate(seed: u64, is_traced: bool) -> Coverage {
    let mut world = World::new(seed, is_traced);
    world.trace(format_args!("{:#?} on {:?}", world.plan, world.settings.memberships));
    world.run_until(world.plan.calm_at);
    world.demand_progress();
    world.demand_watches();
    world.finish_moves();
    world.release_held_orders();
    let undecided = world.oracle.check_histories();
    world.coverage.add(crate::Mark::Undecided, undecided as u64);
    world.count_direct_marks();
    world.coverage
}

struct World {
    plan: Plan,
    /// The operator's latest.
    settings: Arc<Settings>,
    /// All that the operator has signed, oldest first.
    manifests: Vec<Arc<Settings>>,
    admissions: Admissions,
    overtaken: OvertakenRounds,
    dice: Dice,
    agenda: Agenda<Event>,
    machines: Vec<Machine>,
    /// By node, the newest first.
    ghosts: Vec<Vec<Ghost>>,
    /// Counts the starts of all nodes, which gives each life a number of its own.
    starts: u32,
    clients: Vec<Client>,
    /// Those who have asked a coordinator to run an operation.
    callers: Vec<Caller>,
    /// Where and when each open listing began.
    listings: BTreeMap<Ticket, (Option<NodeId>, Micros)>,
    /// Copies of every disk, each set taken at one moment.
    snapshots: Vec<Vec<Image>>,
    /// For each shard, every report that might yet be passed off as current.
    old_reports: Vec<Vec<(NodeId, Report)>>,
    operator: Operator,
    revocations: Revocations,
    keeper: NoteTaker,
    oracle: Oracle,
    lifts: Lifts,
    watching: Watching,
    coverage: Coverage,
    calls_held_until: Micros,
    split_until: Micros,
    /// The nodes that have begun to finish another's write, and until when their reads are lost.
    finishers: BTreeMap<NodeId, Micros>,
    /// The writes that were open while some node had so many operations that writes may have had to queue.
    met_a_queue: BTreeSet<Ticket>,
    /// A coordinator is taking a reply to a query. That completes no record, so it can only pass a settle on.
    is_hearing_a_query: bool,
    is_calm: bool,
    is_traced: bool,
}

impl World {
    fn new(seed: u64, is_traced: bool) -> World {
        let mut dice = Dice::new(seed);
        // Every other thousand seeds have changes.
        let mut plan = Plan::draw(seed / 1000 % 2 == 1, &mut dice);
        // Two in every eight thousand forget their tombstones almost at once.
        if seed / 2000 % 4 == 2 {
            plan.add_collection(&mut dice);
        }
        // Two in every eighteen thousand hold writes up.
        if seed / 2000 % 9 == 3 {
            plan.add_holds(&mut dice);
        }
        // Two in every fourteen thousand have partitions if they are even, and rival versions if they are odd.
        // Either may mix with the families above.
        if seed / 2000 % 7 == 4 {
            if dice.chance(0.2) {
                plan.add_holds(&mut dice);
            }
            if dice.chance(0.6) {
                plan.add_collection(&mut dice);
            }
            if seed.is_multiple_of(2) {
                plan.add_splits(&mut dice);
            } else {
                plan.add_rivals(&mut dice);
            }
        }
        // Two in every twenty-six thousand have trouble with manifests, generations and revocations.
        if seed / 2000 % 13 == 8 {
            plan.add_troubles();
        }
        let settings = plan.settings(&mut dice);
        let mut world = World {
            machines: (0..plan.nodes as NodeId)
                .map(|id| Machine::new(&settings, id, &plan))
                .collect(),
            ghosts: (0..plan.nodes).map(|_| Vec::new()).collect(),
            admissions: Admissions::new(&plan, &mut dice),
            overtaken: OvertakenRounds::new(),
            starts: 0,
            clients: (0..plan.direct_clients)
                .map(|_| Client::new(&settings, plan.nodes, dice.entropy() as u64))
                .collect(),
            callers: Vec::new(),
            listings: BTreeMap::new(),
            snapshots: vec![vec![Image::new(); plan.nodes]],
            old_reports: vec![Vec::new(); plan.shards],
            operator: Operator::new(&plan),
            revocations: Revocations::default(),
            keeper: NoteTaker::default(),
            oracle: Oracle::new(&settings, &plan),
            lifts: Lifts::default(),
            watching: Watching::default(),
            agenda: Agenda::default(),
            coverage: Coverage::default(),
            calls_held_until: 0,
            split_until: 0,
            finishers: BTreeMap::new(),
            met_a_queue: BTreeSet::new(),
            is_hearing_a_query: false,
            is_calm: false,
            is_traced,
            plan,
            manifests: vec![Arc::clone(&settings)],
            settings,
            dice,
        };
        (0..world.plan.nodes as NodeId).for_each(|id| world.agenda.add(0, Event::Start(id)));
        world.agenda.add(0, Event::OperatorStep);
        for client in 0..world.clients.len() {
            world.agenda.add(0, Event::AtClient(ClientEvent::Look(client)));
        }
        world.agenda.add(50 * MILLISECOND, Event::Request);
        let first_fault = world.dice.span(world.plan.calm_at);
        world.agenda.add(first_fault, Event::Fault);
        // Of every ten thousand seeds, the third and fourth thousand have watchers.
        if seed / 2000 % 5 == 1 {
            world.begin_watching();
        }
        world
    }

    fn run_until(&mut self, limit: Micros) {
        while let Some(event) = self.agenda.next_until(limit) {
            match event {
                Event::At(id, stimulus) => self.route(id, stimulus),
                Event::AtProcess(id, process, it) => self.route_to_process(id, process, it),
                Event::AtClient(event) => self.on_client_event(event),
                Event::Watch(event) => self.on_watch_event(event),
                Event::Start(id) => self.start(id),
                Event::OperatorStep => self.step_operator(),
                Event::Request | Event::ExtraRequest | Event::Fault | Event::Replace { .. }
                    if self.is_calm => {}
                Event::Replace { node, unknown_to } => self.replace_quietly(node, unknown_to),
                Event::Request => self.make_requests(),
                Event::ExtraRequest => self.make_request(),
                Event::Fault => self.inject_fault(),
                Event::Split { side, until } => self.split(&side, until),
            }
        }
    }

    /// Never, once the faults have stopped.
    fn misfortune(&mut self, probability: f64) -> bool {
        !self.is_calm && self.dice.chance(probability)
    }

    fn any_node(&mut self) -> NodeId {
        self.dice.below(self.plan.nodes) as NodeId
    }

    fn shards(&self) -> std::ops::Range<ShardId> {
        0..self.plan.shards as ShardId
    }

    fn machine(&mut self, id: NodeId) -> &mut Machine {
        &mut self.machines[usize::from(id)]
    }

    /// What the running members of a shard would say of themselves at this moment.
    fn true_reports(&self, shard: ShardId) -> Vec<(NodeId, Report)> {
        self.reports_of(self.membership(shard), shard)
    }

    fn reports_of(&self, membership: &Membership, shard: ShardId) -> Vec<(NodeId, Report)> {
        let report = |&id: &NodeId| {
            let machine = &self.machines[usize::from(id)];
            Some((id, machine.node.report(shard).filter(|_| machine.is_on)?))
        };
        let mut reports = Vec::with_capacity(membership.members().len());
        reports.extend(membership.members().iter().filter_map(report));
        reports
    }

    fn true_state(&self, shard: ShardId) -> ShardState {
        ShardState::of(self.membership(shard), &self.true_reports(shard))
    }

    /// The members that serve in the shard's latest epoch.
    fn serving(&self, shard: ShardId) -> Vec<NodeId> {
        serving_peers(&self.true_reports(shard)).1
    }

    /// Whether the replicas that serve, apart from `except`, are a read quorum without notaries.
    fn do_replicas_suffice(&self, shard: ShardId, except: Option<NodeId>) -> bool {
        let (membership, serving) = (self.membership(shard), self.serving(shard));
        membership.is_read_quorum(|id| {
            serving.contains(&id) && membership.is_replica(id) && Some(id) != except
        })
    }

    fn membership(&self, shard: ShardId) -> &Membership {
        self.settings.membership(shard)
    }

    fn trace(&self, what: fmt::Arguments) {
        if self.is_traced {
            println!("{:>10.6} {what}", self.agenda.now() as f64 / SECOND as f64);
        }
    }
}
