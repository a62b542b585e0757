//! One client's connection.

use std::io::ErrorKind;

use mio::Registry;
use mio::event::Event;
use pawl_core::{LONGEST_UNREAD, Micros};
use pawl_resp::{Activity, HangUp, Lag, Session, Transport};
use pawl_trust::{Delivery, Linger};

use super::gathering::Gathering;
use super::shedder::Backlog;
use super::{Stream, TLS_BYTES};

pub(crate) struct Client {
    /// `None` once it has failed. The slot stays taken until its last operation ends, so that no
    /// outcome can reach a later client.
    pub stream: Option<Stream>,
    pub session: Session,
    pub output: Vec<u8>,
    gathering: Gathering,
    pub lag: Option<Lag>,
    pub backlog: Backlog,
    /// The client has sent all that it will, but may still be reading.
    pub is_finished: bool,
    /// The earliest that it can have sent a command, as far as the listener can tell.
    pub connected_at: Micros,
    pub activity: Activity,
    /// The earliest that its input can have come, until this worker has first read it.
    unread_since: Option<Micros>,
    /// How many workers took clients when this one was last placed.
    pub placed_among: usize,
    /// The worker that it goes to, once its requests under way have been answered.
    pub moving_to: Option<usize>,
    /// Set once its commands have ended. Its input is discarded from then on.
    linger: Option<Linger>,
    /// The pause of its writes has ended, and its session has yet to go on.
    pub is_unpaused: bool,
    pub is_ready: bool,
    pub is_touched: bool,
}

impl Client {
    pub fn new(stream: Stream, id: u64, connected_at: Micros, placed_among: usize) -> Client {
        Client {
            session: Session::new(id).at(stream.peer_address()),
            stream: Some(stream),
            output: Vec::new(),
            gathering: Gathering::default(),
            lag: None,
            backlog: Backlog::default(),
            is_finished: false,
            connected_at,
            activity: Activity::default(),
            unread_since: None,
            placed_among,
            moving_to: None,
            linger: None,
            is_unpaused: false,
            is_ready: false,
            is_touched: false,
        }
    }

    /// `earliest` is what this worker knows of when a connection can have been made or handed over. One that
    /// was between two workers in a stall has been told of it by neither.
    pub fn join(&mut self, registry: &Registry, slot: usize, mut earliest: Micros) {
        self.stream.take_if(|stream| stream.register(registry, slot).is_err());
        (self.is_ready, self.moving_to) = (false, None);
        if self.activity.read_at().is_none() {
            earliest = earliest.min(self.connected_at);
            self.activity.on_read(earliest);
        }
        let since = self.unread_since.map_or(earliest, |left_at| left_at.min(earliest));
        self.unread_since = Some(since).filter(|_| self.can_read());
    }

    /// For another worker, in the turn that began at `now`.
    pub fn leave(&mut self, registry: &Registry, now: Micros) {
        self.stream.take_if(|stream| stream.deregister(registry).is_err());
        self.unread_since.get_or_insert(now);
    }

    pub fn on_event(&mut self, event: &Event, now: Micros) {
        let Some(stream) = &mut self.stream else { return };
        stream.on_event(event);
        if event.is_error() || event.is_write_closed() {
            self.session.on_hang_up(HangUp::Full);
        } else if event.is_read_closed() {
            self.on_end_of_input(now);
        } else if !self.session.wants_input() {
            self.look_for_end_of_tls(now);
        }
    }

    /// A client that gives up may end TLS and keep its socket open. No event tells that from other input.
    pub fn look_for_end_of_tls(&mut self, now: Micros) {
        let is_worth_a_look = self.session.hang_up() == HangUp::None
            && self.activity.may_have_writes(&self.session, now)
            && !(self.linger.is_some() || self.session.is_direct());
        match self.stream.as_mut().filter(|_| is_worth_a_look).map(Stream::read_ahead) {
            Some(Err(end)) if end.kind() == ErrorKind::UnexpectedEof => self.on_end_of_input(now),
            Some(Err(_)) => self.on_failed(),
            Some(Ok(())) | None => {}
        }
    }

    /// What comes before that end may be unread.
    pub fn on_end_of_input(&mut self, now: Micros) {
        self.activity.on_hang_up(&mut self.session, HangUp::HalfOrFull, now);
    }

    /// Comes before its session is given an outcome.
    pub fn look_for_giving_up(&mut self, now: Micros) {
        self.look_for_silence(now);
        if !self.session.is_direct() {
            let in_socket = || self.stream.as_ref().map_or(0, |it| it.unread().in_socket);
            self.activity.pause_writes_if_unsure(&mut self.session, in_socket, now);
        }
    }

