//! One thread's event loop: issue what is due, route it, and take in the replies.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::alarm::Alarm;
use super::pool::Pool;
use super::recorder::Recorder;
use super::request::{Encoder, Request};
use super::slot_map::SlotMap;
use super::source::Source;
use super::{CONNECT_PATIENCE_NS, Control, Counts, Job};
use crate::clock::now_ns;
use crate::dialer::Dialer;
use crate::{Options, Recording};

pub struct Lane<'a> {
    options: &'a Options,
    slot_map: &'a SlotMap,
    poll: Poll,
    alarm: Alarm,
    source: Source<'a>,
    encoder: Encoder<'a>,
    pool: Pool<'a>,
    recorder: Recorder<'a>,
    /// Requests that found no free connection: a queue for each node, then one for any node.
    waiting: Vec<VecDeque<Request>>,
    issued: usize,
    /// The node that last took a request which could have gone anywhere.
    turn: usize,
    slot_changes_seen: u64,
    next_chores_ns: u64,
}

/// Sending and receiving take turns in batches this small, so that neither delays the other much.
const BATCH: usize = 32;
const CHORES_INTERVAL_NS: u64 = 2_000_000;
const MAX_WAITING: usize = 1 << 20;
const ALARM: Token = Token(usize::MAX);

impl<'a> Lane<'a> {
    pub fn new(
        job: &'a Job,
        lane: usize,
        dialer: &'a Dialer,
        slot_map: &'a SlotMap,
    ) -> anyhow::Result<Self> {
        let options = &job.options;
        let (poll, alarm) = (Poll::new()?, Alarm::new()?);
        poll.registry().register(&mut SourceFd(&alarm.as_raw_fd()), ALARM, Interest::READABLE)?;
        Ok(Self {
            options,
            slot_map,
            alarm,
            poll,
            source: Source::new(options, &job.task, lane)?,
            encoder: Encoder::new(options, lane),
            pool: Pool::new(options, lane, dialer),
            recorder: Recorder::new(options),
            waiting: vec![VecDeque::new(); options.target.nodes.len() + 1],
            issued: 0,
            turn: 0,
            slot_changes_seen: 0,
            next_chores_ns: 0,
        })
    }

    pub fn run(mut self, control: &Control) -> anyhow::Result<Recording> {
        let events = &mut Events::with_capacity(BATCH);
        let connected = self.connect(control, events);
        let connections = self.pool.open_connections() as u64;
        control.add(Counts { lanes_ready: 1, connections, ..Counts::default() });
        connected?;

        let stopped = || control.stop_ns.load(Relaxed) <= now_ns();
        while control.start_ns.load(Relaxed) == u64::MAX && !stopped() {
            self.wait(u64::MAX, control, events)?;
        }
        let start_ns = control.start_ns.load(Relaxed);
        match self.source.next_gap_ns() {
            Some(gap_ns) => self.open_loop(start_ns.saturating_add(gap_ns), control, events)?,
            None => self.closed_loop(start_ns, control, events)?,
        }
        let stop_ns = control.stop_ns.load(Relaxed).min(now_ns());
        while self.recorder.ended < self.issued {
            self.wait(u64::MAX, control, events)?;
        }
        Ok(self.recorder.finish(start_ns, stop_ns))
    }

    fn connect(&mut self, control: &Control, events: &mut Events) -> std::io::Result<()> {
        let (mut most_open, mut progress_ns) = (0, now_ns());
        while most_open < self.pool.size() && now_ns() < progress_ns + CONNECT_PATIENCE_NS {
            self.pool.dial(self.poll.registry(), BATCH, now_ns());
            self.wait(u64::MAX, control, events)?;
            if self.pool.open_connections() > most_open {
                (most_open, progress_ns) = (self.pool.open_connections(), now_ns());
            }
        }
        Ok(())
    }

    fn open_loop(
        &mut self,
        mut due_ns: u64,
        control: &Control,
        events: &mut Events,
    ) -> std::io::Result<()> {
        loop {
            let stop_ns = control.stop_ns.load(Relaxed);
            for _ in 0..BATCH {
                if due_ns > now_ns() || due_ns >= stop_ns {
                    break;
                }
                self.issue(due_ns);
                due_ns = due_ns.saturating_add(self.source.next_gap_ns().unwrap_or_default());
            }
            if stop_ns <= due_ns.min(now_ns()) {
                return Ok(());
            }
            self.wait(if due_ns < stop_ns { due_ns } else { stop_ns }, control, events)?;
        }
    }

