//! The pages that one recovery loop has asked for, and that may yet come.
//!
//! No timeout suits both a dead witness and a narrow link. But a link keeps its order and loses
//! nothing while it is open. So a page is on its way until its link closes, as a silent one does, or until
//! a page that was asked for later has come by it.

use std::collections::{HashMap, VecDeque};

use pawl_core::{NodeId, RoundId};

/// For each witness, oldest first.
#[derive(Default)]
pub(super) struct Awaited(HashMap<NodeId, VecDeque<Asked>>);

struct Asked {
    round: RoundId,
    /// Its serial.
    link: u64,
}

impl Awaited {
    pub fn on_pull(&mut self, to: NodeId, round: RoundId, link: u64) {
        self.0.entry(to).or_default().push_back(Asked { round, link });
    }

    pub fn count(&self, from: NodeId) -> usize {
        self.0.get(&from).map_or(0, VecDeque::len)
    }

    /// Returns the rounds that are awaited no longer, which include this one.
    pub fn on_page(&mut self, from: NodeId, round: RoundId) -> Vec<RoundId> {
        let Some(asked) = self.0.get_mut(&from) else { return Vec::new() };
        let count = asked.iter().position(|it| it.round == round).map_or(0, |index| index + 1);
        asked.drain(..count).map(|it| it.round).collect()
    }

    /// Returns the rounds whose links have closed. `link_to` is asked only about witnesses that owe a page.
    pub fn give_up(&mut self, mut link_to: impl FnMut(NodeId) -> Option<u64>) -> Vec<RoundId> {
        let mut lost = Vec::new();
        for (&witness, asked) in self.0.iter_mut().filter(|(_, asked)| !asked.is_empty()) {
            let link = link_to(witness);
            let count = asked.iter().take_while(|it| Some(it.link) != link).count();
            lost.extend(asked.drain(..count).map(|it| it.round));
        }
        lost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: u64 = 1;

    fn three_pages() -> Awaited {
        let mut awaited = Awaited::default();
        (1..=3).for_each(|round| awaited.on_pull(7, round, LINK));
        awaited
    }

    #[test]
    fn a_page_is_awaited_until_it_is_lost_with_its_link() {
        assert_eq!(three_pages().give_up(|_| Some(LINK)), []);
        for link in [None, Some(LINK + 1)] {
            assert_eq!(three_pages().give_up(|_| link), [1, 2, 3]);
        }
    }

    #[test]
    fn a_page_that_has_been_overtaken_is_lost() {
        let mut awaited = three_pages();
        assert_eq!([awaited.on_page(8, 2), awaited.on_page(7, 9)], [[], []]);
        assert_eq!(awaited.on_page(7, 2), [1, 2]);
        assert_eq!(awaited.give_up(|_| None), [3]);
    }
}
