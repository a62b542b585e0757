use std::collections::BTreeMap;

use pawl_core::ShardId;

#[derive(Default)]
pub(crate) struct CopyTurns {
    holder: Option<ShardId>,
    /// Each with whether it will end up smaller.
    waiting: BTreeMap<ShardId, bool>,
}

impl CopyTurns {
    /// False if the shard must wait.
    pub fn take(&mut self, shard: ShardId, shrinks: bool) -> bool {
        let has_turn = *self.holder.get_or_insert(shard) == shard;
        self.waiting.extend((!has_turn).then_some((shard, shrinks)));
        has_turn
    }

    /// Gives the shard that has just got the turn. Those that shrink make room for the rest. Otherwise they go round,
    /// so that none waits for ever.
    pub fn pass_on_if(&mut self, is_done: impl FnOnce(ShardId) -> bool) -> Option<ShardId> {
        let last = self.holder.take_if(|it| is_done(*it))?;
        let in_turn = self.waiting.range(last..).chain(self.waiting.range(..last));
        let (&next, _) = in_turn.min_by_key(|(_, shrinks)| !**shrinks)?;
        self.holder = self.waiting.remove(&next).map(|_| next);
        self.holder
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_shard_copies_until_it_is_done_and_then_goes_last() {
        let mut turns = CopyTurns::default();
        assert_eq!([5, 9, 2, 5].map(|it| turns.take(it, false)), [true, false, false, true]);
        assert_eq!(turns.pass_on_if(|it| it == 9), None);
        assert_eq!(turns.pass_on_if(|it| it == 5), Some(9));
        assert!(!turns.take(5, false));
        assert_eq!([(); 3].map(|()| turns.pass_on_if(|_| true)), [Some(2), Some(5), None]);
        assert!(turns.take(9, false));
    }

    #[test]
    fn shards_that_shrink_go_before_those_that_grow() {
        let mut turns = CopyTurns::default();
        (1..=4).for_each(|it| _ = turns.take(it, it == 4));
        assert_eq!([(); 3].map(|()| turns.pass_on_if(|_| true)), [Some(4), Some(2), Some(3)]);
    }
}