    fn closed_loop(
        &mut self,
        start_ns: u64,
        control: &Control,
        events: &mut Events,
    ) -> std::io::Result<()> {
        let window = self.pool.share() * self.options.pipeline;
        while now_ns() < control.stop_ns.load(Relaxed) {
            if now_ns() >= start_ns {
                for _ in self.issued - self.recorder.ended..window {
                    if !self.issue(now_ns()) {
                        return Ok(());
                    }
                }
            }
            self.wait(u64::MAX, control, events)?;
        }
        Ok(())
    }

    /// Returns false if the source has run dry.
    fn issue(&mut self, due_ns: u64) -> bool {
        let Some((action, key)) = self.source.next() else { return false };
        let slot = self.encoder.slot(key);
        self.issued += 1;
        self.route(Request::new(action, key, slot, due_ns));
        true
    }

    fn route(&mut self, mut request: Request) {
        let nodes = self.pool.node_count();
        let owner = self.slot_map.owner(request.slot).filter(|&node| self.pool.is_up(node));
        let mut send = |node| self.pool.send(node, &request, &mut self.encoder, &mut self.recorder);
        let sent = match owner {
            Some(node) => send(node),
            None => (0..nodes).any(|_| {
                self.turn = (self.turn + 1) % nodes;
                send(self.turn)
            }),
        };
        if !sent {
            request.waited_for = request.waited_for.or(owner.map(|node| node as u16));
            match &mut self.waiting[owner.unwrap_or(nodes)] {
                queue if queue.len() < MAX_WAITING => queue.push_back(request),
                _ => self.recorder.unsent(&request, now_ns()),
            }
        }
    }

    /// Handles one batch of events, sleeping no later than `wake_ns` for it.
    fn wait(
        &mut self,
        wake_ns: u64,
        control: &Control,
        events: &mut Events,
    ) -> std::io::Result<()> {
        if self.next_chores_ns <= now_ns() {
            self.do_chores(control);
        }
        // No events have come if the rest are with a node that has frozen.
        if events.iter().all(|it| it.token() == ALARM)
            || !self.pool.can_fill_pipelines(self.issued - self.recorder.ended)
        {
            self.pool.flush(&mut self.recorder);
        }
        let wake_ns = wake_ns.min(self.next_chores_ns);
        let sleep = !self.options.spin && wake_ns > now_ns();
        if sleep {
            self.alarm.set(wake_ns)?;
        }
        match self.poll.poll(events, (!sleep).then_some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for event in events.iter().filter(|event| event.token() != ALARM) {
            let node = self.pool.handle(event, &mut self.recorder);
            for queue in [self.waiting.len() - 1, node] {
                while let Some(request) = self.waiting[queue].front()
                    && self.pool.send(node, request, &mut self.encoder, &mut self.recorder)
                {
                    self.waiting[queue].pop_front();
                }
            }
        }
        Ok(())
    }

    /// Each chore is done a little at a time, or the load would measure its own pauses.
    fn do_chores(&mut self, control: &Control) {
        let now_ns = now_ns();
        self.next_chores_ns = now_ns + CHORES_INTERVAL_NS;
        self.pool.patrol(now_ns, &mut self.recorder);
        self.pool.even_out();
        self.pool.dial(self.poll.registry(), 1, now_ns);

        let overdue_ns = now_ns - self.options.timeout.as_nanos() as u64;
        for queue in &mut self.waiting {
            while let Some(request) = queue.pop_front_if(|request| request.due_ns < overdue_ns) {
                self.recorder.unsent(&request, now_ns);
            }
        }
        let changes = self.slot_map.changes();
        let slots_moved = std::mem::replace(&mut self.slot_changes_seen, changes) != changes;
        if slots_moved {
            for &address in &self.slot_map.nodes()[self.pool.node_count()..] {
                self.waiting.insert(self.pool.node_count(), VecDeque::new());
                self.pool.add_node(address);
            }
        }
        for node in 0..self.pool.node_count() {
            if slots_moved || !self.pool.is_up(node) {
                std::mem::take(&mut self.waiting[node]).into_iter().for_each(|r| self.route(r));
            }
        }
        control.add(self.recorder.take_counts());
    }
}
