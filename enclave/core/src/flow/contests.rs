//! The registers whose writes must all go to one coordinator, since two would keep outbidding each other.
//! Nodes and clients both keep such a list.

use hashbrown::HashMap;

use crate::{Key, Micros};

#[derive(Clone)]
pub struct Contests {
    keys: HashMap<Key, Contest>,
    /// How long one lasts after its last write began. That write may take a whole deadline.
    span: Micros,
    has_news: bool,
}

#[derive(Clone)]
pub struct Contest {
    touched_at: Micros,
    /// This node's highest. Losers bid ahead of the clock, so the next round would otherwise waste a query.
    pub(crate) counter: u64,
}

impl Contests {
    pub fn new(deadline: Micros) -> Contests {
        Contests { keys: HashMap::new(), span: 2 * deadline, has_news: false }
    }

    pub fn add(&mut self, key: &Key, now: Micros) {
        if self.keys.len() == self.keys.capacity() {
            self.keys.retain(|_, it| now.abs_diff(it.touched_at) < self.span);
            self.keys.reserve(self.keys.len());
        }
        if self.touch(key, now).is_none() {
            self.keys.insert(key.clone(), Contest { touched_at: now, counter: 0 });
        }
        self.has_news = true;
    }

    /// A register stays contested for as long as its writes keep coming.
    pub fn touch(&mut self, key: &Key, now: Micros) -> Option<&mut Contest> {
        let contest =
            self.keys.get_mut(key).filter(|it| now.abs_diff(it.touched_at) < self.span)?;
        contest.touched_at = now;
        Some(contest)
    }

    /// Whether any has been added since the last call.
    pub(crate) fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }
}
