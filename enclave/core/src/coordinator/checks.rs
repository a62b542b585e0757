//! Early checks: no task sees a reply until a check of its sender's cell has passed that began after its round did.
//!
//! The rounds of one cell share a check, and their requests wait to leave in its packets. [`Pacing`] says when one
//! leaves, and [`Tally`] when it has passed.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use hashbrown::HashSet;

use super::{Coordinator, Shared, Task, Work};
use crate::cell::tally::{Ordinal, Tally};
use crate::flow::timing::{INTERVAL, Pacing};
use crate::protocol::voters::Voters;
use crate::{
    Answer, CellId, CheckRequest, Epoch, Membership, Message, Micros, NodeId, Outbox, OwnProcess,
    ProcessId, Refusal, RoundId, Vote,
};

/// For one cell. Past this, replies are dropped, as a network might drop them.
const MAX_HELD: usize = 65_536;
/// A smaller record takes no more room than the rest of its reply.
const LARGE_BYTES: usize = size_of::<Held>();

#[derive(Clone, Default)]
pub(super) struct Checks {
    /// `None` until the coordinator has seen a snapshot.
    tally: Option<Tally>,
    /// Indexed by cell.
    queues: Vec<Queue>,
    /// The voters whose crash vectors differed from this process's at their last votes.
    differing: Voters,
    /// An empty list, kept for its room.
    spare: Vec<Held>,
}

/// What waits for one cell's checks.
#[derive(Clone, Default)]
struct Queue {
    /// The latest round that needs one, until one has passed, and when that was last asked for.
    wanted: Option<(Ordinal, Micros)>,
    /// The last check.
    begun: Ordinal,
    pacing: Pacing,
    /// These leave with the next check.
    requests: Vec<(NodeId, RoundId, Message)>,
    /// In the order in which they came.
    held: Vec<Held>,
    /// Who has sent a large record in which round, since a check last passed. While none passes, each task asks again
    /// and again, and must not hold a copy for each time.
    large: HashSet<(NodeId, RoundId)>,
}

#[derive(Clone, Hash)]
struct Held {
    from: NodeId,
    process: ProcessId,
    round: RoundId,
    answer: (Epoch, Answer),
}

impl Queue {
    fn want(&mut self, round: Ordinal, now: Micros) {
        self.wanted = Some((self.wanted.map_or(round, |(last, _)| last.max(round)), now));
        if round >= self.begun {
            self.pacing.on_demand();
        }
    }

    /// Whether something needs a check that has not begun. `None` if nothing needs any.
    fn has_demand(&self) -> Option<bool> {
        Some(self.wanted?.0 >= self.begun)
    }
}

impl Checks {
    pub fn wake_at(&self) -> Option<Micros> {
        self.queues.iter().filter_map(|it| it.pacing.due_at(it.has_demand()?)).min()
    }

    /// That of the node's cell, unless a check has passed since this round began.
    fn queue_for(&mut self, node: NodeId, round: Ordinal) -> Option<&mut Queue> {
        let tally = self.tally.as_ref()?;
        let cell = tally.cell_of(node).filter(|&cell| !tally.covers(cell, round))?;
        Some(&mut self.queues[usize::from(cell)])
    }
}

impl Shared {
    /// Whether links have failed to so many voters that no check of the shard's cell can pass. Its requests would
    /// hold up those of other cells. With only one cell there are none, and the voters may be about to return.
    pub(super) fn has_lost_cell_of(&self, shard: &Membership, now: Micros) -> bool {
        let Some(tally) = self.checks.tally.as_ref().filter(|_| self.checks.queues.len() > 1)
        else {
            return false;
        };
        let may_pass =
            |cell| tally.snapshot().cells.is_check(cell, |it| !self.choice.is_unlinked(it, now));
        !shard.can_read(|node| tally.cell_of(node).is_none_or(may_pass))
    }

