//! The operator's part in leases. Each step gives the electorate for the next manifest.

use super::electorate::is_majority_of;
use super::{Electorate, LeaseReport, Voter};
use crate::{Epoch, Life, NodeId, Roll};

/// One for each node that answers.
type Reports<'a> = &'a [(NodeId, LeaseReport)];

impl Electorate {
    /// Whether enough of these processes have been admitted to renew leases, and to admit the rest.
    pub fn is_quorate(&self, reports: Reports) -> bool {
        let votes = |it: &LeaseReport| it.state.is_admitted() && it.life.epoch >= self.generation;
        self.is_majority(|node| reports.iter().any(|it| it.0 == node && votes(&it.1)))
    }

    /// Begins a generation, whose first lives are the processes that have never been admitted. It assumes
    /// nothing. But it ends every other life, so it is for a cluster in which no shard has an open epoch.
    ///
    /// `fresh` is to be above any generation that a lost copy of the operator's folder may have begun.
    pub fn with_new_generation(&self, reports: Reports, fresh: Epoch) -> Electorate {
        let seen = reports.iter().map(|it| it.1.life.epoch).fold(self.generation, Epoch::max);
        let generation = fresh.max(seen + 1);
        let unspent = reports.iter().filter(|(_, report)| !report.state.is_admitted());
        let first = Vec::from_iter(unspent.map(|(node, it)| (*node, it.life.process().into())));
        // A minority could not serve, and the next generation would have to do without it.
        let will_do = self.is_majority(|node| first.iter().any(|it| it.0 == node));
        let admitted = Roll::vouched(generation, if will_do { &first } else { &[] });
        Electorate { generation, roll: admitted.clone(), admitted, ..self.successor() }
    }

    /// Whether the lives that the operator has admitted are a majority by themselves.
    pub fn admits_a_majority(&self) -> bool {
        self.is_majority(|node| self.admitted.of(node).is_some())
    }

    /// Admits these processes on the operator's word that no replaced life of any node is running.
    /// `None` unless they are a majority.
    ///
    /// They have not heard from a majority of the voters, so one that is away may know lives with higher numbers.
    /// They are therefore given numbers above every life of an earlier electorate.
    pub fn readmitting(&self, reports: Reports) -> Option<Electorate> {
        let current = reports.iter().filter(|(_, report)| report.life.epoch >= self.generation);
        let (next, seen) = (self.successor(), current.map(|(node, report)| (*node, report.life)));
        let raise = |life: Life| life.max(life.above(None, life.epoch, next.lowest_number()));
        let admitted = seen.clone().map(|(node, life)| (node, raise(life))).collect();
        let roll = seen.chain(self.roll.entries()).collect();
        Some(Electorate { admitted, roll, ..next }).filter(Electorate::admits_a_majority)
    }

    /// The first of the two steps that change the voters. A majority is now one of both lists.
    pub fn changing_to(&self, next_voters: Vec<Voter>) -> Electorate {
        Electorate { next_voters, ..self.successor() }
    }

    /// The second, which hands the new voters all that the old ones knew. `None` until a majority of the old
    /// ones have taken the first. No life can be admitted without the new ones after that.
    pub fn changed(&self, reports: Reports) -> Option<Electorate> {
        let is_informed = |it: &LeaseReport| it.electorate == self.number && it.state.is_admitted();
        let informed = reports.iter().filter(|it| is_informed(&it.1));
        let informed = informed.filter_map(|(node, it)| Some((*node, it.life, it.roll.as_ref()?)));
        let rolls = informed.clone().map(|it| it.2).chain([&self.roll]);
        let roll: Roll = rolls.flat_map(Roll::entries).collect();
        let votes = |node| informed.clone().any(|it| it.0 == node && Some(it.1) == roll.of(node));
        let (voters, next_voters) = (self.next_voters.clone(), Vec::new());
        is_majority_of(&self.voters, votes).then(|| Electorate {
            voters,
            next_voters,
            roll,
            ..self.successor()
        })
    }

    fn successor(&self) -> Electorate {
        Electorate { number: self.number + 1, ..self.clone() }
    }
}
