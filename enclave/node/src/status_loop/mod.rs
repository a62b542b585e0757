//! The event loop that watches the cluster: status, alarms, abandoned writes and the operator's
//! orders.

mod admission;
mod danger_log;
mod recovery_order;
mod sweep;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use mio::Poll;
use pawl_core::{
    BEAT, Changes, Claim, Dates, Drain, Heartbeat, INTERVAL, Load, Log, Micros, NodeId, Polls,
    ProcessId, Quota, Replica, Report, Room, ShardId, ShardState, Standing, StatusPoll, Traffic,
    Turns, hot_shard,
};
use pawl_resp::Isolation;
use pawl_trust::{Identity, Manifest, Signed};
use pawl_wire::{
    Alarm, Dismissal, FORMAT_VERSION, Frame, LOST_KEYS_PER_PAGE, Lane, Orders, Status,
};

use self::admission::Admission;
pub(crate) use self::admission::Replaced;
use self::danger_log::DangerLog;
use self::recovery_order::{Case, Need, RecoveryOrder};
use self::sweep::Sweep;
use crate::layout::{Layout, is_newcomer};
use crate::peers::{Exchange, Route};
use crate::state::{Mail, Mailbox, Meter, Node, RecoveryPlan, Throttle};

/// How often the status loop looks at its replicas and asks its peers how they are.
pub(crate) const CALM_TICK: Micros = pawl_core::TICK;
/// The same, while one of this node's replicas or notaries is not serving, or is copying.
const URGENT_TICK: Micros = pawl_core::INTERVAL;
/// After a review, the loop leaves this many times as long to its other work, unless a calm tick falls due.
/// Nor does it wake the recovery loops meanwhile, which would visit the same shards.
const PAUSE_PER_REVIEW: Micros = 8;
/// A write is abandoned once it has stayed unsettled from one sweep to the next.
const SWEEP_INTERVAL: Micros = 2 * pawl_core::TICK;

pub(crate) struct StatusLoop {
    node: Arc<Node>,
    exchange: Exchange,
    polls: Polls,
    /// Of the manifest that `polls` and `heartbeat` have their peers from.
    peers_serial: u64,
    /// The revision of this node's status at which it last polled every peer.
    announced: u64,
    heartbeat: Heartbeat,
    admission: Admission,
    /// The absent peers, the lost ones and whether this node is silenced, as the other threads have been told.
    published: Option<([Vec<NodeId>; 2], Vec<NodeId>, bool)>,
    /// The shards whose replica or notary here is not serving.
    rebuilding: Vec<ShardId>,
    /// How many of those are fenced.
    fenced: usize,
    /// Those whose replica or notary serves, and copies for a move.
    copying: Vec<ShardId>,
    recovery_order: RecoveryOrder,
    drain: Drain,
    turns: Turns<Route>,
    danger_log: DangerLog,
    wrong_passwords: Throttle,
    ignored_frames: Throttle,
    quota_bytes: u64,
    /// Whether the log was backlogged at the last review, which shows in every replica's report.
    was_backlogged: bool,
    /// It has obeyed an order to exit. However long that takes, no command may count on it again.
    is_dismissed: bool,
    beat_at: Micros,
    /// When it last looked whether it had been held up.
    looked_at: Cell<Micros>,
    ticked_at: Micros,
    swept_at: Micros,
    sweep: Sweep,
    calm_tick_at: Micros,
    /// See [`PAUSE_PER_REVIEW`].
    may_review_at: Micros,
}

