//! Which one of a full node's members may copy records.
//!
//! A member that has missed deletes holds its old keys and its peer's new ones until its transfer has ended, and
//! only what follows frees any: a scan, or the end of its recovery. So it keeps the turn until then, and the others wait.

use std::collections::BTreeSet;

use pawl_core::ShardId;

#[derive(Default)]
pub(crate) struct CopyTurns {
    holder: Option<ShardId>,
    waiting: BTreeSet<ShardId>,
}

impl CopyTurns {
    /// False if the shard must wait.
    pub fn take(&mut self, shard: ShardId) -> bool {
        let has_turn = *self.holder.get_or_insert(shard) == shard;
        self.waiting.extend((!has_turn).then_some(shard));
        has_turn
    }

    /// Gives the shard that has just got the turn. They go round, so that none waits for ever.
    pub fn pass_on_if(&mut self, is_done: impl FnOnce(ShardId) -> bool) -> Option<ShardId> {
        let last = self.holder.take_if(|it| is_done(*it))?;
        let next = *self.waiting.range(last..).next().or(self.waiting.first())?;
        self.holder = self.waiting.take(&next);
        self.holder
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_shard_copies_until_it_is_done_and_then_goes_last() {
        let mut turns = CopyTurns::default();
        assert_eq!([5, 9, 2, 5].map(|it| turns.take(it)), [true, false, false, true]);
        assert_eq!(turns.pass_on_if(|it| it == 9), None);
        assert_eq!(turns.pass_on_if(|it| it == 5), Some(9));
        assert!(!turns.take(5));
        assert_eq!([(); 3].map(|()| turns.pass_on_if(|_| true)), [Some(2), Some(5), None]);
        assert!(turns.take(9));
    }
}
