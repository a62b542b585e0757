//! Answers that wait until the voters have said that their maker had not been replaced.
//!
//! A recovery or the operator takes an answer to be the last word of its node, which an early check does not show.
//! So a page or a report needs a check that began after it was made.

use std::collections::VecDeque;

use super::tally::Ordinal;
use crate::{Coordinator, Message, Micros, OwnProcess};

/// With no voters in reach, answers would pile up without end.
const MAX_WAITING: usize = 65_536;

/// In the order in which they were made, each with when that was.
#[derive(Clone, Hash)]
pub struct LateChecks<T>(VecDeque<(Ordinal, Micros, T)>);

#[derive(Debug, PartialEq, Eq)]
pub struct Checked<T> {
    pub answer: T,
    /// If not, the wait has been given up, and the answer must not leave as it is.
    pub has_passed: bool,
}

impl<T> Default for LateChecks<T> {
    fn default() -> Self {
        LateChecks(VecDeque::new())
    }
}

impl<T> LateChecks<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// For an answer that has just been made.
    pub fn hold(&mut self, answer: T, coordinator: &mut Coordinator, now: Micros) {
        if self.0.len() < MAX_WAITING {
            self.0.push_back((coordinator.want_own_check(now), now, answer));
        }
    }

    /// The oldest, if its wait is over. [`Coordinator::wake_at`] comes often enough to end a wait that is in vain.
    pub fn release(
        &mut self,
        coordinator: &mut Coordinator,
        own: &mut dyn OwnProcess,
        now: Micros,
    ) -> Option<Checked<T>> {
        let &(made, at, _) = self.0.front()?;
        let has_passed = coordinator.own_verdict(made, at, own, now)?;
        self.0.pop_front().map(|(.., answer)| Checked { answer, has_passed })
    }

    /// For when the voters are known to be out of reach.
    pub fn give_up(&mut self) -> Option<Checked<T>> {
        self.0.pop_front().map(|(.., answer)| Checked { answer, has_passed: false })
    }
}

impl Message {
    pub fn needs_a_late_check(&self) -> bool {
        matches!(self, Message::Page { page: Some(_), .. })
    }

    /// What to send once its wait is over.
    pub fn after_late_check(mut self, has_passed: bool) -> Message {
        if let Message::Page { page, .. } = &mut self {
            page.take_if(|_| !has_passed);
        }
        self
    }
}
