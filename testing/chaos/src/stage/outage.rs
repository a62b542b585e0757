//! Which reads may fail when a rack takes all but a read quorum of a shard.
//!
//! No store could answer a read that was sent to a dead node. Nor can the survivors answer for a
//! register whose write was being confirmed as its coordinator died: such a write is *caught*.
//! `journal/caught-writes.md` says why. Every other read must be served.

use std::collections::HashSet;
use std::ops::Range;

use pawl_load::{Class, Ending, Recording, Sample};

use super::demand::{is_clean, tell, was_under_way};
use crate::findings::Finding;
use crate::layout::Size;

/// One loss of the rack, and its return.
pub struct Outage {
    /// `None` through the library or proxies, since the load cannot see which node those chose.
    pub lost: Option<Vec<usize>>,
    /// From before the first signal until the last node had exited.
    pub death_ns: Range<u64>,
    pub back_ns: u64,
    pub healed_ns: u64,
}

/// The excuses are limited too. The full size has reads enough to hold them to 1%. At the small size
/// 1% is some 40 reads, which one caught write can cost. So there the caught writes are counted.
pub fn judge(outages: &[Outage], load: &Recording, size: Size) -> Vec<Finding> {
    let least_percent = if size == Size::Full { 99.0 } else { 0.0 };
    let (mut findings, mut caught) = (Vec::new(), 0);
    for outage in outages {
        let slots = outage.caught_slots(load);
        for (period, when) in [
            (outage.death_ns.start..outage.back_ns, "while the power was off"),
            (outage.back_ns..outage.healed_ns, "during recovery"),
        ] {
            let reads = |also: &dyn Fn(&Sample) -> bool| {
                load.stats(|it| it.class == Class::Read && period.contains(&it.due_ns) && also(it))
            };
            let is_blocked = |it: &Sample| outage.is_refused(it) && slots.contains(&it.slot);
            let (cut, blocked) = (reads(&|it| outage.cut(it)).failed, reads(&is_blocked).failed);
            let rest = reads(&|it| !outage.cut(it) && !is_blocked(it));
            let total = rest.served + rest.failed + cut + blocked;
            let percent = 100.0 * rest.served as f64 / total as f64;
            let text = format!(
                "{percent:.3}% of {total} reads were served {when}; {cut} had been sent to the \
                 nodes that were lost, {blocked} met a write that those left unfinished, and {}",
                tell("others", &rest),
            );
            findings.push(Finding::new(None, is_clean(&rest) && percent >= least_percent, text));
        }
        caught += slots.len();
    }
    if size == Size::Small && !outages.is_empty() {
        // About one cut in 40 catches a write on a busy machine. If confirming takes 50 ms too long,
        // one in two does.
        let (cuts, allowed) = (outages.len(), 2 + outages.len() / 5);
        let text = format!(
            "{cuts} cuts left {caught} merchants unreadable, where chance explains up to {allowed}"
        );
        findings.push(Finding::new(None, caught <= allowed, text));
    }
    findings
}

impl Outage {
    /// The slots with both a refused read and a write that may have died with its coordinator. A
    /// slot stands for a merchant, since a read of several registers is recorded under the first.
    fn caught_slots(&self, load: &Recording) -> HashSet<u16> {
        let slots = |is_chosen: &dyn Fn(&Sample) -> bool| -> HashSet<u16> {
            load.samples.iter().filter(|it| is_chosen(it)).map(|it| it.slot).collect()
        };
        let may_have_died = |write: &Sample| match self.lost {
            Some(_) => self.cut(write),
            None => write.ending.is_failure() && was_under_way(write, &self.death_ns),
        };
        &slots(&|it| it.class.is_write() && may_have_died(it)) & &slots(&|it| self.is_refused(it))
    }

