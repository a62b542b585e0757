//! The keys that have lately settled at one member. It exists only while some follower could use it.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

use super::follow::{Interest, RecentInterests};
use crate::flow::timing::{MEMORY, is_due};
use crate::{Key, Micros};

/// A key is kept for at least this long.
const RETENTION: Micros = 5 * MEMORY;
/// Older keys are kept for followers that have been cut off, within their shard's share of this.
const OLD_BYTES_OF_ALL_SHARDS: usize = 64 << 20;
/// A follower that falls further behind than these allow reads all its registers again.
const MAX_KEYS: usize = 16 << 10;
const MAX_EXCERPT_BYTES: usize = 256 << 10;
/// Those that send hints look at the feed at least this often, so that they never fall far behind.
const MAX_UNSEEN_KEYS: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FeedPosition {
    /// Never used for two feeds, so a position means nothing after a restart or a vouch.
    pub feed: u128,
    /// How many keys the feed had taken.
    pub count: u64,
}

/// A member's answer to a follower.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Excerpt {
    pub end: FeedPosition,
    /// `None` if the feed does not reach back to the follower's position.
    pub keys: Option<Vec<Key>>,
}

#[derive(Clone, Hash)]
pub(crate) struct Feed {
    end: FeedPosition,
    keys: VecDeque<Key>,
    /// When it is next trimmed, and the count up to which it will be.
    trim: Option<(Micros, u64)>,
    /// Its count when it was last asked. No follower's position is later.
    given: u64,
    /// Of those that want hints.
    wanted: RecentInterests,
    /// There may be hints to send. Few writes call for one, so the others wake no thread.
    pub has_news: bool,
}

impl Feed {
    pub fn new(name: u128) -> Feed {
        let end = FeedPosition { feed: name, count: 0 };
        Feed {
            end,
            keys: VecDeque::new(),
            trim: None,
            given: 0,
            wanted: RecentInterests::default(),
            has_news: false,
        }
    }

    /// For the next few seconds, these keys are news.
    pub fn want(&mut self, interest: &Interest) {
        self.wanted.add(interest);
    }

    pub fn on_settled(&mut self, key: &[u8]) {
        if self.keys.len() == MAX_KEYS {
            self.keys.pop_front();
        }
        self.keys.push_back(Key::new(key));
        self.end.count += 1;
        self.has_news |=
            self.wanted.contains(key) || self.end.count.is_multiple_of(MAX_UNSEEN_KEYS);
    }

    /// The keys of interest that have settled since a position, and those of `unsettled`.
    pub fn excerpt<'a>(
        &'a mut self,
        since: Option<FeedPosition>,
        interest: &Interest,
        unsettled: impl Iterator<Item = &'a [u8]>,
    ) -> Excerpt {
        self.given = self.end.count;
        let since = since.filter(|since| since.feed == self.end.feed);
        let behind = since.and_then(|since| self.end.count.checked_sub(since.count));
        let first = behind.and_then(|behind| self.keys.len().checked_sub(behind as usize));
        let keys = first.and_then(|first| {
            let all = self.keys.range(first..).map(|key| &**key).chain(unsettled);
            let mut keys = Vec::from_iter(all.filter(|key| interest.contains(key)));
            keys.sort_unstable();
            keys.dedup();
            let fits = keys.iter().map(|key| key.len()).sum::<usize>() <= MAX_EXCERPT_BYTES;
            fits.then(|| keys.into_iter().map(Key::new).collect())
        });
        Excerpt { end: self.end, keys }
    }

    /// Forgets old keys. False once it reaches back to no follower's position.
    pub fn poll(&mut self, shards: usize, now: Micros) -> bool {
        let next = (now.saturating_add(RETENTION), self.end.count);
        let (at, count) = *self.trim.get_or_insert(next);
        if !is_due(at, RETENTION, now) {
            return true;
        }
        let mut bytes = 0;
        let fitting = self.keys.iter().rev().take_while(|key| {
            bytes += size_of::<Key>() + key.len();
            bytes <= OLD_BYTES_OF_ALL_SHARDS / shards
        });
        let kept = fitting.count().max((self.end.count - count) as usize);
        self.keys.drain(..self.keys.len().saturating_sub(kept));
        self.keys.shrink_to(2 * self.keys.len());
        self.trim = Some(next);
        self.wanted.age();
        self.end.count - self.given <= self.keys.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_that_nobody_asks_keeps_to_its_share_and_then_ends() {
        let (mut feed, shards) = (Feed::new(1), OLD_BYTES_OF_ALL_SHARDS / 10_000);
        let periods = (0..100).take_while(|period| {
            feed.on_settled(&[0; 500]);
            feed.poll(shards, period * RETENTION)
        });
        assert_eq!(periods.count(), 10_000 / (500 + size_of::<Key>()));
    }
}