impl StatusLoop {
    pub fn new(node: Arc<Node>, poll: Poll, quota_bytes: u64) -> anyhow::Result<StatusLoop> {
        let exchange = Exchange::new(&node, Lane::Status, poll)?;
        let mut polls = Polls::default();
        Ok(StatusLoop {
            peers_serial: exchange.host.layout.serial(),
            heartbeat: adopt_peers(&node, &exchange.host.layout, &mut polls),
            exchange,
            polls,
            announced: 0,
            admission: Admission::default(),
            published: None,
            rebuilding: node.shards.held(),
            fenced: 0,
            copying: Vec::new(),
            recovery_order: RecoveryOrder::default(),
            drain: Drain::default(),
            turns: Turns::default(),
            danger_log: DangerLog::default(),
            wrong_passwords: Throttle::default(),
            ignored_frames: Throttle::default(),
            quota_bytes,
            was_backlogged: false,
            is_dismissed: false,
            beat_at: 0,
            looked_at: Cell::new(node.now()),
            ticked_at: 0,
            swept_at: 0,
            sweep: Sweep::default(),
            calm_tick_at: 0,
            may_review_at: 0,
            node,
        })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        self.review();
        loop {
            let until_due = self.tick_at().min(self.beat_at).saturating_sub(self.node.now());
            self.exchange.begin_turn(Some(until_due), |_, _| {})?;
            let may_review_at = self.may_review_at;
            let frames = self.exchange.receive_noting(|peer| {
                self.heartbeat.on_link_failed(peer);
                self.polls.on_ended(peer);
                self.node.traffic.lock().on_link_failed(peer);
            });
            self.node.traffic.lock().on_turn(self.exchange.links.now);
            if self.exchange.host.layout.serial() > self.peers_serial {
                self.on_new_manifest();
            }
            for (route, frame) in frames {
                self.handle(route, frame);
            }
            // After the frames, so that no answer that has come is counted as missing.
            if self.exchange.links.now >= self.beat_at {
                self.beat();
            }
            if self.admission.take_turn(&self.node, &mut self.exchange.links)? {
                // Its peers hear of that in this tick's polls.
                self.calm_tick_at = 0;
            }
            self.publish_reach();
            if self.exchange.links.now >= self.tick_at() {
                self.tick();
            }
            if self.exchange.links.now >= self.may_review_at
                && self.rebuilding.iter().any(|&shard| self.node.shards.is_serving(shard))
            {
                self.review();
            }
            // This turn may have brought a witness or an order.
            let has_reviewed = self.may_review_at != may_review_at;
            if self.is_urgent() && (has_reviewed || self.exchange.links.now >= may_review_at) {
                self.node.recovery_loops.iter().for_each(Mailbox::wake);
            }
            self.sweep.begin_more(&self.node, &mut self.exchange);
            self.exchange.flush();
        }
    }

    fn on_new_manifest(&mut self) {
        let (node, layout) = (&self.node, &self.exchange.host.layout);
        self.heartbeat.change_peers(adopt_peers(node, layout, &mut self.polls));
        node.view.write().retain(|peer| self.polls.is_peer(peer), &layout.settings);
        (self.peers_serial, self.published) = (layout.serial(), None);
        self.review();
        // Members act only on reports of their own membership, so new ones are wanted at once.
        self.poll(self.polls.neighbours([]));
    }

