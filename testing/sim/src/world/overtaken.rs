//! The host lets a round's check through, and holds its requests up until one receiver has been replaced. That
//! receiver's requests then go to its earlier process, whose reply may count.

use std::collections::BTreeMap;

use pawl_core::{Message, Micros, NodeId, ProcessId, Request, RoundId};

use super::events::{Event, Stimulus};
use super::network::LONGEST_DELAY;
use super::{MILLISECOND, World};
use crate::Mark;
use crate::node::Sent;

pub type OvertakenRounds = BTreeMap<RoundId, Overtaken>;

#[derive(Clone, Copy)]
pub struct Overtaken {
    until: Micros,
    receiver: NodeId,
    process: ProcessId,
}

impl World {
    /// May choose one of the rounds that have these messages.
    pub fn overtake_a_round(&mut self, from: NodeId, out: &Sent) {
        let now = self.agenda.now();
        self.overtaken.retain(|_, it| now < it.until);
        if !self.overtaken.is_empty() || !self.misfortune(self.plan.overtaking) {
            return;
        }
        let rounds = out.iter().filter_map(|(to, message)| match message {
            Message::Request { request: Request::Store { .. }, .. } => None,
            &Message::Request { round, .. } => Some((*to, round)),
            _ => None,
        });
        let rounds = Vec::from_iter(rounds);
        let Some(&(receiver, round)) = rounds.get(self.dice.below(rounds.len().max(1))) else {
            return;
        };
        let time = LONGEST_DELAY / 4 + self.dice.below(LONGEST_DELAY as usize / 2) as Micros;
        self.trace(format_args!(
            "FAULT round {round:x} of {from} is held up until {receiver} is replaced"
        ));
        let process = self.machine(receiver).node.cell_state.process;
        self.overtaken.insert(round, Overtaken { until: now + time, receiver, process });
        // By then the voters have answered the check.
        self.agenda.add(3 * MILLISECOND, Event::Replace { node: receiver, unknown_to: from });
        for _ in 0..3 {
            self.agenda.add(self.dice.below(time as usize) as Micros, Event::ExtraRequest);
        }
    }

    /// Gives the stimulus back unless it is a request of such a round.
    pub fn hold_if_overtaken(&mut self, to: NodeId, stimulus: Stimulus) -> Option<Stimulus> {
        let Stimulus::Message(.., Message::Request { round, .. }) = &stimulus else {
            return Some(stimulus);
        };
        let Some(&Overtaken { until, receiver, process }) = self.overtaken.get(round) else {
            return Some(stimulus);
        };
        let delay = until.saturating_sub(self.agenda.now());
        if to == receiver {
            self.agenda.add(delay, Event::AtProcess(to, process, stimulus));
        } else {
            let later = self.dice.span(MILLISECOND);
            self.agenda.add(delay + later, Event::At(to, stimulus));
        }
        None
    }

    /// The voters hear at once that the earlier process has gone, and the coordinator hears nothing from either.
    pub fn replace_quietly(&mut self, id: NodeId, unknown_to: NodeId) {
        if !self.machine(id).is_on {
            return;
        }
        self.hang_up(id);
        self.clone_node(id);
        self.ghosts[usize::from(id)][0].machine.node.cell_state.unheard_by =
            (0..self.plan.nodes as NodeId).collect();
        if self.dice.chance(0.7) {
            self.machine(id).node.cell_state.unheard_by = vec![unknown_to];
        }
    }

    pub fn route_to_process(&mut self, id: NodeId, process: ProcessId, stimulus: Stimulus) {
        let mut ghosts = self.ghosts[usize::from(id)].iter();
        let ghost = ghosts.position(|it| it.machine.node.cell_state.process == process);
        self.as_ghost(id, ghost, |world| world.stimulate(id, stimulus));
    }

    /// For a message that has reached a coordinator.
    pub fn note_reply(&mut self, id: NodeId, (from, process): (NodeId, ProcessId), it: &Message) {
        let known = self.machines[usize::from(id)].node.cell_state.known();
        if let Message::Reply { reply: Ok(_), .. } = it
            && let Some(latest) = known.and_then(|known| known.vector().of(from))
            && known.is_some_and(|known| known.may_answer(from, process))
            && self.admissions.has_replaced(from, latest)
        {
            self.coverage.hit(Mark::ReplacedProcessAnswered);
        }
    }
}