    /// See [`Activity::review_pause`].
    pub fn review_pause(&mut self, has_sent: bool, now: impl FnOnce() -> Micros) -> Option<Micros> {
        if !self.session.are_writes_paused() {
            return None;
        }
        let now = now();
        self.look_for_silence(now);
        let failed = Delivery { is_reset: true, ..Delivery::default() };
        let delivery = self.stream.as_ref().map_or(failed, Stream::delivery);
        let again_at = self.activity.review_pause(&mut self.session, has_sent, delivery, now);
        self.is_unpaused = !self.session.are_writes_paused();
        again_at
    }

    /// A direct client's calls do not wait for one another.
    fn look_for_silence(&mut self, now: Micros) {
        if !self.session.is_direct()
            && self.activity.take_silence_check(now)
            && self.stream.as_ref().is_some_and(Stream::has_gone_silent)
        {
            self.session.on_hang_up(HangUp::Full);
        }
    }

    /// Its input has been waiting for a turn since `queued_at`, and a new connection's may be as old as that is.
    pub fn on_turn(&mut self, queued_at: Micros, now: Micros) {
        if now > self.unread_since.take().unwrap_or(queued_at) + LONGEST_UNREAD {
            self.session.on_held_up();
        }
    }

    /// For one that is to start no more commands, and has none left. See [`Linger::goes_on`].
    pub fn lingers(&mut self, now: Micros) -> bool {
        self.stream.as_mut().is_some_and(|it| it.lingers(self.linger.get_or_insert_default(), now))
    }

    /// Once it no longer [lingers](Self::lingers).
    pub fn close(&mut self) {
        if let Some(stream) = self.stream.take() {
            stream.close();
        }
    }

    pub fn on_failed(&mut self) {
        self.stream = None;
        self.session.on_hang_up(HangUp::Full);
    }

    pub fn review_busy(&mut self, now: Micros) {
        // It is not read until it has moved, and a watch can put that off for an hour.
        if self.moving_to.is_some() && self.stream.as_ref().is_some_and(Stream::is_readable) {
            self.unread_since.get_or_insert(now);
        }
        let is_busy = !self.session.is_idle() || self.can_read();
        self.activity.set_busy(is_busy, || now);
    }

    pub fn can_resume(&self) -> bool {
        self.is_unpaused || (self.session.waits_for_output() && self.output.is_empty())
    }

    pub fn can_read(&self) -> bool {
        self.stream.as_ref().is_some_and(Stream::is_readable)
            && !self.is_finished
            && self.linger.is_none()
            && self.moving_to.is_none()
            && self.session.wants_input()
    }

    pub fn lag(
        &self,
        needs_login: bool,
        is_sent: bool,
        has_read: bool,
        now: Micros,
    ) -> Option<Lag> {
        let (stream, is_stranger) =
            (self.stream.as_ref()?, needs_login && self.session.is_anonymous());
        let transport = Transport {
            is_stranger,
            // Connections cost a stranger nothing, so each one counts even if it is idle.
            unread_bytes: stream.unread_bytes() + if is_stranger { TLS_BYTES } else { 0 },
            unsent_bytes: if is_sent { 0 } else { self.output.capacity() + stream.unsent_bytes() },
            waiting_bytes: self.session.waiting_bytes(),
            has_read,
        };
        Lag::of(&self.session, transport, self.lag, now)
    }

    pub fn has_unsent(&self) -> bool {
        !self.output.is_empty() || self.stream.as_ref().is_some_and(|it| it.unsent_bytes() > 0)
    }

    /// Whether it lags only because this node holds its replies back, or has not read the rest of its request.
    ///
    /// A client that trickles can keep up either state. So that excuses it only for a moment, or until it
    /// is first read.
    pub fn awaits_its_turn(&mut self, needs_login: bool, now: Micros) -> bool {
        let is_withheld = self.withholds_until(now).is_some();
        let (Some(stream), Some(lag)) = (&self.stream, self.lag) else { return false };
        if (needs_login && self.session.is_anonymous()) || self.session.waiting_bytes() > 0 {
            return false;
        }
        let is_recent = now < lag.settles_at();
        let is_unread = self.activity.read_at() <= Some(lag.since);
        if self.has_unsent() {
            return is_withheld && (is_recent || (is_unread && self.is_ready));
        }
        let will_be_read =
            self.session.wants_input() && !self.is_finished && self.moving_to.is_none();
        will_be_read && (is_recent || is_unread) && stream.unread().in_socket > 0
    }

