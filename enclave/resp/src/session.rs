//! One client's connection, from the bytes that it sends to the bytes that it is sent.
//!
//! Commands enter the pipeline in the order they came, and those on one key take turns there. One for which it has
//! no room stays unread in the input, and so do all behind it. One that this node answers alone, an error included,
//! waits for the pipeline to empty. So no reply is ever queued, and the protocol never changes under a running
//! command. A command that is put off with `TRYAGAIN` does not wait, since an overloaded node must get through its
//! input. Nor does a bare `PING`, which libraries send among their callers' commands.

use std::mem;
use std::net::SocketAddr;
use std::ops::Range;

use pawl_core::{
    CallId, CallReply, Failure, Key, LastAnswer, Micros, Operation, Outcome, ShardId, Sightings,
    WatchAnswer, Write,
};

use smallvec::smallvec;

use crate::answer::answer;
use crate::bars::{Arrival, Hold};
use crate::command::{Command, Keyed, Listed, Local, Verb, is};
use crate::connection::Connection;
use crate::diagnostics::CommandOutline;
use crate::direct::Direct;
use crate::hang_up::HangUp;
use crate::hold_up::HoldUp;
use crate::keyed::Operations;
use crate::pipeline::{Pipeline, Plan, Shape, Verdict};
use crate::refusal::Refusal;
use crate::request::{self, Malformed, Remainder, Request};
use crate::{Binding, DIRECT_FORMAT, Isolation, Server, denial, encode_frame, keyed, scan, watch};

/// In every call, `out` is the connection's unsent output, and replies are appended to it.
pub struct Session {
    connection: Connection,
    pipeline: Pipeline<Running>,
    /// Set once the client has left RESP.
    direct: Option<Box<Direct>>,
    /// Input that could not be used when it came, from `leftover_start` on.
    leftover: Vec<u8>,
    leftover_start: usize,
    discarding: Remainder,
    awaiting: Awaiting,
    /// The connection closes as soon as the input that has come is answered.
    turned_away: Option<TurnedAway>,
    stride: scan::Stride,
    /// How many bytes of input have been dealt with.
    place: u64,
    /// Whether a quorum has answered a [`Running::PasswordCheck`], until its login is taken up again.
    is_password_checked: Option<bool>,
    /// A `PAWL.WATCH` has no reply yet. The pipeline is empty meanwhile.
    is_watching: bool,
    /// These three are for [`crate::hang_up`].
    hang_up: HangUp,
    has_written: bool,
    are_writes_paused: bool,
    /// A read's turn has come while `out` was long.
    has_reads_to_resume: bool,
    hold_up: HoldUp,
}

/// The input that has reached this machine, and that a session has not been given.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Unread {
    pub in_socket: usize,
    /// The start of a TLS record whose end has not been read.
    pub undecrypted: usize,
}

const MAX_REQUEST_BYTES: usize = 256 << 10;
/// Room for any plain `SET`, so that a client that forgot to log in is told just that.
const MAX_ANONYMOUS_REQUEST_BYTES: usize = 5 << 10;
/// A client that waits for its pipeline is not at fault and must not be dropped. So it is not read
/// beyond this much of a request, and holds little whatever it sends.
pub(crate) const LONG_BYTES: usize = 32 << 10;
/// No command starts while this much output is unsent.
const MAX_UNSENT_BYTES: usize = 64 << 10;