    fn handle(&mut self, route: Route, frame: Frame) {
        match (route.from, frame) {
            (Identity::Node(from), Frame::StatusPoll(poll)) => self.answer(route, from, *poll),
            (Identity::Node(from), Frame::Changes(changes)) => self.record(route, from, *changes),
            (Identity::Node(from), Frame::Admission(message)) => {
                Admission::receive(&self.node, &mut self.exchange.links, route, from, *message)
            }
            (Identity::Node(from), Frame::Probe(probe)) => {
                let echo = self.heartbeat.on_probe(from, probe);
                self.exchange.links.reply(route, Frame::Echo(echo));
            }
            (Identity::Node(from), Frame::Echo(echo)) => {
                self.node.traffic.lock().on_reply(from, echo.sent_at, self.exchange.links.now);
                self.heartbeat.on_echo(from, echo, self.exchange.links.now)
            }
            (from, Frame::Survey) => {
                self.node.has_met_operator.fetch_or(from == Identity::Operator, Relaxed);
                // A resume may have only just brought the manifest, and compares these members with its stop.
                let shards = &self.node.shards;
                let idle = shards.held().into_iter().filter(|&it| !shards.is_serving(it));
                idle.for_each(|shard| self.node.follow_digest_key(shard));
                let mut status = self.status(self.node.shards.reports());
                // A digest is an XOR. Whoever watches it change can find writes that cancel, and a
                // disk without those would match a stop that was recorded with no fingerprint.
                if from == Identity::Observer {
                    status.reports.iter_mut().for_each(|report| report.digest = 0);
                }
                if from == Identity::Operator {
                    status.process = self.node.process.report(self.exchange.links.now);
                }
                status.traffic = self.node.traffic.lock().report(self.node.now());
                status.unix_time = unix_time();
                self.exchange.answer(route, Frame::Status(Box::new(status)));
            }
            (Identity::Operator, Frame::Orders(_) | Frame::Dismissal(_)) if self.is_dismissed => {}
            // An earlier process may still be acting for this node. The operator repeats an order until it is obeyed.
            (Identity::Operator, Frame::Orders(_)) if !self.node.process.is_admitted() => {}
            (Identity::Operator, Frame::Orders(orders)) => self.obey(*orders),
            (Identity::Operator, Frame::Dismissal(dismissal)) => self.consider(*dismissal),
            (Identity::Operator, Frame::Inquiry { shard, inquiry }) => {
                let access = self.node.access();
                let found = self.node.shards.with(shard, |it| {
                    it.inquire(*inquiry, &self.node.shards.log, |id| access.is_revoked(id))
                });
                self.exchange.links.reply(route, Frame::Finding(found.map(Box::new)));
            }
            (Identity::Operator, Frame::Claim { claim, dates, access_version }) => {
                self.answer_claim(route, claim, dates, access_version)
            }
            (Identity::Operator, Frame::AskKeys) => {
                let report = self.node.key_report.lock().clone();
                self.exchange.links.reply(route, Frame::Keys(report.map(Box::new)))
            }
            (Identity::Operator, Frame::Drain { begins }) => {
                let (begun, ended) = self.drain.answer(&*self.node, begins.as_ref());
                self.exchange.links.reply(route, Frame::Drained { begun, ended })
            }
            (Identity::Operator | Identity::Observer, Frame::ListLost { shard, after }) => {
                let list =
                    |replica: &mut Replica| replica.lost_keys(after.as_deref(), LOST_KEYS_PER_PAGE);
                let keys = self.node.shards.with(shard, list).flatten();
                self.exchange.links.reply(route, Frame::LostKeys(keys));
            }
            (from, _) => {
                if let Some(count) = self.ignored_frames.count(self.exchange.links.now) {
                    tracing::warn!(?from, count, "ignored a frame that its sender may not send");
                }
            }
        }
    }

    fn poll(&mut self, peers: impl IntoIterator<Item = NodeId>) {
        for peer in peers {
            let mut poll = self.node.view.read().poll_for(peer);
            self.heartbeat.on_poll(peer);
            if self.exchange.links.is_connected(peer) {
                poll.sent_at = self.node.now();
            }
            self.exchange.links.send_frame(peer, Frame::StatusPoll(Box::new(poll)));
        }
    }

    /// The peer's poll is not taken for an answer, since a cut may go only one way.
    fn answer(&mut self, route: Route, peer: NodeId, poll: StatusPoll) {
        Admission::on_poll(&self.node, &mut self.exchange.links, route, peer);
        let (layout, view) = (self.node.layout(), self.node.view.read());
        let (changes, has_news) =
            (view.answer(peer, poll, &layout.settings), view.is_behind(peer, poll));
        drop(view);
        if let Some(changes) = changes {
            self.exchange.links.reply(route, Frame::Changes(Box::new(changes)));
        }
        if !self.polls.is_peer(peer) {
            return;
        }
        // One that has just started would otherwise count as down, and be left out of the slot map, until the next tick.
        if self.exchange.links.hasten_dial(peer) || (has_news && !self.heartbeat.owes_status(peer))
        {
            self.poll([peer]);
        } else if has_news {
            self.polls.on_news(peer);
        }
    }