    /// See [`Gathering::until`].
    pub fn gathers_until(&mut self, is_strained: bool, now: Micros) -> Option<Micros> {
        let may_wait = is_strained && self.lag.is_none() && !self.session.are_writes_paused();
        let unanswered = if may_wait { self.session.replies_to_come() } else { 0..0 };
        self.gathering.until(unanswered, self.output.len(), now)
    }

    pub fn withholds_until(&mut self, now: Micros) -> Option<Micros> {
        let unread = || self.stream.as_ref().map(Stream::unread).unwrap_or_default();
        self.session.withholds_until(unread, now)
    }

    /// True once nothing is left to send.
    pub fn send(&mut self) -> bool {
        match self.stream.as_mut().map(|stream| stream.write(&mut self.output)) {
            Some(Ok(false)) => return false,
            Some(Ok(true)) | None => {}
            Some(Err(_)) => self.on_failed(),
        }
        self.output.clear();
        true
    }
}

#[cfg(test)]
mod tests {
    use mio::Poll;

    use super::*;

    const START: Micros = 10 * LONGEST_UNREAD;

    /// A client that has had its first turn, and has no more input.
    fn settled(poll: &Poll) -> (Client, std::net::TcpStream) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let far = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let near = listener.accept().unwrap().0;
        near.set_nonblocking(true).unwrap();
        let stream = Stream::new(mio::net::TcpStream::from_std(near), None).unwrap();
        let mut client = Client::new(stream, 1, START, 1);
        client.join(poll.registry(), 0, START);
        client.on_turn(START, START);
        client.stream.as_mut().unwrap().read(&mut [0; 64], |_, _| {}).unwrap();
        assert!(!client.can_read() && !client.session.is_held_up());
        (client, far)
    }

    #[test]
    fn a_slow_client_is_excused_while_the_node_has_yet_to_read_it() {
        let mut poll = Poll::new().unwrap();
        let (mut client, mut far) = settled(&poll);
        let lag = Lag { since: 2 * START, held_bytes: 1 };
        client.lag = Some(lag);
        assert!(!client.awaits_its_turn(false, lag.since));

        std::io::Write::write_all(&mut far, b"the rest").unwrap();
        while client.stream.as_ref().unwrap().unread().in_socket == 0 {
            poll.poll(&mut mio::Events::with_capacity(1), None).unwrap();
        }
        let excuses = |client: &mut Client| {
            [lag.settles_at() - 1, lag.settles_at()].map(|now| client.awaits_its_turn(false, now))
        };
        assert_eq!(excuses(&mut client), [true, true]);
        assert!(!client.awaits_its_turn(true, lag.since), "a stranger has no excuse");

        // It has been read since, so it only trickles.
        client.activity.on_read(lag.since + 1);
        assert_eq!(excuses(&mut client), [true, false]);

        client.output.extend(b"a reply that it does not take");
        assert_eq!(excuses(&mut client), [false, false]);
    }

    #[test]
    fn input_that_has_waited_too_long_for_its_turn_is_held_up() {
        for (waited, is_refused) in [(LONGEST_UNREAD, false), (LONGEST_UNREAD + 1, true)] {
            let (mut client, _far) = settled(&Poll::new().unwrap());
            client.on_turn(2 * START, 2 * START + waited);
            assert_eq!(client.session.is_held_up(), is_refused);
        }
    }

    #[test]
    fn so_is_that_of_a_client_whose_move_has_waited_for_a_watch() {
        let [mut old, new] = [(); 2].map(|()| Poll::new().unwrap());
        let (mut client, mut far) = settled(&old);
        client.moving_to = Some(1);
        std::io::Write::write_all(&mut far, b"SET a 1\r\n").unwrap();
        let mut events = mio::Events::with_capacity(1);
        while !client.stream.as_ref().unwrap().is_readable() {
            old.poll(&mut events, None).unwrap();
            events.iter().for_each(|event| client.on_event(event, 2 * START));
        }
        client.review_busy(2 * START);
        let now = 2 * START + LONGEST_UNREAD + 1;
        client.leave(old.registry(), now);
        client.join(new.registry(), 0, now);
        client.on_turn(now, now);
        assert!(client.session.is_held_up());
    }

    #[test]
    fn so_is_that_of_a_client_that_has_long_been_between_two_workers() {
        for (waited, is_refused) in [(LONGEST_UNREAD, false), (LONGEST_UNREAD + 1, true)] {
            let [old, new] = [(); 2].map(|()| Poll::new().unwrap());
            let (mut client, _far) = settled(&old);
            client.leave(old.registry(), 2 * START);
            let now = 2 * START + waited;
            client.join(new.registry(), 0, now);
            client.on_turn(now, now);
            assert_eq!(client.session.is_held_up(), is_refused);
        }
    }
}