    /// Sends a request whose reply will need a check. It would gain nothing by leaving ahead of that. Says whether
    /// it has left.
    pub(super) fn send_with_check(
        &mut self,
        (to, round, request): (NodeId, RoundId, Message),
        now: Micros,
        out: &mut dyn Outbox,
    ) -> bool {
        let ordinal = self.unique.ordinal(round).expect("it was drawn here");
        if let Some(queue) = self.checks.queue_for(to, ordinal) {
            queue.want(ordinal, now);
            if to != self.node && ordinal >= queue.begun {
                queue.requests.push((to, round, request));
                return false;
            }
        }
        self.choice.peers.on_request(to, round, now);
        out.send(to, request);
        true
    }
}

impl Coordinator {
    /// Takes a reply, a check or a vote, from this process of that node. Gives what to send back.
    pub fn on_message(
        &mut self,
        (from, process): (NodeId, ProcessId),
        message: Message,
        own: &mut dyn OwnProcess,
        now: Micros,
        out: &mut dyn Outbox,
    ) -> Option<Message> {
        match message {
            Message::Reply { round, reply } => {
                self.follow_process(own, now);
                self.on_reply_from((from, process), round, reply, now, out);
            }
            Message::Check(check) => return check.answer(own).map(Message::Vote),
            Message::Vote(vote) => self.on_vote(from, vote, own, now, out),
            _ => {}
        }
        None
    }

    /// Begins the checks that are due, and sends the requests that have waited for them. Call it whenever
    /// the messages that have gathered are about to leave, and at [`Coordinator::wake_at`].
    pub fn send_checks(&mut self, own: &mut dyn OwnProcess, now: Micros, out: &mut dyn Outbox) {
        self.follow_process(own, now);
        for cell in 0..self.shared.checks.queues.len() as CellId {
            let Checks { tally: Some(tally), queues, .. } = &mut self.shared.checks else { return };
            let queue = &mut queues[usize::from(cell)];
            let Some((wanted, wanted_at)) = queue.wanted else { continue };
            if tally.covers(cell, wanted) {
                // This process's own vote has come to be enough.
                self.send_requests(cell, now, out);
                self.release_held(cell, now, out);
            } else if now.abs_diff(wanted_at) > self.settings.deadline + INTERVAL
                && queue.requests.is_empty()
            {
                *queue = Queue::default();
            } else if queue.pacing.is_due(wanted >= queue.begun, now) {
                self.begin_check(cell, now, out);
            }
        }
    }

    /// Gives the number that [`Coordinator::own_verdict`] takes.
    pub(crate) fn want_own_check(&mut self, now: Micros) -> Ordinal {
        let Shared { checks, unique, node, .. } = &mut self.shared;
        let made = unique.drawn();
        checks.queue_for(*node, made).into_iter().for_each(|queue| queue.want(made, now));
        made
    }

    /// Whether this process had no successor at that moment. `None` while the voters may yet say so.
    pub(crate) fn own_verdict(
        &mut self,
        made: Ordinal,
        made_at: Micros,
        own: &mut dyn OwnProcess,
        now: Micros,
    ) -> Option<bool> {
        self.follow_process(own, now);
        let Checks { tally: Some(tally), queues, .. } = &mut self.shared.checks else {
            return Some(true);
        };
        let cell = tally.cell_of(self.shared.node).filter(|_| tally.may_act());
        match cell {
            Some(cell) if tally.covers(cell, made) => Some(true),
            Some(cell) if now.abs_diff(made_at) < self.settings.deadline => {
                queues[usize::from(cell)].want(made, now);
                None
            }
            _ => Some(false),
        }
    }