    fn record(&mut self, route: Route, peer: NodeId, changes: Changes) {
        if !self.polls.is_peer(peer) {
            return;
        }
        self.node.process.with(|it| it.on_reached(peer, route.process, self.exchange.links.now));
        self.heartbeat.on_status(peer);
        self.node.traffic.lock().on_reply(peer, changes.polled_at, self.exchange.links.now);
        let news = self.node.view.write().record(peer, changes, self.exchange.links.now);
        self.node.shards.activate(news.shards);
        if self.polls.on_ended(peer) {
            self.poll([peer]);
        }
        if news.is_reachable_again {
            tracing::info!(peer, "a peer is reachable");
        }
    }

    fn answer_claim(&mut self, route: Route, claim: Claim, dates: Dates, access_version: u64) {
        let links = &mut self.exchange.links;
        if self.node.access_version() > access_version {
            links.reply(route, Frame::Access(Box::new(self.node.access().signed().clone())));
        }
        let is_granted = self.turns.claim(claim, route, links.now, |&it| links.is_open(it));
        // The node's own time would stay wrong after its host's clock had been set.
        let unix_time = unix_time();
        let latest = is_granted.then(|| self.turns.swap_dates(claim.subject, dates, unix_time));
        links.reply(
            route,
            Frame::Turn { is_granted, latest: latest.unwrap_or_default(), unix_time },
        );
    }

    fn obey(&mut self, orders: Signed<Orders>) {
        let Ok(orders) = orders.verify(&self.node.layout().roster.obeyed) else {
            return tracing::warn!("ignored orders that the operator did not sign");
        };
        for order in &orders.replicas {
            // Or a stop could be recorded under the old key, and no disk would match it after the restart.
            self.node.follow_digest_key(order.shard);
            let (shards, now) = (&self.node.shards, self.exchange.links.now);
            let left = shards.with(order.shard, |replica| {
                replica.set_process(self.node.process.number());
                replica.obey(order, now, &shards.log)
            });
            if let Some(left) = left.flatten() {
                self.node.free_later(left);
            }
        }
        // A command repeats its orders many times a second. Once they have made work, the urgent ticks review it.
        if !self.is_urgent() || self.exchange.links.now >= self.may_review_at {
            self.review();
        }
    }

    /// Its own reports show any later command that counts on this node. Its peers' spare one that was left out.
    fn consider(&mut self, dismissal: Signed<Dismissal>) {
        let Ok(dismissal) = dismissal.verify(&self.node.layout().roster.obeyed) else {
            return tracing::warn!("ignored orders that the operator did not sign");
        };
        if dismissal.process != self.node.incarnation {
            return;
        }
        self.review();
        if self.node.view.read().all_brief_reports().any(|it| dismissal.is_overtaken_by(&it)) {
            return tracing::warn!("ignored an order to exit, since a later command has begun");
        }
        tracing::info!("the operator has ordered this node to exit");
        self.is_dismissed = true;
        self.node.stop.try_send(Ok(())).ok();
    }

    /// This loop never waits for the disk, and beats several times in an `INTERVAL`. So a longer gap is a
    /// pause of the process, and a flush that it caught has not hung.
    fn excuse_hold_up(&self) {
        let now = self.node.now();
        let gap = now.saturating_sub(self.looked_at.replace(now));
        if gap > INTERVAL {
            self.node.shards.excuse_disk(Duration::from_micros(gap - INTERVAL));
        }
    }

