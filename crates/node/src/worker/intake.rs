//! When a worker looks at its clients.
//!
//! Under a crowd's steady traffic it looks once in each window, and does not let clients wake it in
//! between. A window's reads then share one packet to the peer and one back. Peers are always
//! answered at once, so a request waits for one window at most.

use pawl_core::Micros;

const PERIOD: Micros = 20_000;
/// Among fewer clients than this, those who might fill the window are waiting for it themselves.
const CROWD: usize = 32;

pub(super) struct Intake {
    window: Micros,
    opens_at: Micros,
    is_worth_waiting: bool,
    period_began: Micros,
    arrivals: u64,
}

impl Intake {
    pub fn new(window: Micros) -> Intake {
        Intake { window, opens_at: 0, is_worth_waiting: false, period_began: 0, arrivals: 0 }
    }

    /// How long clients must still wait, if at all.
    pub fn closed_for(&self, now: Micros) -> Option<Micros> {
        (now < self.opens_at).then(|| self.opens_at - now)
    }

    /// Notes that `arrivals` of the worker's `clients` have just been heard.
    pub fn record(&mut self, arrivals: usize, clients: usize, now: Micros) {
        self.arrivals += arrivals as u64;
        let elapsed = now - self.period_began;
        if elapsed >= PERIOD {
            self.is_worth_waiting = clients >= CROWD && self.arrivals * self.window >= elapsed;
            (self.period_began, self.arrivals) = (now, 0);
        }
        if self.is_worth_waiting && arrivals > 0 {
            self.opens_at = now + self.window;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits(clients: usize, gap: Micros) -> bool {
        let mut intake = Intake::new(200);
        let times: Vec<Micros> = (1..=1_000).map(|turn| turn * gap).collect();
        times.iter().for_each(|&now| intake.record(1, clients, now));
        intake.closed_for(1_000 * gap).is_some()
    }

    #[test]
    fn only_a_busy_crowd_is_made_to_wait() {
        assert!(waits(8_000, 50));
        assert!(!waits(8_000, 500));
        assert!(!waits(4, 50));
    }
}