    pub(super) fn check_reply(
        &mut self,
        (from, process): (NodeId, ProcessId),
        round: RoundId,
        reply: Result<(Epoch, Answer), Refusal>,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        let answer = match reply {
            Err(_) => return self.use_reply(from, round, reply, now, out),
            // A store counts only once it has been confirmed. But a process that is known to have been replaced
            // would fail every confirm round, and its write would begin again without end.
            Ok(answer @ (_, Answer::Stored { .. } | Answer::Outbid(_))) => {
                return self.use_checked(Held { from, process, round, answer }, now, out);
            }
            Ok(answer) => answer,
        };
        let slot = self.shared.unique.label(round) as usize;
        let Some(task) = self.tasks.get_mut(slot).filter(|task| task.work.awaits(round)) else {
            return;
        };
        let ordinal = self.shared.unique.ordinal(round).expect("a task awaits it");
        let Some(queue) = self.shared.checks.queue_for(from, ordinal) else {
            return self.use_checked(Held { from, process, round, answer }, now, out);
        };
        queue.want(ordinal, now);
        let hint = (from == self.shared.node).then(|| super::read::Hint::of(&answer.1)).flatten();
        let is_large = answer.1.record().is_some_and(|it| it.size_bytes() > LARGE_BYTES);
        if queue.held.len() < MAX_HELD && (!is_large || queue.large.insert((from, round))) {
            queue.held.push(Held { from, process, round, answer });
        }
        if let (Some(hint), Work::Read(read)) = (hint, &mut task.work) {
            let (settings, retry) = (&self.settings, &mut task.retry);
            read.on_hint(
                hint,
                &mut self.shared.context(settings, slot, task.shard, retry, now, out),
            );
            self.wake_for(slot);
        }
    }

    /// A replaced process may lack what its successor has confirmed. So its task is told to turn elsewhere.
    fn use_checked(&mut self, held: Held, now: Micros, out: &mut dyn Outbox) {
        let Held { from, process, round, answer } = held;
        let counts =
            |it: &Tally| it.cell_of(from).is_some() && it.snapshot().may_answer(from, process);
        let counts = self.shared.checks.tally.as_ref().is_none_or(counts);
        let reply = if counts { Ok(answer) } else { Err(Refusal::Recovering) };
        self.use_reply(from, round, reply, now, out);
    }

    fn on_vote(
        &mut self,
        from: NodeId,
        vote: Vote,
        own: &mut dyn OwnProcess,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        // Any other is an answer to an earlier process, which the host has kept.
        let Some(check) = self.shared.unique.ordinal(vote.id) else { return };
        self.shared.choice.on_reply(from, vote.id, now);
        if let Some(vector) = &vote.vector {
            own.merge(vector);
            self.shared.checks.differing.insert(from);
        }
        self.follow_process(own, now);
        let Some(tally) = &mut self.shared.checks.tally else { return };
        tally.record(from, check, vote.voter);
        for cell in 0..self.shared.checks.queues.len() as CellId {
            let Checks { tally: Some(tally), queues, .. } = &mut self.shared.checks else { return };
            let queue = &mut queues[usize::from(cell)];
            if check == queue.begun && tally.has_abstained(from) {
                queue.pacing.on_abstention();
            }
            if tally.voters_of(cell).contains(&from) && tally.count(cell) {
                self.release_held(cell, now, out);
            }
        }
    }

    fn release_held(&mut self, cell: CellId, now: Micros, out: &mut dyn Outbox) {
        let Checks { tally: Some(tally), queues, spare, .. } = &mut self.shared.checks else {
            return;
        };
        let (queue, mut ready) = (&mut queues[usize::from(cell)], std::mem::take(spare));
        let is_covered = |it: &mut Held| {
            self.shared.unique.ordinal(it.round).is_some_and(|round| tally.covers(cell, round))
        };
        queue.pacing.on_passed(tally.covers(cell, queue.begun.saturating_sub(1)), now);
        ready.extend(queue.held.extract_if(.., is_covered));
        queue.large.clear();
        queue.wanted.take_if(|(round, _)| tally.covers(cell, *round) && queue.requests.is_empty());
        ready.drain(..).for_each(|held| self.use_checked(held, now, out));
        self.shared.checks.spare = ready;
    }

    fn begin_check(&mut self, cell: CellId, now: Micros, out: &mut dyn Outbox) {
        self.turn_reads(cell, now, out);
        let id = self.shared.unique.draw();
        let is_late = self.shared.checks.queues[usize::from(cell)].pacing.is_late(now);
        let addressed = self.send_requests(cell, now, out);
        let Shared { checks, choice, unique, node: me, .. } = &mut self.shared;
        let Checks { tally: Some(tally), queues, differing, .. } = checks else { return };
        let (queue, snapshot) = (&mut queues[usize::from(cell)], tally.snapshot());
        let (asked, needed) = choice.voters(tally, cell, *me, &addressed, is_late, now);
        queue.pacing.on_sent(choice.path_to(&asked[..needed], *me, out), now);
        queue.begun = unique.drawn();
        for voter in asked {
            let vector = differing.contains(voter).then(|| snapshot.vector().clone());
            differing.remove(voter);
            choice.peers.on_request(voter, id, now);
            out.send(voter, Message::Check(CheckRequest { id, digest: snapshot.digest(), vector }));
        }
        if is_late {
            queue.held.retain(|it| super::is_awaited(&self.tasks, unique, it.round));
            queue.large.retain(|it| super::is_awaited(&self.tasks, unique, it.1));
        }
    }