    fn beat(&mut self) {
        self.excuse_hold_up();
        let (node, links) = (&self.node, &mut self.exchange.links);
        // From the clock and not from the last beat, so that a pause is not made up for in a rush.
        self.beat_at = node.now() + BEAT;
        links.dialling().for_each(|peer| self.heartbeat.on_dialling(peer));
        let is_unready = node.is_stopping.load(Relaxed)
            || node.process.is_shut_out()
            || node.view.read().is_rebuilding(node.id);
        let clients = node.clients.load(Relaxed);
        let reads = node.shards.take_reads();
        node.traffic.lock().on_reads(&reads, links.now);
        let mut load = Load {
            hot_shard: hot_shard(reads.into_iter()),
            clients: clients as u64,
            room: Room::of(clients, node.client_limit.most()),
            is_unready,
            ..Load::default()
        };
        for (arrivals, least_wait) in node.meters.iter().map(Meter::take_arrivals) {
            load.arrivals += arrivals;
            load.least_wait = load.least_wait.max(least_wait);
        }
        let beat = self.heartbeat.beat(load, node.now());
        beat.probed.into_iter().for_each(|peer| links.send_frame(peer, Frame::Probe(beat.probe)));
        for mailbox in node.mailboxes() {
            beat.newly_gone.iter().for_each(|&peer| mailbox.post(Mail::Gone(peer)));
        }
        *node.reach.hot_shards.lock() = self.heartbeat.hot_shards();
        // Meanwhile the shards of a lost cell may halt.
        if self.admission.judge_cells(node, &self.heartbeat, links.now)
            || self.admission.lost_cells.count() > 0
        {
            self.published = None;
        }
    }

    fn publish_reach(&mut self) {
        self.publish_losses();
        self.node.reach.publish_advice(self.heartbeat.advice());
    }

    fn publish_losses(&mut self) {
        let (node, layout, heartbeat) =
            (&self.node, &self.exchange.host.layout, &mut self.heartbeat);
        let missing = [heartbeat.absent().collect(), heartbeat.unreached().collect()];
        let found = (missing, heartbeat.lost().collect(), heartbeat.is_silenced());
        if self.published.as_ref() == Some(&found) {
            return;
        }
        let (before, view) = (node.reach.isolation(), node.view.read());
        let hears = |peer, other| view.says_it_hears(peer, other);
        let mut shards = heartbeat.judge_shards(&layout.settings.memberships, hears);
        for ((shard, is_cut_off), membership) in
            (0..).zip(&mut shards).zip(&layout.settings.memberships)
        {
            // The members of a halted shard say so at once, and its clients must not be told to try again.
            let state = || ShardState::of(membership, &view.reports(shard, &layout.settings));
            *is_cut_off |= self.admission.lost_cells.stop_reads_of(membership)
                && state() != ShardState::Halted;
        }
        drop(view);
        node.reach.publish(heartbeat, &shards, layout);
        self.published = Some(found);
        if shards.contains(&true) {
            node.mailboxes().for_each(|mailbox| mailbox.post(Mail::CutOff));
        }
        match (before, node.reach.isolation()) {
            (Isolation::None, Isolation::Partial | Isolation::Total) => tracing::warn!(
                "this node seems to be cut off from its peers, and sends its clients elsewhere"
            ),
            (Isolation::Partial | Isolation::Total, Isolation::None) => {
                tracing::info!("this node is no longer cut off")
            }
            _ => {}
        }
    }

    fn tick_at(&self) -> Micros {
        let urgent_at = if self.is_urgent() { self.ticked_at + URGENT_TICK } else { Micros::MAX };
        urgent_at.max(self.may_review_at).min(self.calm_tick_at)
    }

    fn is_urgent(&self) -> bool {
        !(self.rebuilding.is_empty() && self.copying.is_empty())
    }

    fn tick(&mut self) {
        if std::mem::replace(&mut self.ticked_at, self.exchange.links.now) > 0 {
            self.expire_peers();
        }
        self.review();
        let due = self.peers_due();
        self.poll(due);
        // What the other peers say of the lost ones may have changed.
        self.published.take_if(|(_, lost, _)| !lost.is_empty());
        self.publish_distances();
        self.danger_log.log_changes(&self.node, self.ticked_at);
        if self.ticked_at >= self.swept_at + SWEEP_INTERVAL {
            self.swept_at = self.ticked_at;
            self.finish_abandoned_writes();
        }
        self.log_wrong_passwords();
        self.node.worker_count.review(self.ticked_at);
    }