enum Running {
    Keyed(keyed::Asked),
    Scan(Box<scan::Scan>),
    Welcome,
    /// A read that shows whether the next command's password is wrong. It has no reply.
    PasswordCheck,
    PutOff(Refusal),
    Ping,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaiting {
    Input,
    Pipeline,
    Output,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TurnedAway {
    CutOff,
    /// See [`Binding::Outdated`].
    Outdated,
}

/// Why a command did not start.
enum NotRun {
    Yet,
    Refused(Refusal),
}

impl Session {
    /// The client sees `id` in `HELLO` and `CLIENT ID`.
    pub fn new(id: u64) -> Session {
        Session {
            connection: Connection::new(id),
            pipeline: Pipeline::new(),
            direct: None,
            leftover: Vec::new(),
            leftover_start: 0,
            discarding: Remainder::default(),
            awaiting: Awaiting::Input,
            turned_away: None,
            stride: scan::Stride::default(),
            place: 0,
            is_password_checked: None,
            is_watching: false,
            hang_up: HangUp::None,
            has_written: false,
            are_writes_paused: false,
            has_reads_to_resume: false,
            hold_up: HoldUp::NONE,
        }
    }

    /// Where its client is, for `CLIENT INFO`.
    pub fn at(mut self, address: Option<SocketAddr>) -> Session {
        self.connection.labels.address = address;
        self
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.connection.labels.address
    }

    /// Takes the server's count from before the connection was made. See [`Server::binding`].
    pub fn on_connected(&mut self, at: Sightings) {
        self.connection.labels.connected_at = at;
    }

    /// Takes all of `bytes`. Memory is bounded if new ones come only while [`Self::wants_input`].
    pub fn receive(&mut self, bytes: &[u8], server: &mut impl Server, out: &mut Vec<u8>) {
        self.pipeline.on_input();
        if self.leftover.is_empty() {
            self.connection.is_in_a_pipeline &= !self.is_idle();
            let used = self.run(bytes, server, out);
            self.leftover.extend_from_slice(&bytes[used..]);
        } else {
            self.leftover.drain(..mem::take(&mut self.leftover_start));
            self.leftover.extend_from_slice(bytes);
            self.resume_input(server, out);
        }
    }

    /// Takes the outcome of an operation that this session submitted.
    pub fn complete(
        &mut self,
        ticket: u32,
        outcome: Outcome,
        server: &mut impl Server,
        out: &mut Vec<u8>,
    ) {
        // The quorum that answered may have brought the news that this login is revoked.
        self.connection.login.refresh(server.access());
        if let Some(direct) = &mut self.direct {
            return direct.on_outcome(ticket, outcome, &self.connection.login, server, out);
        }
        let outcome = self.pipeline.check_for_halt(
            ticket,
            outcome,
            &self.connection.labels.connected_at,
            server,
        );
        let Some(outcome) = outcome else { return };
        self.pipeline.finish(ticket, outcome, server);
        self.advance(server, out);
        if self.awaiting == Awaiting::Pipeline {
            self.resume_input(server, out);
        }
        self.close_if_turned_away();
        if self.pipeline.is_empty() {
            self.pipeline.shrink();
        }
    }

    /// The command on registers that waits for this operation and no other. Ask before [`Self::complete`].
    pub fn command_ending_with(&self, ticket: u32) -> Option<CommandOutline> {
        let (Running::Keyed(asked), key, other_keys) = self.pipeline.ending_with(ticket)? else {
            return None;
        };
        Some(CommandOutline {
            name: asked.verb.name(),
            key: key.clone(),
            other_keys,
            client_address: self.address(),
            client_name: self.connection.labels.name.clone(),
        })
    }

    /// Answers the commands that can be, and begins those whose turn has come.
    fn advance(&mut self, server: &mut impl Server, out: &mut Vec<u8>) {
        self.answer_ended(server, out);
        while self.release(server, out) {
            self.answer_ended(server, out);
        }
    }

    /// A command was judged when it came. This is for what can have changed since.
    fn release(&mut self, server: &mut impl Server, out: &[u8]) -> bool {
        self.has_reads_to_resume = false;
        let login = &self.connection.login;
        self.pipeline.release(server, |shape, operations, server| {
            let mut keys = operations.iter().filter_map(|(_, operation)| operation.key());
            if server.is_out_of_time() {
                Verdict::Refuse(Refusal::Stopping)
            } else if let Err(refusal) = login.require().and_then(|()| {
                keys.try_for_each(|key| keyed::check_access(login, shape.writes, key))
            }) {
                Verdict::Refuse(refusal)
            } else if let Some(refusal) = refusal_after(self.hang_up, operations) {
                Verdict::Refuse(refusal)
            } else if shape.writes && self.are_writes_paused {
                Verdict::Wait
            } else if !shape.writes && out.len() >= MAX_UNSENT_BYTES {
                self.has_reads_to_resume = true;
                Verdict::Wait
            } else {
                Verdict::Begin
            }
        })
    }

    fn answer_ended(&mut self, server: &mut impl Server, out: &mut Vec<u8>) {
        let (replies, login) = (&mut self.connection.replies(out), &self.connection.login);
        let (mut is_held_up, mut unfinished) = (false, None);
        self.pipeline.answer(|running, steps| {
            let mut is_a_wait = matches!(running, Running::Scan(_) | Running::PasswordCheck)
                && self.hold_up.is_long(server.now());
            let result = match running {
                Running::Keyed(asked) if asked.verb.writes() => {
                    answer(&asked, steps, None, replies).map_err(|refusal| match refusal {
                        Refusal::NoQuorum(shard)
                            if server.binding(shard, self.connection.labels.connected_at)
                                == Binding::Outdated =>
                        {
                            self.turned_away = Some(TurnedAway::Outdated);
                            Refusal::Outdated
                        }
                        Refusal::NoQuorum(_) if self.hang_up.calls_off(asked.version) => {
                            refusal_for(self.hang_up)
                        }
                        refusal => refusal,
                    })
                }
                Running::Keyed(asked) => {
                    login.require().and_then(|()| answer(&asked, steps, server.access(), replies))
                }
                Running::Scan(scan) => login.require().and_then(|()| {
                    unfinished =
                        scan.advance(steps, login, &mut self.stride, server.now(), replies)?;
                    Ok(())
                }),
                Running::Welcome => login.require().and_then(|()| {
                    if *steps[0].outcome() != Outcome::Failed(Failure::Lost) {
                        keyed::check(steps)?;
                    }
                    let (direct, welcome) = Direct::enter(None, server);
                    replies.bulk(welcome);
                    self.direct = Some(Box::new(direct));
                    Ok(())
                }),
                Running::PasswordCheck => {
                    let found = keyed::check_rights(steps.iter());
                    is_a_wait |= found.as_ref().is_err_and(Refusal::is_open);
                    self.is_password_checked = Some(found.is_ok());
                    Ok(())
                }
                Running::PutOff(refusal) => Err(refusal),
                Running::Ping => login.require().map(|()| replies.status("PONG")),
            };
            let is_open = result.as_ref().is_err_and(Refusal::is_open);
            if unfinished.is_none() {
                is_held_up |= self.hold_up.on_answer(is_open || is_a_wait, || server.now());
            }
            result.unwrap_or_else(|refusal| {
                denial::report(&refusal, &[], login, server);
                replies.error(match refusal {
                    Refusal::NoQuorum(_) if !server.is_admitted() => Refusal::NotAdmitted,
                    refusal => refusal,
                })
            });
        });
        if is_held_up {
            self.pipeline.hold_writes(Hold::Sent);
        }
        if let Some(scan) = unfinished {
            self.start_batch(scan, server);
        }
    }

    /// Takes the answer to the watch that this session began.
    pub fn end_watch(
        &mut self,
        answer: Result<WatchAnswer, Refusal>,
        server: &mut impl Server,
        out: &mut Vec<u8>,
    ) {
        assert!(mem::take(&mut self.is_watching), "a watch is answered once");
        self.connection.login.refresh(server.access());
        let answer = self.connection.login.require().and(answer);
        if let Err(refusal) = &answer {
            denial::report(refusal, &[b"pawl.watch"], &self.connection.login, server);
        }
        let replies = &mut self.connection.replies(out);
        answer.and_then(|it| watch::answer(it, replies)).unwrap_or_else(|it| replies.error(it));
        if self.hold_up.on_answer(true, || server.now()) {
            self.on_held_up();
        }
        self.resume(server, out);
    }

    /// The server sets this as it ends a watch, and is given it with the next.
    pub fn last_watch_answer(&mut self) -> &mut LastAnswer {
        &mut self.connection.labels.last_watch_answer
    }

    /// Whether its login is still in force. If not, its watch is to be ended.
    pub fn may_go_on_watching(&mut self, server: &impl Server) -> bool {
        self.connection.login.refresh(server.access());
        !self.is_anonymous()
    }

    /// Only a direct client is told, of its own user's keys, and only while it keeps up with its replies.
    pub fn give_hint(
        &mut self,
        shard: ShardId,
        mut keys: Vec<Key>,
        server: &impl Server,
        out: &mut Vec<u8>,
    ) {
        self.connection.login.refresh(server.access());
        keys.retain(|key| self.connection.login.covers(key));
        if self.direct.is_some() && !keys.is_empty() && out.len() < MAX_UNSENT_BYTES {
            encode_frame(out, &(CallId::default(), CallReply::Hint(shard, keys)));
        }
    }

    /// Tells a direct client of any nodes that have been added. One that asks nothing would otherwise
    /// know of no node to dial once the present ones have been retired.
    pub fn give_new_addresses(&mut self, node: &dyn crate::Topology, out: &mut Vec<u8>) {
        if let Some(direct) =
            self.direct.as_mut().filter(|_| self.connection.login.require().is_ok())
        {
            direct.give_new_addresses(Default::default(), node, out);
        }
    }

    /// Tells a direct client that has asked for the epochs of any new eras since. Says whether it did.
    pub fn give_new_eras(&mut self, node: &dyn crate::Replicas, out: &mut Vec<u8>) -> bool {
        let is_logged_in = self.connection.login.require().is_ok();
        self.direct.as_mut().is_some_and(|it| is_logged_in && it.give_new_eras(node, out))
    }

    /// Whether commands are held back because `out` grew long. Once it has been sent, the caller
    /// must call [`Self::resume`].
    pub fn waits_for_output(&self) -> bool {
        self.awaiting == Awaiting::Output || self.has_reads_to_resume
    }

    /// Goes on with the input that has been received already.
    pub fn resume(&mut self, server: &mut impl Server, out: &mut Vec<u8>) {
        self.connection.login.refresh(server.access());
        self.advance(server, out);
        self.resume_input(server, out);
    }

    fn resume_input(&mut self, server: &mut impl Server, out: &mut Vec<u8>) {
        let leftover = mem::take(&mut self.leftover);
        self.leftover_start += self.run(&leftover[self.leftover_start..], server, out);
        if self.leftover_start > LONG_BYTES {
            self.leftover = leftover[mem::take(&mut self.leftover_start)..].to_vec();
        } else if self.leftover_start < leftover.len() {
            self.leftover = leftover;
        } else {
            self.leftover_start = 0;
        }
    }

    /// The input that has come or is waiting may be so old that its client has given up on it, and has
    /// written something else since. So its writes are refused, to the end of what is on its way.
    pub fn on_held_up(&mut self) {
        self.pipeline.hold_writes(Hold::Pipeline);
    }

    /// All that the client has sent and this session has not been given is these bytes. TCP never shows that.
    pub fn on_nothing_in_transit(&mut self, in_socket: usize) {
        let sent = self.place + (self.leftover.len() - self.leftover_start + in_socket) as u64;
        if !self.connection.library.may_queue_commands() && self.pipeline.end_hold_at(sent) {
            self.hold_up.end_if(|| true);
        }
    }

    pub fn is_held_up(&self) -> bool {
        self.pipeline.holds_writes()
    }

    pub fn hang_up(&self) -> HangUp {
        self.hang_up
    }

    /// The server must call off the writes that it has begun, if [`HangUp::calls_off`] now says so.
    pub fn on_hang_up(&mut self, hang_up: HangUp) {
        self.hang_up = self.hang_up.max(hang_up);
    }

    pub(crate) fn refuses_all_writes(&self) -> bool {
        self.is_held_up() || self.hang_up == HangUp::Full
    }

    /// Whether it has ever sent a write.
    pub(crate) fn has_written(&self) -> bool {
        self.has_written
    }

    pub fn are_writes_paused(&self) -> bool {
        self.are_writes_paused
    }

    pub(crate) fn set_writes_paused(&mut self, are_paused: bool) {
        self.are_writes_paused = are_paused;
    }

    /// How many operations the server owes it an outcome for.
    pub(crate) fn under_way(&self) -> usize {
        self.pipeline.under_way()
    }

    /// To be asked each time before `out` is sent. If it gives a time, ask again then, even if `out` is
    /// empty, and go on reading.
    pub fn withholds_until(&mut self, unread: impl Fn() -> Unread, now: Micros) -> Option<Micros> {
        let unused = self.leftover.len() - self.leftover_start;
        self.hold_up.end_if(|| unused == 0 && unread() == Unread::default());
        let arrival = || {
            let Unread { in_socket, undecrypted } = unread();
            let is_in_a_request =
                self.awaiting == Awaiting::Input && (unused > 0 || !self.discarding.is_empty());
            let is_cut_short = in_socket == 0 && (is_in_a_request || undecrypted > 0);
            Arrival {
                bytes: self.place + (unused + in_socket + undecrypted) as u64,
                is_midstream: is_cut_short || in_socket >= LONG_BYTES,
                may_be_shared: !self.connection.library.has_one_caller(),
            }
        };
        let until = self.pipeline.withhold_until(arrival, now);
        self.pipeline.lift_bars(self.place);
        until.filter(|_| !self.waits_for_output() && !self.connection.closing)
    }

    /// False while a command waits to start, and once the connection is to close.
    pub fn wants_input(&self) -> bool {
        self.awaiting == Awaiting::Input && !self.connection.closing
    }

    /// Whether every whole request so far has its reply in `out`.
    pub fn is_idle(&self) -> bool {
        self.awaiting == Awaiting::Input
            && self.pipeline.is_empty()
            && self.unanswered() == 0
            && !self.is_watching
    }

    /// The numbers of the commands whose replies will follow those in `out`. It is empty unless a stock
    /// client's pipeline is running smoothly.
    pub fn replies_to_come(&self) -> Range<u64> {
        match (self.pipeline.unbarred_commands(), self.awaiting) {
            (Some(started), Awaiting::Input) => started,
            (Some(started), Awaiting::Pipeline) => started.start..started.end + 1,
            _ => 0..0,
        }
    }

    /// How many operations have been submitted for commands that have no reply yet.
    pub fn unanswered(&self) -> usize {
        self.direct.as_ref().map_or(self.pipeline.step_count(), |direct| direct.unanswered())
    }

    /// Only a direct client's can need more input before it ends.
    pub fn has_a_write_under_way(&self, now: Micros) -> bool {
        self.direct.as_ref().is_some_and(|it| it.has_a_write_under_way(now))
    }

    /// Whether its client is the library, which follows a node's advice.
    pub fn is_direct(&self) -> bool {
        self.direct.is_some()
    }

    /// Whether no login is in force, as of the last request.
    pub fn is_anonymous(&self) -> bool {
        self.connection.login.require().is_err()
    }

    /// The memory held for input that has not been used yet.
    pub fn buffered_bytes(&self) -> usize {
        self.leftover.capacity()
    }

    /// Whether a long request has partly come, and nothing but its end is awaited.
    pub fn is_in_a_long_request(&self) -> bool {
        self.is_idle() && self.leftover.len() - self.leftover_start > LONG_BYTES
    }

    /// The memory held for values that have been read, and wait behind a slow step.
    pub fn waiting_bytes(&self) -> usize {
        self.pipeline.record_bytes()
    }

    /// Frees that memory. The commands that those values were for are refused.
    pub fn discard_waiting(&mut self) {
        self.pipeline.discard_records();
    }

    /// Whether to close the connection once `out` has been sent.
    pub fn should_close(&self) -> bool {
        self.connection.closing
    }

    /// Starts as many commands as it may, and returns how much of `input` they took.
    fn run(&mut self, input: &[u8], server: &mut impl Server, out: &mut Vec<u8>) -> usize {
        let mut used = 0;
        let was_idle = self.is_idle();
        self.awaiting = loop {
            if self.connection.closing || used == input.len() {
                used = input.len();
                break Awaiting::Input;
            } else if out.len() >= MAX_UNSENT_BYTES {
                break Awaiting::Output;
            }
            self.pipeline.lift_bars(self.place);
            match self.take_request(&input[used..], was_idle && used == 0, server, out) {
                Ok(Ok(length)) => (used, self.place) = (used + length, self.place + length as u64),
                Ok(Err(awaiting)) => break awaiting,
                Err(_) if !self.pipeline.is_empty() => break Awaiting::Pipeline,
                Err(malformed) => {
                    self.connection.replies(out).error(malformed);
                    self.connection.closing = true;
                }
            }
        };
        self.hold_up.set_waiting(self.awaiting == Awaiting::Pipeline, || server.now());
        self.close_if_turned_away();
        used
    }

    fn close_if_turned_away(&mut self) {
        self.connection.closing |= self.turned_away.is_some() && self.awaiting == Awaiting::Input;
    }

    /// Deals with the first request in `input` and returns its length, or what it waits for.
    fn take_request(
        &mut self,
        input: &[u8],
        is_first: bool,
        server: &mut impl Server,
        out: &mut Vec<u8>,
    ) -> Result<Result<usize, Awaiting>, Malformed> {
        if !self.discarding.is_empty() {
            let length = self.discarding.discard(input)?;
            return Ok(if length > 0 { Ok(length) } else { Err(Awaiting::Input) });
        }
        self.connection.login.refresh(server.access());
        if let Some(direct) = &mut self.direct {
            let taken = direct.take_call(input, &self.connection.login, server, out);
            self.connection.closing = taken.is_err();
            return Ok(taken.unwrap_or(Some(input.len())).ok_or(Awaiting::Input));
        }
        if self.is_watching {
            return Ok(Err(Awaiting::Pipeline));
        }
        if matches!(
            self.pipeline.last(),
            Some(Running::Welcome | Running::PasswordCheck | Running::Scan(_))
        ) {
            return Ok(Err(Awaiting::Pipeline));
        }
        let limit = match self.connection.login.require() {
            Ok(()) => MAX_REQUEST_BYTES,
            Err(_) => MAX_ANONYMOUS_REQUEST_BYTES,
        };
        let parsed = request::parse(input, limit)?
            .filter(|(request, length)| !awaits_next_request(request, &input[*length..], limit));
        let Some((request, length)) = parsed else {
            self.connection.is_in_a_pipeline |= !is_first;
            let must_wait = input.len() > LONG_BYTES && !self.pipeline.is_empty();
            return Ok(Err(if must_wait { Awaiting::Pipeline } else { Awaiting::Input }));
        };
        let is_alone = is_first && length == input.len();
        // A command that is taken up again after its reads has been judged already.
        let is_judged = self.is_password_checked.is_some() && length == input.len();
        self.connection.is_in_a_pipeline |= !(is_alone || is_judged);
        let inline: Vec<&[u8]>;
        let words: &[&[u8]] = match &request {
            Request::Array(words) => words,
            Request::Inline(words) => {
                inline = words.iter().map(Vec::as_slice).collect();
                &inline
            }
            Request::Oversized(..) => &[],
        };
        let (result, remainder) = match &request {
            Request::Array(_) | Request::Inline(_) => {
                (self.start(words, is_alone, server, out), None)
            }
            Request::Oversized(Refusal::RequestTooLarge(limit), rest) if self.is_anonymous() => {
                let refusal = match self.connection.login.last_user() {
                    Some(_) => Refusal::NotAuthenticated,
                    None => Refusal::TooLargeBeforeLogin(*limit),
                };
                (Err(refusal.into()), Some(*rest))
            }
            Request::Oversized(refusal, remainder) => {
                (Err(refusal.clone().into()), Some(*remainder))
            }
        };
        match result {
            Ok(()) => {}
            Err(NotRun::Refused(refusal)) if self.pipeline.is_empty() => {
                denial::report(&refusal, words, &self.connection.login, server);
                self.connection.replies(out).error(refusal);
                self.discarding = remainder.unwrap_or_default();
            }
            Err(_) => return Ok(Err(Awaiting::Pipeline)),
        }
        server.on_command();
        Ok(Ok(length))
    }

    fn start(
        &mut self,
        words: &[&[u8]],
        is_alone: bool,
        server: &mut impl Server,
        out: &mut Vec<u8>,
    ) -> Result<(), NotRun> {
        let [name, arguments @ ..] = words else { return Ok(()) };
        let is_password_checked = self.is_password_checked.take();
        let Some(command) = Command::named(name) else {
            self.await_empty_pipeline()?;
            return Err(self.refuse_unknown(name).into());
        };
        self.connection.library.on_command(name, command.verb);
        if server.isolation() == Isolation::Total || self.turned_away.is_some() {
            self.turn_away(command, arguments)?;
        }
        if command.needs_authentication() {
            self.connection.login.require()?;
        }
        self.check_multi(command, is_alone)?;
        command.check_arity(arguments)?;
        self.has_written |= command.writes();
        let shards = server.shard_count();
        match command.verb {
            Verb::Scan(_) | Verb::Watch if let Some(cause) = server.refuse_as_unconnected() => {
                return Err(Refusal::of_unconnected(cause).into());
            }
            Verb::Scan(_) | Verb::Watch if server.is_out_of_time() => {
                return Err(Refusal::Stopping.into());
            }
            Verb::Keyed(_) if self.pipeline.is_full(server) => return Err(NotRun::Yet),
            Verb::Keyed(verb) if verb.writes() && self.are_writes_paused => {
                return Err(NotRun::Yet);
            }
            Verb::Keyed(verb) => {
                self.start_keyed(verb, arguments, server)?;
                server.on_keys(verb.keys(arguments));
            }
            Verb::Scan(Listed::Dbsize) if !server.is_proxy() => {
                return Err(Refusal::CountMayBeSummed.into());
            }
            Verb::Scan(verb) => {
                self.await_empty_pipeline()?;
                let replies = &mut self.connection.replies(out);
                if let Some(scan) =
                    scan::Scan::begin(verb, arguments, shards, server.now(), replies)?
                {
                    self.start_batch(scan, server);
                }
            }
            Verb::Watch => {
                self.await_empty_pipeline()?;
                let (last_answer, login) = (*self.last_watch_answer(), &self.connection.login);
                server.begin_watch(watch::parse(arguments, login, shards, last_answer)?)?;
                self.is_watching = true;
            }
            Verb::Direct => {
                self.await_empty_pipeline()?;
                let replicas = server.replicas().ok_or(Refusal::DirectToProxy)?;
                if !is(arguments[0], DIRECT_FORMAT) {
                    return Err(Refusal::DirectFormat.into());
                }
                replicas.on_direct_login();
                if let Some(digest) = arguments.get(1) {
                    let (direct, welcome) = Direct::enter(Some(digest), server);
                    self.connection.replies(out).bulk(welcome);
                    self.direct = Some(Box::new(direct));
                } else {
                    // A new client is told now of a revocation or a halt that only a quorum can show.
                    let read = (replicas.readable_shard(), replicas.check_of_logins());
                    self.pipeline.start(Running::Welcome, smallvec![read], server);
                }
            }
            Verb::Local(Local::Ping)
                if arguments.is_empty()
                    && !(self.pipeline.is_empty() || self.pipeline.is_full(server)) =>
            {
                self.pipeline.start(Running::Ping, Operations::new(), server)
            }
            Verb::Local(verb) => {
                self.await_empty_pipeline()?;
                let answered = self.connection.answer(verb, arguments, server, out);
                if let Err(Refusal::WrongPassword) = answered {
                    return Err(self.refuse_password(is_password_checked, server));
                }
                answered?;
            }
        }
        Ok(())
    }

    /// A node that has only just been cut off does not know it. So it calls a password wrong only after a read,
    /// whose quorum brings it their list of users. The login is then tried again.
    fn refuse_password(&mut self, is_checked: Option<bool>, server: &mut impl Server) -> NotRun {
        let is_in_doubt = if server.may_lack_users() {
            true
        } else if let (None, Some(replicas)) = (is_checked, server.replicas()) {
            let read = (replicas.readable_shard(), replicas.check_of_logins());
            self.pipeline.start(Running::PasswordCheck, smallvec![read], server);
            return NotRun::Yet;
        } else {
            // The members of a halted shard may all have been given old lists.
            is_checked == Some(false)
        };
        server.on_wrong_password();
        NotRun::Refused(if is_in_doubt { Refusal::UnknownPassword } else { Refusal::WrongPassword })
    }

    /// Nothing else is in the pipeline until a scan has been answered.
    fn start_batch(&mut self, scan: scan::Scan, server: &mut impl Server) {
        let operations = scan.operations(self.stride);
        self.pipeline.start(Running::Scan(Box::new(scan)), operations.into(), server);
    }

    fn start_keyed(
        &mut self,
        verb: Keyed,
        arguments: &[&[u8]],
        server: &mut impl Server,
    ) -> Result<(), NotRun> {
        let keys = verb.keys(arguments);
        let argument_bytes = arguments.iter().map(|it| it.len() + size_of::<u32>()).sum();
        let kept = if verb.writes() { keys } else { arguments };
        let kept_bytes = kept.iter().map(|it| it.len() + size_of::<u32>()).sum();
        let (writes, reads) = (verb.writes(), verb.reads(arguments));
        let shape = Shape { writes, reads, argument_bytes, kept_bytes };
        if let Some(refusal) = self.reason_to_put_off(verb, arguments, server) {
            return self.put_off(keys, refusal, server);
        } else if !self.pipeline.admits(keys, shape, server) {
            return Err(NotRun::Yet);
        }
        let login = &self.connection.login;
        let (asked, mut operations) = keyed::parse(verb, arguments, login, server)?;
        if let Some(refusal) = refusal_after(self.hang_up, &operations) {
            return self.put_off(keys, refusal, server);
        }
        // A proxy does not know its user's prefixes, and must not find out halfway through a `DEL`.
        let needs_rights = verb.writes() && operations.len() > 1 && server.is_proxy();
        let mut plan = if needs_rights { Plan::ReadFirst } else { Plan::Run };
        for (index, (shard, operation)) in operations.iter_mut().enumerate() {
            login.stamp(operation);
            let Operation::Write(Write { last_epoch, .. }) = operation else { break };
            match server.binding(*shard, self.connection.labels.connected_at) {
                Binding::To(epoch) => *last_epoch = Some(epoch),
                Binding::Outdated => {
                    // A command gets the refusal of its first step.
                    operations.swap(0, index);
                    plan = Plan::CheckForHalt;
                    break;
                }
            }
        }
        self.pipeline.queue(Running::Keyed(asked), shape, operations, plan, server);
        Ok(())
    }

    fn put_off(
        &mut self,
        keys: &[&[u8]],
        refusal: Refusal,
        server: &mut impl Server,
    ) -> Result<(), NotRun> {
        let was_barred =
            matches!(refusal, Refusal::BehindRefusal | Refusal::BehindHalt | Refusal::OutOfOrder);
        if self.pipeline.is_empty() {
            self.pipeline.bar(keys, was_barred);
            return Err(refusal.into());
        }
        self.pipeline.start(Running::PutOff(refusal), Operations::new(), server);
        self.pipeline.bar(keys, was_barred);
        Ok(())
    }

    fn reason_to_put_off(
        &self,
        verb: Keyed,
        arguments: &[&[u8]],
        server: &mut impl Server,
    ) -> Option<Refusal> {
        let bar = self.pipeline.bar_to(verb.keys(arguments), verb.reads(arguments));
        if matches!(bar, Some(Refusal::OutOfOrder)) {
            bar
        } else if let Some(cause) = server.refuse_as_unconnected() {
            Some(Refusal::of_unconnected(cause))
        } else if server.shed() {
            Some(Refusal::Overloaded)
        } else {
            bar.or(server.is_out_of_time().then_some(Refusal::Stopping)).or((self
                .pipeline
                .holds_writes()
                && verb.writes())
            .then_some(Refusal::HeldUp))
        }
    }

    /// Cluster clients stay with a node that says `TRYAGAIN`. They leave one whose connections close
    /// and cannot be opened again. A person with `redis-cli` can still log in and ask for `INFO`.
    fn turn_away(&mut self, command: &Command, arguments: &[&[u8]]) -> Result<(), NotRun> {
        let is_outdated = self.turned_away == Some(TurnedAway::Outdated);
        let refusal = match command.verb {
            Verb::Local(_) if is_outdated => return Ok(()),
            _ if is_outdated => Refusal::Outdated,
            Verb::Local(Local::Hello | Local::Ping | Local::Client | Local::Cluster) => {
                Refusal::CutOffAtGreeting
            }
            Verb::Local(_) => return Ok(()),
            Verb::Keyed(_) | Verb::Scan(_) | Verb::Watch | Verb::Direct => Refusal::CutOff,
        };
        self.await_empty_pipeline()?;
        self.turned_away.get_or_insert(TurnedAway::CutOff);
        if let (Verb::Keyed(verb), Ok(())) = (command.verb, command.check_arity(arguments)) {
            let bar = self.pipeline.bar_to(verb.keys(arguments), verb.reads(arguments));
            self.pipeline.bar(verb.keys(arguments), false);
            if let Some(refusal @ Refusal::OutOfOrder) = bar {
                return Err(refusal.into());
            }
        }
        Err(refusal.into())
    }

    fn await_empty_pipeline(&self) -> Result<(), NotRun> {
        if self.pipeline.is_empty() { Ok(()) } else { Err(NotRun::Yet) }
    }

    fn refuse_unknown(&mut self, name: &[u8]) -> Refusal {
        if is(name, "MULTI") {
            self.connection.inside_multi = true;
            return Refusal::Multi;
        }
        let ends_multi = is(name, "EXEC") || is(name, "DISCARD");
        if ends_multi && mem::take(&mut self.connection.inside_multi) {
            return Refusal::AfterMulti;
        }
        Refusal::unknown(name)
    }

    /// Libraries send a whole transaction before they read that `MULTI` was refused, and others go on
    /// although they have read it. So nothing is written until it ends. A client that will never send
    /// `EXEC` may still read, one command at a time.
    fn check_multi(&self, command: &Command, is_alone: bool) -> Result<(), Refusal> {
        let leaves = matches!(command.verb, Verb::Local(Local::Quit | Local::Reset));
        if self.connection.inside_multi && !leaves && (command.writes() || !is_alone) {
            return Err(Refusal::InsideMulti);
        }
        Ok(())
    }
}

/// The refusal of `MULTI` must not leave by itself if more of the transaction is on its way. go-redis reads no further, and
/// unless it finds more in its buffer, it leaves the other replies for its next commands to read.
fn awaits_next_request(request: &Request, rest: &[u8], limit: usize) -> bool {
    matches!(request, Request::Array(words) if matches!(words[..], [name] if is(name, "MULTI")))
        && !rest.is_empty()
        && matches!(request::parse(rest, limit), Ok(None))
}

/// For a command that has not begun.
fn refusal_after(hang_up: HangUp, operations: &Operations) -> Option<Refusal> {
    let is_called_off = |(_, it): &(_, Operation)| it.is_write() && hang_up.calls_off(it.version());
    operations.first().is_some_and(is_called_off).then(|| refusal_for(hang_up))
}

/// A client that has hung up in full reads this only if it has closed its half after a long wait.
fn refusal_for(hang_up: HangUp) -> Refusal {
    if hang_up == HangUp::Full { Refusal::HeldUp } else { Refusal::HungUp }
}

impl From<Refusal> for Running {
    fn from(refusal: Refusal) -> Running {
        Running::PutOff(refusal)
    }
}

impl From<Refusal> for NotRun {
    fn from(refusal: Refusal) -> NotRun {
        NotRun::Refused(refusal)
    }
}
