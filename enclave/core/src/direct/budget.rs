//! Limits hedges to a share of the traffic. When every node is slow, every request is late, and
//! sending each of them again would turn an overload into a collapse.

use crate::Micros;

/// A request earns one credit.
const CREDITS_PER_CALL: u64 = 10;
const PERIOD: Micros = 5_000_000;
/// Enough calls for a quiet client to find out, fetch by fetch, which nodes a zone has taken with it.
const PEEKS_IN_RESERVE: u64 = 48;
const RELAYS_IN_RESERVE: u64 = 16;

/// Each kind earns its own hedges. A write costs the nodes many times what a read does, and there
/// are few enough of them that the reads' budget would pay for two more copies of every one.
#[derive(Clone, Copy)]
pub(super) enum Hedged {
    Peek,
    Relay,
}

#[derive(Clone)]
pub(super) struct Budgets([Budget; 2]);

#[derive(Clone)]
pub(super) struct Budget {
    credits: u64,
    /// What it begins with, and may keep for ever.
    reserve: u64,
    period_began: Micros,
}

impl Budgets {
    pub fn new() -> Budgets {
        let reserves = [PEEKS_IN_RESERVE, RELAYS_IN_RESERVE].map(|calls| calls * CREDITS_PER_CALL);
        Budgets(reserves.map(|reserve| Budget { credits: reserve, reserve, period_began: 0 }))
    }

    pub fn of(&mut self, hedged: Hedged) -> &mut Budget {
        &mut self.0[hedged as usize]
    }
}

impl Budget {
    /// Savings above the reserve fade, so that a long calm does not pay for a long storm. Time alone
    /// earns very little, because there may be tens of thousands of clients that are nearly idle.
    pub fn on_request(&mut self, now: Micros) {
        if now.abs_diff(self.period_began) >= PERIOD {
            self.period_began = now;
            self.credits = (self.credits + CREDITS_PER_CALL)
                .min(self.credits.max(self.reserve).midpoint(self.reserve));
        }
        self.credits += 1;
    }

    /// False if there is no room for this many more calls.
    pub fn spend(&mut self, calls: usize) -> bool {
        let left = self.credits.checked_sub(calls as u64 * CREDITS_PER_CALL);
        left.map(|left| self.credits = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_requests_earn_a_hedge_once_the_reserve_is_spent() {
        let mut budgets = Budgets::new();
        let budget = budgets.of(Hedged::Peek);
        assert!(budget.spend(48));
        for _ in 0..10 {
            assert!(!budget.spend(1));
            budget.on_request(0);
        }
        assert!(budget.spend(1));
    }
}