    /// Whether the request lost its connection to one of the nodes as that died.
    fn cut(&self, request: &Sample) -> bool {
        request.ending == Ending::Disconnected
            && self.lost.iter().flatten().any(|&node| node == usize::from(request.node))
            && was_under_way(request, &self.death_ns)
    }

    fn is_refused(&self, request: &Sample) -> bool {
        (request.class, request.ending) == (Class::Read, Ending::TryAgain)
            && (self.death_ns.start..self.healed_ns).contains(&request.due_ns)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MS: u64 = 1_000_000;
    const DEATH: u64 = 1_000;
    const LOST: u16 = 0;
    const ALIVE: u16 = 1;

    fn read(due_ms: u64, node: u16, slot: u16, ending: Ending) -> Sample {
        let (due_ns, class) = (due_ms * MS, Class::Read);
        Sample { due_ns, latency_us: 1_000, lateness_us: 0, key: 0, slot, node, class, ending }
    }

    fn write(due_ms: u64, node: u16, slot: u16, ending: Ending) -> Sample {
        Sample { class: Class::VersionedWrite, ..read(due_ms, node, slot, ending) }
    }

    fn caught(slot: u16) -> [Sample; 2] {
        [write(DEATH, LOST, slot, Ending::Disconnected), read(2_000, ALIVE, slot, Ending::TryAgain)]
    }

    fn passes_by(lost: Option<Vec<usize>>, size: Size, failures: &[Sample]) -> bool {
        let mut load = Recording::merge(Vec::new(), Duration::ZERO);
        let served = [2_000, 3_500].map(|due_ms| [read(due_ms, ALIVE, 7, Ending::Ok); 150]);
        load.samples = [served.as_flattened(), failures].concat();
        let death_ns = DEATH * MS..(DEATH + 20) * MS;
        let outage = Outage { lost, death_ns, back_ns: 3_000 * MS, healed_ns: 4_000 * MS };
        judge(&[outage], &load, size).iter().all(|finding| finding.passed)
    }

    fn passes(size: Size, failures: &[Sample]) -> bool {
        passes_by(Some(vec![LOST.into()]), size, failures)
    }

    #[test]
    fn a_broken_connection_is_excused_only_to_a_node_as_it_dies() {
        let broken = |due_ms, node| [read(due_ms, node, 7, Ending::Disconnected)];
        assert!(passes(Size::Small, &broken(DEATH, LOST)));
        assert!(!passes(Size::Small, &broken(DEATH, ALIVE)));
        assert!(!passes(Size::Small, &broken(3_500, LOST)));
        assert!(!passes_by(None, Size::Small, &broken(DEATH, LOST)));
    }

    #[test]
    fn a_refusal_is_excused_only_by_a_write_that_died_with_its_node() {
        let [died, refused] = caught(7);
        assert!(passes(Size::Small, &[died, refused]));
        assert!(!passes(Size::Small, &[died, read(2_000, ALIVE, 7, Ending::Timeout)]));
        for no_excuse in [
            write(DEATH, LOST, 8, Ending::Disconnected),
            write(DEATH, LOST, 7, Ending::Ok),
            write(DEATH, ALIVE, 7, Ending::Uncertain),
            write(3_500, LOST, 7, Ending::Disconnected),
        ] {
            assert!(!passes(Size::Small, &[no_excuse, refused]));
        }
        let through_a_proxy = |due_ms| [write(due_ms, 5, 7, Ending::Uncertain), refused];
        assert!(passes_by(None, Size::Small, &through_a_proxy(DEATH)));
        assert!(!passes_by(None, Size::Small, &through_a_proxy(1_500)));
    }

    #[test]
    fn the_excuses_are_limited() {
        assert!(passes(Size::Small, [caught(1), caught(2)].as_flattened()));
        assert!(!passes(Size::Small, [caught(1), caught(2), caught(3)].as_flattened()));
        assert!(passes(Size::Full, &caught(1)));
        assert!(!passes(Size::Full, [caught(1), caught(2)].as_flattened()));
    }
}
