//! How many pages of records all of a node's recovery loops may await from one peer.
//!
//! A page waits in the same queue as that peer's replies to its clients. So, as in delay-based congestion
//! control, the window starts at one page and grows only while pages come without having queued.
//! Even one page at a time can keep a narrow link full, so a late one is followed by a pause.
//!
//! A page that is asked for alone has not queued behind others. So what those vary by is the network's own jitter,
//! which a smaller window would not lessen.

use std::collections::VecDeque;

use pawl_core::{BEAT, Condition, HEALING, INTERVAL, MEMORY, Micros, RoundId, TARGET};

/// About what a page takes to take in. So a link needs one more for each such part of its round trip.
pub(crate) const PAGE_TIME: Micros = 1_000;
/// A page that is this late no longer holds up others, since its peer may be dead.
pub(crate) const OVERDUE: Micros = INTERVAL;
/// Only so much of a recovery has pauses, since the delay may not be of its making.
const GIVING_WAY: Micros = HEALING * 2 / 5;
const PAUSE_PER_DELAY: Micros = 3;

#[derive(Default)]
pub(crate) struct PageWindow {
    /// Beyond one page, and those that fill a long link.
    extra: f32,
    /// How long the quickest recent page took, and when it came.
    quickest: (Micros, Micros),
    /// For how long the last few pages queued. The least is a standing queue, and the rest may be jitter.
    delays: [Micros; 4],
    /// By how much lone pages have lately been slower than the quickest, and when the last came. It lapses, so that
    /// the window closes and it is measured again.
    jitter: (Micros, Micros),
    /// The last page that was asked for while none was awaited.
    lone: Option<RoundId>,
    /// When the first page was asked for after a long rest, and when the last was.
    began_at: Micros,
    asked_at: Micros,
    /// The end of the pause.
    opens_at: Micros,
    /// Each with when it was asked for, and how much of a full page it can be.
    awaited: Vec<(RoundId, Micros, f32)>,
    /// The loops that have found no room, in the order in which they will get it.
    waiting: VecDeque<usize>,
}

/// What the heartbeat knows of a peer, and how urgent its pages are.
#[derive(Clone, Copy, Default)]
pub(crate) struct Path {
    /// The round trip when nothing queues.
    pub distance: Micros,
    pub condition: Condition,
    /// Writes are waiting for this node to recover, which is worse than a slow read.
    pub is_urgent: bool,
}

impl Path {
    /// The load that an urgent recovery would give way to may be the retries of the clients that wait for it.
    pub fn is_too_busy(self) -> bool {
        !self.is_urgent && self.condition.pressure > 0
    }

    /// The longest standing queue at which the window still grows.
    fn target(self) -> Micros {
        if self.is_urgent { OVERDUE / 2 } else { TARGET }
    }
}

impl PageWindow {
    pub fn on_pull(&mut self, round: RoundId, weight: f32, now: Micros) {
        if now > std::mem::replace(&mut self.asked_at, now) + HEALING {
            (self.extra, self.began_at) = (0.0, now);
        }
        if self.awaited.is_empty() {
            self.lone = Some(round);
        }
        self.awaited.push((round, now, weight));
    }

    /// In each round trip, quick pages add one to a window that is in use, or several if it is urgent.
    /// Late ones take up to half of it.
    pub fn on_page(&mut self, round: RoundId, path: Path, now: Micros) {
        let Some(&(_, asked_at, _)) = self.awaited.iter().find(|it| it.0 == round) else { return };
        let took = now.saturating_sub(asked_at);
        let (quickest, came_at) = self.quickest;
        if quickest == 0 || took < quickest || now > came_at + MEMORY {
            self.quickest = (took.max(1), now);
        }
        if self.lone == Some(round) {
            let sample = took.saturating_sub(self.quickest.0).min(OVERDUE);
            self.jitter = ((3 * self.jitter.0 + sample) / 4, now);
        }
        self.delays.rotate_right(1);
        self.delays[0] = took.saturating_sub(self.distance(path));
        let gives_way = !path.is_urgent && now < self.began_at + GIVING_WAY;
        let jitter = if now < self.jitter.1 + MEMORY { self.jitter.0 } else { 0 };
        let standing = self.delays.into_iter().min().unwrap_or(0).saturating_sub(jitter);
        let (delay, target) = (if gives_way { self.delays[0] } else { standing }, path.target());
        let must_pause = gives_way && delay > target && self.size(path) == 1;
        self.opens_at = if must_pause { now + OVERDUE.min(PAUSE_PER_DELAY * delay) } else { 0 };
        if path.is_too_busy() {
            self.extra = 0.0;
        } else if delay > target {
            self.extra = (self.extra - (delay - target) as f32 / (2 * delay) as f32).max(0.0);
        } else if self.room(path, now) <= self.extra as usize / 2 {
            self.extra += ((target / TARGET) as f32 / (1.0 + self.extra)).min(1.0);
        }
    }

