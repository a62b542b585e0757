//! Tells the log of what others can cause at will, seldom enough that they cannot fill it.

type Micros = u64;

const LOG_INTERVAL: Micros = 60_000_000;

#[derive(Default)]
pub struct Throttle {
    counted: u64,
    logged: u64,
    quiet_until: Micros,
}

impl Throttle {
    /// Takes the total since the node started, and gives how many to log now.
    pub fn due(&mut self, total: u64, now: Micros) -> Option<u64> {
        self.counted = total;
        (total > self.logged && now >= self.quiet_until).then(|| {
            self.quiet_until = now + LOG_INTERVAL;
            total - std::mem::replace(&mut self.logged, total)
        })
    }

    /// The same, for one more.
    pub fn count(&mut self, now: Micros) -> Option<u64> {
        self.due(self.counted + 1, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_is_logged_at_once_and_the_rest_a_minute_later() {
        let mut throttle = Throttle::default();
        let looks = [(0, 1), (1, 2), (200, 61), (200, 62), (200, 200)];
        let due = looks.map(|(total, second)| throttle.due(total, second * 1_000_000));
        assert_eq!(due, [None, Some(1), None, Some(199), None]);
    }
}
