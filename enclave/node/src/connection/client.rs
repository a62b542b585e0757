//! One client's connection.

use pawl_core::Micros;
use pawl_resp::Session;

use super::Stream;
use super::shedder::Backlog;
use super::slow_clients::Lag;

pub(crate) struct Client {
    /// `None` once it has failed. The slot stays taken until its last operation ends, so that no
    /// outcome can reach a later client.
    pub stream: Option<Stream>,
    pub session: Session,
    pub output: Vec<u8>,
    pub lag: Option<Lag>,
    pub backlog: Backlog,
    /// The client has sent all that it will, but may still be reading.
    pub is_finished: bool,
    /// When it was last read, or else the earliest that it can have connected.
    pub read_at: Option<Micros>,
    /// How many workers took clients when this one was last placed.
    pub placed_among: usize,
    /// The worker that it goes to, once its requests under way have been answered.
    pub moving_to: Option<usize>,
    pub is_ready: bool,
    pub is_touched: bool,
}

impl Client {
    pub fn new(stream: Stream, id: u64, placed_among: usize) -> Client {
        Client {
            stream: Some(stream),
            session: Session::new(id),
            output: Vec::new(),
            lag: None,
            backlog: Backlog::default(),
            is_finished: false,
            read_at: None,
            placed_among,
            moving_to: None,
            is_ready: false,
            is_touched: false,
        }
    }

    pub fn can_resume(&self) -> bool {
        self.session.waits_for_output() && self.output.is_empty()
    }

    pub fn can_read(&self) -> bool {
        self.stream.as_ref().is_some_and(Stream::is_readable)
            && !self.is_finished
            && self.moving_to.is_none()
            && self.session.wants_input()
    }

    /// Only logging in ends a stranger's lag. Anyone else's starts again with each reply taken.
    pub fn lag(
        &self,
        needs_login: bool,
        is_sent: bool,
        has_read: bool,
        now: Micros,
    ) -> Option<Lag> {
        let is_stranger = needs_login && self.session.is_anonymous();
        let input_bytes = self.session.buffered_bytes();
        let is_mid_request = input_bytes > 0 && self.session.is_idle();
        (self.stream.is_some() && (is_stranger || is_mid_request || !is_sent)).then(|| Lag {
            since: self.lag.filter(|_| is_stranger || !has_read).map_or(now, |lag| lag.since),
            held_bytes: input_bytes + self.output.capacity(),
        })
    }

    /// True once nothing is left to send.
    pub fn send(&mut self) -> bool {
        match self.stream.as_mut().map(|stream| stream.write(&mut self.output)) {
            Some(Ok(false)) => return false,
            Some(Ok(true)) | None => {}
            Some(Err(_)) => self.stream = None,
        }
        self.output.clear();
        true
    }
}
