//! Keeps a node that answers late, as a starved one does, from setting the pace of a command.
//!
//! A command takes dozens of polls, and its shards may be down meanwhile. To go on without an answer is safe, since
//! it might as well have been lost.

use std::time::Duration;

use pawl_core::{BRIEF_WAIT, INTERVAL, NodeId};

use super::{Fleet, Line, QUIET};
use crate::survey::Survey;

/// How long after the others a node is waited for, if its last answer was late too.
const SECOND_CHANCE: Duration = Duration::from_micros(INTERVAL);

impl Line {
    pub(super) fn was_late(&self) -> bool {
        self.took > Duration::from_micros(BRIEF_WAIT)
    }
}

impl Fleet {
    /// Waits until none has answered for [`QUIET`], but not for those that are late again if the rest will do.
    pub(super) fn await_answers(&mut self, mut awaited: Vec<NodeId>) {
        let mut quiet = Duration::ZERO;
        while !awaited.is_empty() && quiet < QUIET {
            if let Some(answered) = self.take_answer(SECOND_CHANCE) {
                if awaited.extract_if(.., |node| *node == answered).count() > 0 {
                    self.survey.stragglers.remove(&answered);
                }
                quiet = Duration::ZERO;
                continue;
            }
            quiet += SECOND_CHANCE;
            let line = |node| &self.lines[usize::from(node)];
            if self.survey.can_do_without(|node| line(node).is_busy) {
                self.survey.stragglers.extend(awaited.extract_if(.., |it| line(*it).was_late()));
            }
        }
    }
}

impl Survey {
    /// Whether this node answers late, and the command can do without all that do.
    pub fn is_passed_over(&self, node: NodeId) -> bool {
        self.stragglers.contains(&node) && self.can_do_without(|it| self.stragglers.contains(&it))
    }

    fn can_do_without(&self, is_late: impl Fn(NodeId) -> bool) -> bool {
        let counts = |node| !is_late(node) && self.status(node).is_ok();
        self.shards_without_write_quorum(counts).is_empty()
            && self.cells().is_none_or(|it| it.ids().all(|cell| it.is_admission(cell, counts)))
    }
}