    fn expire_peers(&mut self) {
        let (node, links, mut reached) = (&self.node, &self.exchange.links, Vec::new());
        for &peer in self.polls.peers() {
            if links.is_connected(peer) && !self.heartbeat.is_status_overdue(peer) {
                let process = node.view.read().status(peer).map(|it| it.incarnation as ProcessId);
                reached.extend(
                    process.filter(|_| !self.heartbeat.owes_status(peer)).map(|it| (peer, it)),
                );
            } else if node.view.write().expire(peer) {
                node.shards.activate(node.view.read().shared_shards(peer));
                tracing::warn!(peer, "a peer is unreachable");
            }
        }
        // A process that answered its last poll, however long ago, is still the one at its node's address.
        node.process.with(|own| {
            reached.into_iter().for_each(|(peer, process)| own.on_reached(peer, process, links.now))
        });
    }

    fn peers_due(&mut self) -> BTreeSet<NodeId> {
        if self.ticked_at < self.calm_tick_at {
            // A fenced member acts on the operator's orders. Its peers' reports change with each of their pages,
            // and would take more of the links and cores than those pages do.
            if self.fenced == self.rebuilding.len() && self.copying.is_empty() {
                return BTreeSet::new();
            }
            let neighbours = self.polls.neighbours([]).into_iter();
            return neighbours.filter(|&peer| !self.heartbeat.owes_status(peer)).collect();
        }
        self.calm_tick_at = self.ticked_at + CALM_TICK;
        let view = self.node.view.read();
        let announced = view.announced().number;
        if std::mem::replace(&mut self.announced, announced) < announced {
            return self.polls.peers().iter().copied().collect();
        }
        let is_settled = |peer| view.status(peer).is_some() && !self.heartbeat.owes_status(peer);
        let mut due = self.polls.due(self.heartbeat.absent(), is_settled);
        // While they hear this process, a second copy of its node waits.
        let cells = &self.node.process.snapshot().cells;
        let voters = cells.cell_of(self.node.id).into_iter().flat_map(|it| cells.voters_of(it));
        due.extend(voters.filter(|&voter| self.polls.is_peer(voter)));
        due
    }

    fn publish_distances(&self) {
        for (peer, distance) in self.heartbeat.distances() {
            self.node.reach.publish_distance(peer, distance);
        }
    }

    /// Publishes what has changed in this node's status. It looks only at the active shards.
    fn review(&mut self) {
        let (node, settings) = (&self.node, &self.exchange.host.layout.settings);
        let began = node.now();
        let is_backlogged = node.shards.log.is_backlogged();
        if std::mem::replace(&mut self.was_backlogged, is_backlogged) != is_backlogged {
            node.shards.activate(node.shards.on_disk());
        }
        let was_rebuilding = !self.rebuilding.is_empty();
        self.rebuilding.clear();
        self.fenced = 0;
        self.copying.clear();
        let (mut reports, mut left, mut working) = (Vec::new(), Vec::new(), Vec::new());
        for shard in node.shards.active() {
            let mut peers = node.view.read().reports(shard, settings);
            peers.retain(|&(peer, _)| peer != node.id);
            let Some(report) = node.shards.review(shard, &peers) else {
                left.push(shard);
                continue;
            };
            match report.standing {
                // The log may have changed and changed back since the look above.
                Standing::Serving { writable, .. } if writable == is_backlogged => {
                    node.shards.activate(node.shards.is_on_disk(shard).then_some(shard))
                }
                Standing::Serving { .. } => {}
                _ => {
                    self.rebuilding.push(shard);
                    self.fenced += usize::from(matches!(report.standing, Standing::Fenced { .. }));
                    let log = &node.shards.log;
                    let is_waiting =
                        node.shards.with(shard, |it| it.is_waiting(&report, &peers, log));
                    working.extend((is_waiting == Some(false)).then_some(shard));
                    if report.standing == Standing::Loading {
                        peers.push((node.id, report));
                        let need = Need::once_loaded(settings.membership(shard), node.id, &peers);
                        node.shards.set_awaited(shard, need == Need::Awaited);
                    }
                }
            }
            self.copying.extend(node.shards.is_copying(shard).then_some(shard));
            self.danger_log.due.insert(shard);
            reports.push(report);
        }
        let status = self.status(reports);
        node.view.write().publish(status, &left, settings);
        node.shards.log.review_foreign(|| node.view.read().is_all_in_memory(settings));

        let recovery_plan = self.recovery_plan(working);
        *self.node.recovery_plan.write() = recovery_plan;
        let now = self.node.now();
        self.may_review_at = now + (PAUSE_PER_REVIEW * (now - began)).min(pawl_core::MEMORY);
        if was_rebuilding && self.rebuilding.is_empty() {
            tracing::info!("every replica and notary is serving");
            // The ticks slow down now, and peers that started with this node were last seen loading.
            self.poll(self.polls.neighbours([]));
        }
    }

