//! How many of the watches' reads may be under way. A distant cluster needs thousands. On a narrow link so many
//! would time out, and so would the rounds and other requests behind them.

use crate::Micros;

const FEWEST: usize = 16;
const FIRST: usize = 256;
const MOST: usize = 4096;
/// The reads may wait behind each other for one part in so many of their deadline, which grows with the distance.
const QUEUE_PART: Micros = 9;

/// Each backlog has a new one, since its values may be larger.
#[derive(Clone)]
pub(super) struct Window {
    pub size: usize,
    /// Of any read.
    least_time: Micros,
}

impl Default for Window {
    fn default() -> Window {
        Window { size: FIRST, least_time: Micros::MAX }
    }
}

impl Window {
    /// The read was the last of `under_way` when it began. By Little's law that shows how many would fit.
    pub fn on_read(&mut self, under_way: usize, took: Micros, deadline: Micros) {
        self.least_time = self.least_time.min(took);
        let fitting = (under_way as Micros * (self.least_time + deadline / QUEUE_PART)
            / took.max(1)) as usize;
        if fitting < under_way || fitting > self.size {
            self.size = fitting.min(self.size + 1).clamp(FEWEST, MOST);
        }
    }
}
