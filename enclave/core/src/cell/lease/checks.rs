//! Answers that wait until the voters have said that their maker had not been replaced.
//!
//! A *check* is a round of probes. It passes when a majority has voted on those probes, or on later ones. An
//! answer needs a check that began after it was made, so it rests on no clock.

use std::collections::VecDeque;

use super::Gate;

/// A process numbers its checks from 1.
pub type Check = u64;

/// In the order in which they were made.
#[derive(Clone, Hash)]
pub struct Unchecked<T>(VecDeque<(Check, T)>);

#[derive(Debug, PartialEq, Eq)]
pub struct Released<T> {
    pub answer: T,
    /// If not, the lease has run out first, and the answer must not leave.
    pub has_passed: bool,
}

impl<T> Default for Unchecked<T> {
    fn default() -> Self {
        Unchecked(VecDeque::new())
    }
}

impl<T> Unchecked<T> {
    /// `needed` is [`super::Term::next_check`], of a term that was taken **after** the answer was made.
    pub fn hold(&mut self, needed: Check, answer: T) {
        self.0.push_back((needed, answer));
    }

    /// The oldest, if its wait is over.
    pub fn release(&mut self, gate: Gate) -> Option<Released<T>> {
        let (needed, answer) = self.0.pop_front_if(|it| gate.ends_wait_for(it.0))?;
        Some(Released { answer, has_passed: needed <= gate.passed })
    }

    /// The checks that the oldest and the newest need.
    pub fn awaited(&self) -> Option<(Check, Check)> {
        Some((self.0.front()?.0, self.0.back()?.0))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}