    /// A check passes over the voters that are behind, so the reads that wait for those ask others in its packets.
    fn turn_reads(&mut self, cell: CellId, now: Micros, out: &mut dyn Outbox) {
        let Shared { checks: Checks { tally: Some(tally), .. }, choice, .. } = &self.shared else {
            return;
        };
        let mut behind = Voters::default();
        // A node that is away owes its replies for long, and reads have left it already.
        let is_news =
            |node| choice.is_behind(node, now) && choice.peers.silence(node, now) < INTERVAL;
        tally.voters_of(cell).iter().filter(|&&it| is_news(it)).for_each(|&it| behind.insert(it));
        if behind.is_empty() {
            return;
        }
        for (slot, Task { shard, retry, work, .. }) in &mut self.tasks {
            if let Work::Read(read) = work {
                let context =
                    &mut self.shared.context(&self.settings, slot, *shard, retry, now, out);
                read.turn_from(&behind, context);
            }
        }
    }

    /// Gives their receivers. A confirmation that followed its own retraction would hold readers up.
    fn send_requests(&mut self, cell: CellId, now: Micros, out: &mut dyn Outbox) -> Voters {
        let Shared { checks, choice, unique, .. } = &mut self.shared;
        let mut addressed = Voters::default();
        for (to, round, request) in checks.queues[usize::from(cell)].requests.drain(..) {
            let task = self.tasks.get_mut(unique.label(round) as usize);
            if let Some(task) = task.filter(|task| task.work.awaits(round)) {
                task.retry.on_left(now);
                addressed.insert(to);
                choice.peers.on_request(to, round, now);
                out.send(to, request);
            }
        }
        addressed
    }

    #[inline]
    fn follow_process(&mut self, own: &mut dyn OwnProcess, now: Micros) {
        let Shared { checks, choice, unique, node, .. } = &mut self.shared;
        let Some(snapshot) = own.snapshot() else {
            return checks.tally.take().into_iter().for_each(|_| checks.queues.clear());
        };
        match &mut checks.tally {
            Some(tally) if Arc::ptr_eq(tally.snapshot(), snapshot) => {}
            Some(tally) if tally.can_follow(snapshot) => tally.follow(snapshot),
            _ => {
                let tally = Tally::new(*node, snapshot, unique.drawn());
                choice.on_new_cells(&tally, *node);
                checks.begin_again(tally, unique.drawn(), now);
            }
        }
    }
}

impl Checks {
    /// All that waits needs a check of its node's new cell.
    #[cold]
    fn begin_again(&mut self, tally: Tally, latest: Ordinal, now: Micros) {
        let empty = vec![Queue::default(); tally.snapshot().cells.cells().len()];
        let before = std::mem::replace(&mut self.queues, empty);
        let wanted = before.iter().any(|it| it.wanted.is_some()).then_some((latest, now));
        self.queues.iter_mut().for_each(|queue| queue.wanted = wanted);
        for Queue { requests, held, .. } in before {
            let cell = |node| tally.cell_of(node).map(usize::from);
            for request in requests {
                let Some(cell) = cell(request.0) else { continue };
                self.queues[cell].requests.push(request);
            }
            for reply in held {
                let Some(cell) = cell(reply.from) else { continue };
                self.queues[cell].held.push(reply);
            }
        }
        self.tally = Some(tally);
    }
}

/// For the model checker. The rest only steers.
impl Hash for Checks {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.tally.hash(state);
        self.queues.iter().for_each(|it| (&it.requests, &it.held).hash(state));
    }
}
