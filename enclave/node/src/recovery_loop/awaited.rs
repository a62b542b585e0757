//! The pages that one recovery loop has asked for, and that may yet come.
//!
//! No timeout suits both a dead witness and a narrow link. But a link keeps its order and loses
//! nothing while it is open. So a page is on its way until its link closes or falls silent, or until
//! a page that was asked for later has come by it.

use std::collections::{HashMap, VecDeque};

use pawl_core::{DEAD_CONNECTION, Micros, NodeId, RoundId};

use crate::peers::Hearing;

/// For each witness, oldest first.
#[derive(Default)]
pub(super) struct Awaited(HashMap<NodeId, VecDeque<Asked>>);

struct Asked {
    round: RoundId,
    link: u64,
    at: Micros,
}

impl Awaited {
    pub fn on_pull(&mut self, to: NodeId, round: RoundId, link: Hearing, now: Micros) {
        self.0.entry(to).or_default().push_back(Asked { round, link: link.serial, at: now });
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

    /// Returns the rounds whose links have closed or fallen silent.
    pub fn give_up(
        &mut self,
        link_to: impl Fn(NodeId) -> Option<Hearing>,
        now: Micros,
    ) -> Vec<RoundId> {
        let mut lost = Vec::new();
        for (&witness, asked) in &mut self.0 {
            let is_coming = |it: &Asked| {
                let link = link_to(witness).filter(|link| link.serial == it.link);
                link.is_some_and(|link| now < it.at.max(link.heard_at) + DEAD_CONNECTION)
            };
            let count = asked.iter().take_while(|it| !is_coming(it)).count();
            lost.extend(asked.drain(..count).map(|it| it.round));
        }
        lost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: Hearing = Hearing { serial: 1, heard_at: 0 };
    const MINUTE: Micros = 60_000_000;

    fn three_pages() -> Awaited {
        let mut awaited = Awaited::default();
        (1..=3).for_each(|round| awaited.on_pull(7, round, LINK, 0));
        awaited
    }

    #[test]
    fn a_page_is_awaited_for_as_long_as_its_link_carries_bytes() {
        let (mut awaited, link) = (three_pages(), Hearing { heard_at: MINUTE, ..LINK });
        assert_eq!(awaited.give_up(|_| Some(link), MINUTE + 1), []);
        assert_eq!(awaited.give_up(|_| Some(link), MINUTE + DEAD_CONNECTION), [1, 2, 3]);
    }

    #[test]
    fn a_page_is_lost_with_its_link() {
        for link in [None, Some(Hearing { serial: 2, ..LINK })] {
            assert_eq!(three_pages().give_up(|_| link, 1), [1, 2, 3]);
        }
    }

    #[test]
    fn a_page_that_has_been_overtaken_is_lost() {
        let mut awaited = three_pages();
        assert_eq!([awaited.on_page(8, 2), awaited.on_page(7, 9)], [[], []]);
        assert_eq!(awaited.on_page(7, 2), [1, 2]);
        assert_eq!(awaited.give_up(|_| None, 1), [3]);
    }
}
