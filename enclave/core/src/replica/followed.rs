//! What a serving member tells those who watch its shard.

use super::serving::Serving;
use super::{Replica, State};
use crate::protocol::unique::Unique;
use crate::watch::feed::Feed;
use crate::{Excerpt, FeedPosition, Interest, Key, Record};

impl Replica {
    /// The keys that have settled since `position`, as far as the feed knows. That is moved to the feed's end.
    pub fn settled_since(&mut self, position: &mut Option<FeedPosition>) -> Vec<Key> {
        let State::Serving(serving) = &mut self.state else { return Vec::new() };
        let feed = serving.feed(&mut self.unique);
        let Excerpt { end, keys } = feed.excerpt(*position, &Interest::default(), [].into_iter());
        *position = Some(end);
        keys.unwrap_or_default()
    }

    /// Whether [`crate::Hints::take`] has become worth calling, since this was last asked.
    pub fn take_news(&mut self) -> bool {
        let State::Serving(serving) = &mut self.state else { return false };
        serving.feed.as_mut().is_some_and(|feed| std::mem::take(&mut feed.has_news))
    }
}

impl Serving {
    /// A write may be complete though its settle was lost, so an unsettled register is named every time.
    pub fn excerpt(
        &mut self,
        since: Option<FeedPosition>,
        interest: &Interest,
        wants_hints: bool,
        unique: &mut Unique,
    ) -> Excerpt {
        let unsettled = self.unsettled();
        let feed = self.feed(unique);
        if wants_hints {
            feed.want(interest);
        }
        feed.excerpt(since, interest, unsettled.iter().map(Record::key))
    }

    /// Must be called whenever a register may have settled.
    #[inline]
    pub fn on_settled(&mut self, key: &[u8]) {
        if let Some(feed) = &mut self.feed {
            feed.on_settled(key);
        }
    }

    fn feed(&mut self, unique: &mut Unique) -> &mut Feed {
        self.feed.get_or_insert_with(|| Box::new(Feed::new(unique.draw())))
    }
}
