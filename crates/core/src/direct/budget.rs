//! Limits hedges to a share of the traffic. When every node is slow, every request is late, and
//! sending each of them again would turn an overload into a collapse.

use crate::Micros;

const WINDOW: Micros = 5_000_000;
/// A client that is nearly idle must still be able to find out which nodes a fault has taken.
const ALWAYS_ALLOWED: u32 = 16;
const REQUESTS_PER_HEDGE: u32 = 10;

/// Each kind earns its own hedges. A write costs the nodes many times what a read does, and there
/// are few enough of them that the reads' budget would pay for two more copies of every one.
#[derive(Clone, Copy)]
pub(super) enum Hedged {
    Peek,
    Relay,
}

#[derive(Clone, Default)]
pub(super) struct Budgets([Budget; 2]);

/// Counts over this window and the last.
#[derive(Clone, Default)]
pub(super) struct Budget {
    window_began: Micros,
    requests: [u32; 2],
    hedges: [u32; 2],
}

impl Budgets {
    pub fn of(&mut self, hedged: Hedged) -> &mut Budget {
        &mut self.0[hedged as usize]
    }
}

impl Budget {
    pub fn on_request(&mut self, now: Micros) {
        if now.abs_diff(self.window_began) >= WINDOW {
            let (requests, hedges) = ([0, self.requests[0]], [0, self.hedges[0]]);
            *self = Budget { window_began: now, requests, hedges };
        }
        self.requests[0] = self.requests[0].saturating_add(1);
    }

    /// False if there is no room for another hedge.
    pub fn spend(&mut self) -> bool {
        let earned = self.requests.iter().map(|count| count / REQUESTS_PER_HEDGE).sum::<u32>();
        let has_room = self.hedges.iter().sum::<u32>() < ALWAYS_ALLOWED + earned;
        self.hedges[0] += u32::from(has_room);
        has_room
    }
}