    /// The page has come, or never will.
    pub fn forget(&mut self, round: RoundId) {
        self.awaited.retain(|it| it.0 != round);
    }

    /// In full pages, however late they are.
    pub fn pages_awaited(&self) -> f32 {
        self.awaited.iter().map(|it| it.2).sum()
    }

    pub fn has_room_for(&self, recovery_loop: usize, path: Path, now: Micros) -> bool {
        let ahead = self.waiting.iter().take_while(|&&it| it != recovery_loop).count();
        ahead < self.room(path, now)
    }

    /// False if the loop must wait in the queue. Without one, the loop that got a page would always be the first to ask again.
    pub fn take_turn(&mut self, recovery_loop: usize, path: Path, now: Micros) -> bool {
        let has_room = self.has_room_for(recovery_loop, path, now);
        if has_room {
            self.leave_queue(recovery_loop);
        } else if !self.waiting.contains(&recovery_loop) {
            self.waiting.push_back(recovery_loop);
        }
        has_room
    }

    pub fn leave_queue(&mut self, recovery_loop: usize) {
        self.waiting.retain(|&it| it != recovery_loop);
    }

    /// The loops in the queue that have room now.
    pub fn admitted(&self, path: Path, now: Micros) -> impl Iterator<Item = usize> {
        self.waiting.iter().copied().take(self.room(path, now))
    }

    /// The first round trips that a node times may have waited for a handshake, so pages must bear them out.
    fn distance(&self, path: Path) -> Micros {
        path.distance.min(self.quickest.0)
    }

    fn size(&self, path: Path) -> usize {
        let distance = self.distance(path);
        // A short distance may still be a queue, which more pages would keep from draining.
        let when_well = distance.saturating_sub(BEAT) / PAGE_TIME;
        let to_fill_link = if path.is_too_busy() { distance / BEAT } else { when_well };
        1 + to_fill_link as usize + self.extra as usize
    }

