//! Refuses the excess when a crowd of deep pipelines offers more than the node can serve. Stock clients
//! take no advice, so the node has to do this for them.
//!
//! Holding back suits a bulk loader, which sends no faster than it is answered. A crowd that sends
//! regardless would only queue until its own timeouts. A node cannot see which kind a client is, so
//! it goes by shape: neither a few deep pipelines nor any number of shallow ones are refused here.

use std::collections::btree_map::{BTreeMap, Entry};

use pawl_core::{BRIEF_WAIT, MEMORY, Micros, Outcome};

/// How many unanswered operations a client may always have. With more, it is *deep*.
pub(crate) const SHARE: usize = 16;
/// More deep clients than this, on one worker, are a crowd. Each counts until the end of the next
/// period: a count at one instant would miss them, since they tend to be answered together.
const CROWD: usize = 128;
const PERIOD: Micros = MEMORY;
/// A crowd is left alone until input waits this long for its outcome.
const SLOW: Micros = BRIEF_WAIT;
/// Shedding hides the slowness that began it, so it lasts this long and must then be earned again.
const SPELL: Micros = 3 * PERIOD;

#[derive(Default)]
pub(crate) struct Shedder {
    /// How many of the clients were last deep in each period.
    deep_clients: BTreeMap<u64, usize>,
    slow_until: Micros,
    /// When the latest input came that has been served promptly.
    prompt_at: Option<Micros>,
    /// How many operations that came after it have been served slowly.
    slow: usize,
}

/// What one client has asked for, as of the last time that its socket was read.
#[derive(Default)]
pub(crate) struct Backlog {
    came_at: Micros,
    /// Those that were unanswered then, and all that have come of that input since.
    operations: usize,
    deep_in: Option<u64>,
    /// That input has waited too long for its turn, behind others' large commands.
    pub is_too_late: bool,
}

impl Shedder {
    /// Whether this client's next operation is to be refused.
    pub fn refuses(&self, backlog: &Backlog, now: Micros) -> bool {
        backlog.is_too_late
            || (backlog.operations >= SHARE && now < self.slow_until && self.is_crowded(now))
    }

    /// The same for one that has been counted.
    pub fn refuses_counted(&self, backlog: &Backlog, now: Micros) -> bool {
        backlog.operations > SHARE && self.refuses(backlog, now)
    }

    pub fn is_crowded(&self, now: Micros) -> bool {
        let recent = self.deep_clients.range((now / PERIOD).saturating_sub(1)..);
        recent.map(|(_, count)| count).sum::<usize>() > CROWD
    }

    /// Counts an operation, refused or not.
    pub fn on_operation(&mut self, backlog: &mut Backlog, now: Micros) {
        backlog.operations += 1;
        if backlog.operations > SHARE && backlog.deep_in != Some(now / PERIOD) {
            self.forget(backlog);
            backlog.deep_in = Some(now / PERIOD);
            *self.deep_clients.entry(now / PERIOD).or_default() += 1;
        }
    }

    /// For a client that leaves this worker.
    pub fn forget(&mut self, backlog: &mut Backlog) {
        if let Some(period) = backlog.deep_in.take()
            && let Entry::Occupied(mut count) = self.deep_clients.entry(period)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// An overload slows everything that comes. So one that was overtaken has waited for its own shard, and so has
    /// one that failed. A few with nothing after them show nothing either.
    pub fn on_outcome(&mut self, backlog: &Backlog, outcome: &Outcome, now: Micros) {
        if matches!(outcome, Outcome::Failed(_)) || Some(backlog.came_at) <= self.prompt_at {
            return;
        }
        if now < backlog.came_at + SLOW {
            (self.prompt_at, self.slow) = (Some(backlog.came_at), 0);
        } else if self.slow < CROWD {
            self.slow += 1;
        } else {
            self.slow_until = now + SPELL;
        }
    }
}

impl Backlog {
    pub fn on_read(&mut self, unanswered: usize, came_at: Micros) {
        (self.operations, self.came_at) = (unanswered, came_at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each client sends `depth` operations at once. Gives how many were refused in all.
    fn send(shedder: &mut Shedder, clients: usize, depth: usize, now: Micros) -> usize {
        let mut refused = 0;
        for _ in 0..clients {
            let mut backlog = Backlog::default();
            backlog.on_read(0, now);
            for _ in 0..depth {
                refused += usize::from(shedder.refuses(&backlog, now));
                shedder.on_operation(&mut backlog, now);
            }
        }
        refused
    }

    fn after(clients: usize, depth: usize, took: Micros) -> Shedder {
        let mut shedder = Shedder::default();
        assert_eq!(send(&mut shedder, clients, depth, 0), 0);
        end(&mut shedder, clients * depth, Outcome::Read(None), took);
        shedder
    }

    fn end(shedder: &mut Shedder, count: usize, outcome: Outcome, now: Micros) {
        (0..count).for_each(|_| shedder.on_outcome(&Backlog::default(), &outcome, now));
    }

    #[test]
    fn a_sick_shard_is_no_overload() {
        let failure = Outcome::Failed(pawl_core::Failure::NoQuorum);
        for (prompt, slow, outcome) in [
            (0, 1, Outcome::Read(None)),
            (1, 9 * CROWD, Outcome::Read(None)),
            (0, 9 * CROWD, failure),
        ] {
            let shedder = &mut Shedder::default();
            send(shedder, 2 * CROWD, 256, 0);
            end(shedder, prompt, Outcome::Read(None), 1);
            end(shedder, slow, outcome, SLOW);
            assert_eq!(send(shedder, 1, SHARE + 1, SLOW), 0);
        }
    }

    #[test]
    fn only_a_crowd_that_is_both_deep_and_slow_is_held_to_its_share() {
        let refused =
            |clients, depth, took| send(&mut after(clients, depth, took), 1, SHARE + 1, took);
        assert_eq!(refused(CROWD + 1, SHARE + 1, SLOW), 1);
        assert_eq!(refused(CROWD - 1, 256, SLOW), 0);
        assert_eq!(refused(40_000, SHARE, SLOW), 0);
        assert_eq!(refused(CROWD + 1, 256, SLOW - 1), 0);
    }

    #[test]
    fn a_client_counts_once_and_only_while_it_is_here() {
        let shedder = &mut after(CROWD, 256, SLOW);
        let (other, now) = (&mut Backlog { operations: SHARE, ..Backlog::default() }, PERIOD);
        shedder.on_operation(other, SLOW);
        shedder.on_operation(other, now);
        assert!(shedder.refuses(other, now));
        shedder.forget(other);
        assert!(!shedder.refuses(other, now));
    }

    #[test]
    fn shedding_ends_with_the_crowd_or_with_the_spell() {
        let shedder = &mut after(CROWD + 1, 256, SLOW);
        assert_eq!(send(shedder, 1, SHARE + 1, 2 * PERIOD - 1), 1);
        assert_eq!(send(shedder, 1, SHARE + 1, 2 * PERIOD), 0);
        assert!(send(shedder, 2 * CROWD, SHARE + 1, SLOW + SPELL - 1) > 0);
        assert_eq!(send(shedder, 2 * CROWD, SHARE + 1, SLOW + SPELL), 0);
    }
}
