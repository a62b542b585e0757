//! A host that starts a node again and leaves its earlier life running, as a *ghost*.
//!
//! A ghost takes its machine's place for the length of one event, so the rest of the world need not know
//! of it. Only a world with a defence against clones has any.

use std::collections::BTreeMap;

use pawl_core::{Defence, Key, Membership, Message, NodeId, Report, ShardId};

use super::World;
use super::events::{Event, Stimulus, Timer};
use super::machine::{Machine, POLL_INTERVAL};
use crate::Mark;
use crate::node::View;

const MOST_GHOSTS_OF_A_NODE: usize = 2;

pub struct Ghost {
    pub machine: Machine,
    /// It gets reports and pages, and so soon learns that it has been outlived. The others only answer.
    is_awake: bool,
}

impl World {
    /// The new life starts from a copy of the old one's folder, or from whatever else the host likes.
    pub fn clone_node(&mut self, id: NodeId) {
        if !self.machine(id).is_on {
            return;
        }
        self.trace(format_args!("node {id} is cloned"));
        self.coverage.hit(Mark::Cloned);
        self.machine(id).has_been_cloned = true;
        let mut ghost = self.machine(id).clone();
        ghost.paused_until = 0;
        let cuts = self.dice.below(self.plan.nodes + 1);
        ghost.node.cell_state.unheard_by = self.dice.nodes(cuts, self.plan.nodes);
        if self.dice.chance(0.5) {
            self.hang_up(id);
        }
        let is_awake = self.dice.chance(self.plan.waking_ghosts);
        let ghosts = &mut self.ghosts[usize::from(id)];
        ghosts.truncate(MOST_GHOSTS_OF_A_NODE - 1);
        ghosts.insert(0, Ghost { machine: ghost, is_awake });

        // Whichever life is the last, the node's disk may lack what another has stored.
        self.oracle.abandon_requests(id);
        let next_disk = self.misfortune(self.plan.false_disk).then(|| self.false_disk(id));
        (self.machine(id).is_on, self.machine(id).next_disk) = (false, next_disk);
        self.start(id);
    }

    pub fn end_ghosts(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for id in nodes {
            if !std::mem::take(&mut self.ghosts[usize::from(id)]).is_empty() {
                self.oracle.abandon_requests(id);
            }
        }
    }

    /// A life that has stood still, in the middle of its admission or its recovery, may carry on.
    pub fn stir_ghosts(&mut self) {
        for ghost in self.ghosts.iter_mut().flatten() {
            ghost.is_awake = self.dice.chance(self.plan.waking_ghosts);
        }
    }

    /// The host chooses which life of a node gets what is sent to it.
    pub fn route(&mut self, id: NodeId, stimulus: Stimulus) {
        let ghosts = &self.ghosts[usize::from(id)];
        let with_life = |life| ghosts.iter().position(|ghost| ghost.machine.life == life);
        let chosen = match &stimulus {
            _ if ghosts.is_empty() => None,
            &Stimulus::Timer(life, Timer::Poll)
                if with_life(life).is_some_and(|it| !ghosts[it].is_awake) =>
            {
                return self.agenda.add(POLL_INTERVAL, Event::At(id, stimulus));
            }
            &Stimulus::Timer(life, _) | &Stimulus::Call(life, ..) | &Stimulus::Echo(life, ..) => {
                with_life(life)
            }
            // Only the life that asked will heed it.
            Stimulus::Message(
                _,
                _,
                message @ (Message::Reply { .. } | Message::Vote(_) | Message::Page { .. }),
            ) => {
                let is_reply = !matches!(message, Message::Page { .. });
                let hearers = (0..ghosts.len()).filter(|&it| is_reply || ghosts[it].is_awake);
                for index in Vec::from_iter(hearers.rev()) {
                    self.as_ghost(id, Some(index), |world| world.stimulate(id, stimulus.clone()));
                }
                None
            }
            _ => self.any_ghost(id),
        };
        self.as_ghost(id, chosen, |world| world.stimulate(id, stimulus));
    }

    /// `None` stands for the life on the node's own machine.
    pub fn any_ghost(&mut self, id: NodeId) -> Option<usize> {
        let count = self.ghosts[usize::from(id)].len();
        (count > 0 && self.dice.chance(self.plan.haunting)).then(|| self.dice.below(count))
    }

    pub fn as_ghost<T>(
        &mut self,
        id: NodeId,
        ghost: Option<usize>,
        act: impl FnOnce(&mut World) -> T,
    ) -> T {
        let Some(index) = ghost else { return act(self) };
        let swap = |world: &mut World| {
            let ghost = &mut world.ghosts[usize::from(id)][index].machine;
            std::mem::swap(&mut world.machines[usize::from(id)], ghost);
        };
        self.trace(format_args!("as ghost {index} of node {id}:"));
        swap(self);
        let result = act(self);
        swap(self);
        self.ghosts[usize::from(id)].retain(|ghost| ghost.machine.is_on);
        result
    }

    /// A report to the operator waits for a check, which only an admitted process with no successor passes.
    pub fn pass_off_ghosts(
        &mut self,
        shard: ShardId,
        is_checked: bool,
        reports: &mut Vec<(NodeId, Report)>,
    ) {
        reports.retain_mut(|(id, report)| {
            let (index, ghost) = (usize::from(*id), self.any_ghost(*id));
            let ghost = ghost.map(|it| &self.ghosts[index][it].machine.node);
            let node = ghost.filter(|it| it.report(shard).is_some());
            let node = node.unwrap_or(&self.machines[index].node);
            *report = node.report(shard).expect("it is a member");
            !is_checked || self.admissions.would_pass(*id, &node.cell_state)
        });
    }

    /// Of every process that serves under this membership or an earlier one, and may still pass a check.
    /// They are grouped by generation, since a coordinator that checks counts only the processes of its own.
    pub fn views_under(
        &mut self,
        membership: &Membership,
        shard: ShardId,
        key: &Key,
    ) -> Vec<Vec<(NodeId, View)>> {
        let mut views = Vec::new();
        for &id in membership.side().members() {
            let ghosts = self.ghosts[usize::from(id)].iter_mut().map(|ghost| &mut ghost.machine);
            for Machine { node, .. } in
                ghosts.chain([&mut self.machines[usize::from(id)]]).filter(|it| it.is_on)
            {
                if self.admissions.would_pass(id, &node.cell_state) {
                    let checked = node
                        .cell_state
                        .known()
                        .filter(|it| it.cells.defence != Defence::TrustSingleCopies);
                    let generation = checked.map(|it| it.own.generation());
                    views.extend(node.view(shard, key).map(|view| (generation, id, view)));
                }
            }
        }
        views.retain(|(.., view)| view.membership <= membership.number());
        let are_checked = views.iter().all(|it| it.0.is_some());
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (generation, id, view) in views {
            groups.entry(generation.filter(|_| are_checked)).or_default().push((id, view));
        }
        groups.into_values().collect()
    }
}