    fn room(&self, path: Path, now: Micros) -> usize {
        let counted = self.awaited.iter().filter(|it| now < it.1 + self.distance(path) + OVERDUE);
        let pages = counted.map(|it| it.2).sum::<f32>() as usize;
        if now < self.opens_at { 0 } else { self.size(path).saturating_sub(pages) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies for a second from a peer that sends a page in each `gap`. Gives how many came, and the longest that one queued.
    fn copy(gap: Micros, path: Path) -> (u64, Micros) {
        copy_with_jitter(gap, path, 0..1_000_000, |_| 0)
    }

    /// Counts only what is asked for within `span`. A page is delayed by `jitter` of the time at which it is sent.
    fn copy_with_jitter(
        gap: Micros,
        path: Path,
        span: std::ops::Range<Micros>,
        jitter: impl Fn(Micros) -> Micros,
    ) -> (u64, Micros) {
        let (mut window, mut coming) = (PageWindow::default(), VecDeque::new());
        let (mut now, mut sent_at, mut asked, mut pages, mut longest) = (0, 0, 0, 0, 0);
        while now < span.end {
            while window.has_room_for(0, path, now) {
                (asked, sent_at) = (asked + 1, sent_at.max(now) + gap);
                window.on_pull(asked, 1.0, now);
                coming.push_back((asked, sent_at + path.distance + PAGE_TIME + jitter(sent_at)));
                if span.contains(&now) {
                    longest = longest.max(sent_at - now);
                }
            }
            let Some((round, came_at)) = coming.pop_front() else {
                now += TARGET;
                continue;
            };
            (now, pages) = (came_at.max(now), pages + u64::from(span.contains(&now)));
            window.on_page(round, path, now);
            window.forget(round);
        }
        (pages, longest)
    }

    #[test]
    fn a_link_of_any_width_is_kept_busy_with_a_short_queue() {
        for gap in [100, 500, 2_000] {
            let (pages, longest) = copy(gap, Path::default());
            assert!(pages * gap > 900_000 && longest < 2 * TARGET, "{gap}: {pages}, {longest}");
        }
    }

    #[test]
    fn a_narrow_link_is_left_mostly_free_but_only_for_a_time() {
        assert_eq!(copy(19_000, Path::default()).0, 13);
        let (mut window, path, mut now) = (PageWindow::default(), Path::default(), 0);
        while now == 0 || !window.has_room_for(0, path, now) {
            window.on_pull(1, 1.0, now + OVERDUE);
            now += 2 * OVERDUE;
            window.on_page(1, path, now);
            window.forget(1);
        }
        assert_eq!(now, GIVING_WAY);
    }

    /// From 5 to 25 ms, whatever is asked for.
    fn jitter(at: Micros) -> Micros {
        5_000 + at.wrapping_mul(0x9e37_79b9_7f4a_7c15) / (1 << 32) % 20_000
    }

    #[test]
    fn jitter_is_not_taken_for_a_queue() {
        let (path, span) = (Path { distance: 2_000, ..Path::default() }, HEALING..2 * HEALING);
        let (pages, _) = copy_with_jitter(500, path, span, jitter);
        assert!(pages > 1_500, "{pages}");
    }

    #[test]
    fn nor_is_a_queue_allowed_for_jitter_that_has_ended() {
        let (path, span) = (Path::default(), HEALING + 2 * MEMORY..2 * HEALING);
        let ending = |at| if at < HEALING { jitter(at) } else { 0 };
        let (_, longest) = copy_with_jitter(500, path, span, ending);
        assert!(longest < 2 * TARGET, "{longest}");
    }

    #[test]
    fn distance_is_not_taken_for_a_queue() {
        assert!(copy(1_000, Path { distance: 100_000, ..Path::default() }).0 > 500);
    }

    #[test]
    fn a_recovery_that_writes_await_fills_even_a_busy_link() {
        let condition = Condition { pressure: Condition::FULL, ..Condition::default() };
        let (pages, longest) = copy(500, Path { condition, is_urgent: true, distance: 0 });
        assert!(pages > 1_900 && longest < OVERDUE, "{pages}, {longest}");
    }

    #[test]
    fn nor_does_it_give_way_to_a_peer_that_sheds_load() {
        let condition = Condition { pressure: Condition::FULL + 50, ..Condition::default() };
        assert!(condition.shed_percent() > 0);
        assert!(copy(500, Path { condition, is_urgent: true, distance: 0 }).0 > 1_900);
    }

    #[test]
    fn a_busy_peer_is_asked_for_one_page_at_a_time() {
        let condition = Condition { pressure: 1, ..Condition::default() };
        assert_eq!(copy(500, Path { condition, ..Path::default() }).1, 500);
    }

    #[test]
    fn the_pages_of_small_shards_share_the_room_of_one() {
        let mut window = PageWindow::default();
        let asked = (0..100).take_while(|&round| {
            window.on_pull(round, 0.125, 0);
            window.has_room_for(0, Path::default(), 0)
        });
        assert_eq!(asked.count(), 7);
    }

    #[test]
    fn loops_take_turns_and_an_overdue_page_holds_up_nobody() {
        let (mut window, path) = (PageWindow::default(), Path::default());
        window.on_pull(1, 1.0, 0);
        assert!(!window.take_turn(2, path, 0) && !window.take_turn(1, path, 0));
        assert_eq!(window.admitted(path, OVERDUE - 1).count(), 0);
        assert_eq!(Vec::from_iter(window.admitted(path, OVERDUE)), [2]);
        assert!(!window.has_room_for(0, path, OVERDUE));
        window.leave_queue(2);
        assert!(window.has_room_for(1, path, OVERDUE));
    }
}