    /// Moves wait while this node has a recovery that can make progress. Members that wait are polled only in the rounds.
    fn recovery_plan(&mut self, working: Vec<ShardId>) -> RecoveryPlan {
        let settings = &self.exchange.host.layout.settings;
        let is_filling = |&shard: &ShardId| is_newcomer(settings.membership(shard), self.node.id);
        let (filling, recovering): (Vec<_>, Vec<_>) = working.into_iter().partition(is_filling);
        let cases = self.cases(&recovering);
        let can_flush = !self.node.shards.log.0.get().is_some_and(|log| log.is_failing());
        let must_wait =
            cases.iter().any(|case| case.need != Need::Other && (case.is_notary || can_flush));
        // Members that have yet to answer this node for the first time may be serving.
        let has_met_peers = self.heartbeat.unreached().eq(self.heartbeat.absent());
        // A member that is fenced, or that seeks admission, holds up its shard's clients too.
        let is_awaited = |case: &Case| {
            case.need == Need::Awaited
                || (case.need == Need::Other && self.state(case.shard) != ShardState::Serving)
        };
        let is_awaited = has_met_peers && cases.iter().any(is_awaited);
        RecoveryPlan {
            recoveries: self.recovery_order.recovery_plan(&cases, self.exchange.links.now),
            is_awaited,
            is_overdue: self.recovery_order.is_overdue(self.exchange.links.now),
            moves: if must_wait { Vec::new() } else { [&self.copying[..], &filling].concat() },
        }
    }

    fn cases(&self, recovering: &[ShardId]) -> Vec<Case> {
        let (node, view) = (&self.node, self.node.view.read());
        let settings = &self.exchange.host.layout.settings;
        let case = |&shard: &ShardId| {
            let (membership, reports) = (settings.membership(shard), view.reports(shard, settings));
            let need = Need::of(membership, node.id, &reports);
            let urgency = node.shards.urgency(shard);
            Case { shard, need, urgency, is_notary: membership.is_notary(node.id) }
        };
        recovering.iter().map(case).collect()
    }

    fn status(&self, reports: Vec<Report>) -> Status {
        self.excuse_hold_up();
        let node = &self.node;
        let cost = node.view.read().usage_with(&reports).memory_bytes();
        let mut alarms: Vec<_> =
            node.peer_restarts.lock().alarms(self.exchange.links.now).collect();
        if cost >= self.quota_bytes {
            alarms.push(Alarm::AtMemoryQuota(node.id));
        }
        alarms.extend(node.shards.disk_alarms());
        let roster = &self.exchange.host.layout.roster;
        if roster.authority.operator != roster.obeyed.operator {
            alarms.push(Alarm::OldKeys(node.id));
        }
        if node.key_report.lock().as_ref().is_some_and(|it| it.refusal.is_some()) {
            alarms.push(Alarm::RefusedFiles(node.id));
        }
        let (access, log) = (node.access(), node.shards.log.0.get());
        Status {
            incarnation: node.incarnation,
            reports,
            alarms,
            access_serial: access.serial,
            revoked_passwords: access.revoked.count() as u64,
            logged_access_version: log.map_or(0, |log| log.access_version()),
            manifest_serial: self.exchange.host.layout.serial(),
            has_saved_both: node.saved_access_version.load(Relaxed) >= access.version
                && node.saved_manifest_serial.load(Relaxed) >= self.exchange.host.layout.serial(),
            release: env!("CARGO_PKG_VERSION").into(),
            format: FORMAT_VERSION,
            quota_bytes: self.quota_bytes,
            is_stopping: node.is_stopping.load(Relaxed),
            has_foreign_files: log.is_some_and(|log| log.has_foreign()),
            appended: log.map_or(0, |log| log.appended()),
            flushed: log.filter(|log| !log.may_lack_records()).map_or(0, |log| log.durable()),
            absent_peers: self.heartbeat.unreached().collect(),
            process: node.process.report(self.exchange.links.now).without_vector(),
            traffic: Traffic::default(),
            unix_time: 0,
        }
    }

    fn state(&self, shard: ShardId) -> ShardState {
        let settings = &self.exchange.host.layout.settings;
        ShardState::of(settings.membership(shard), &self.node.view.read().reports(shard, settings))
    }

    /// Only so many limits are raised at once, so each sweep of each node begins at another shard.
    fn finish_abandoned_writes(&mut self) {
        let mut shards = self.node.shards.active();
        let luck = self.node.folder.enclave.random_u128();
        let first = luck as usize % shards.len().max(1);
        shards.rotate_left(first);
        let mut abandoned = Vec::new();
        self.find_needed_members();
        for shard in shards {
            if self.state(shard) != ShardState::Serving {
                continue;
            }
            let Exchange { engine, links, .. } = &mut self.exchange;
            let records = self.node.shards.with(shard, Replica::abandoned).unwrap_or_default();
            abandoned.extend(records.into_iter().map(|(epoch, record)| (shard, epoch, record)));
            if let Some(limits) = self.node.shards.with(shard, |it| it.wanted_limits()).flatten() {
                engine.coordinator.raise_limits(shard, limits, links.now, links);
            }
        }
        self.sweep.begin_again(abandoned, luck);
    }

    /// A full member takes a half-stored write only if the shard cannot finish that without it.
    fn find_needed_members(&self) {
        let (node, settings) = (&self.node, &self.exchange.host.layout.settings);
        if node.shards.memory.quota() == Quota::Free {
            return;
        }
        for shard in node.shards.held() {
            let can_do_without = node.view.read().can_grow_without(node.id, shard, settings);
            node.shards.set_needed(shard, !can_do_without);
        }
    }

    /// Without the name that was tried, which may be a password in the wrong place.
    fn log_wrong_passwords(&mut self) {
        let total = self.node.meters.iter().map(|meter| meter.wrong_passwords.get()).sum();
        if let Some(count) = self.wrong_passwords.due(total, self.ticked_at) {
            tracing::warn!(count, "refused logins with wrong passwords");
        }
    }
}

/// Gives `polls` the layout's peers, and returns a heartbeat that has heard from none of them.
fn adopt_peers(node: &Node, layout: &Layout, polls: &mut Polls) -> Heartbeat {
    let peers = layout.manifest().active_node_ids().filter(|&peer| peer != node.id);
    polls.adopt(node.id, peers.collect(), &layout.settings.memberships);
    node.traffic.lock().follow(polls.neighbours([]));
    let near = near_nodes(node, layout.manifest());
    Heartbeat::new(node.id, polls.peers(), |peer| !near.contains(&peer))
}

/// The nodes that may be silenced together with this one: its rack. But with fewer than three racks,
/// the loss of one other rack would look the same, so then it is this node alone.
fn near_nodes(node: &Node, manifest: &Manifest) -> BTreeSet<NodeId> {
    let rack = |id: NodeId| manifest.nodes.get(usize::from(id)).map(|it| &it.rack);
    let has_three_racks = BTreeSet::from_iter(manifest.active_node_ids().map(rack)).len() >= 3;
    let is_near = |&id: &NodeId| id == node.id || (has_three_racks && rack(id) == rack(node.id));
    manifest.node_ids().filter(is_near).collect()
}

fn unix_time() -> Micros {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}
