//! The operator's connections. Each node has a thread, so a dead or frozen one holds up no other.

mod folder;
mod rivals;
mod stragglers;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use pawl_core::{Claim, Dates, Incarnation, Micros, NodeId, ShardId, Standing};
use pawl_operator_core::Issuer;
use pawl_plan::OperatorFolder;
use pawl_trust::{Address, Manifest, Roster, Signed, SignedAccess, files};
use pawl_wire::Orders;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::caller::{Caller, Credential, Errand, Greeting, News};
use crate::machine::Seen;
use crate::output::eprintln;
use crate::survey::{Contact, Survey};
use crate::turn::{self, Votes};
use crate::words;

/// The pause between polls, while a command waits for something.
pub(crate) const PACE: Duration = Duration::from_millis(30);
/// A poll stops waiting once no node has answered for this long.
pub(crate) const QUIET: Duration = Duration::from_micros(pawl_core::MEMORY);
const LONGEST_LOAD: Duration = Duration::from_micros(10 * pawl_core::MINUTE);

pub(crate) struct Fleet {
    /// The last word from each node. It stands until that node answers again or its link fails.
    pub survey: Survey,
    /// The operator's word that no other copy of the folder gives commands to the nodes that are silent.
    pub is_taken_for_newest: bool,
    credential: Credential,
    /// A command that only looks follows the nodes' manifest, and saves nothing in the operator's folder.
    is_looking: bool,
    claim: Option<Claim>,
    votes: Votes,
    /// Of the last poll's beginning, and of the last signature.
    dates: Dates,
    /// The processes that heard the date of the last signature before it was made.
    hearers: BTreeSet<Incarnation>,
    /// How far its dates are ahead of this machine's clock, so as to follow those of earlier commands.
    date_lead: Micros,
    /// What each node has offered since the folder last learnt from them. Unverified.
    manifests: BTreeMap<NodeId, Signed<Manifest>>,
    access_lists: BTreeMap<NodeId, SignedAccess>,
    /// The last of each node.
    greetings: BTreeMap<NodeId, Greeting>,
    /// When a node that had been absent last answered. The first answers count as having taken [`QUIET`].
    arrived_at: Instant,
    /// Indexed by node.
    lines: Vec<Line>,
    answer: mpsc::Sender<Answer>,
    answers: mpsc::Receiver<Answer>,
}

struct Line {
    /// It is replaced if its node moves, and what the old address answers is then of no account.
    address: Address,
    errands: mpsc::SyncSender<(Credential, Dates, Option<Errand>)>,
    is_busy: bool,
    /// The dates of its last poll, and of the last that has ended.
    polls: (Micros, Micros),
    /// Of its last exchange.
    took: Duration,
    has_spoken: Arc<AtomicBool>,
}

type Answer = (NodeId, Address, Contact, News, Duration);

impl Fleet {
    /// Dials every node and takes a first survey, for a command that only looks. So `dir` may also be the observer's folder.
    pub fn look(dir: &Path) -> anyhow::Result<Fleet> {
        let credential = match pawl_plan::open_observer(dir)? {
            Some(roster) => Credential::new(Arc::new(roster)),
            None => Credential::operator(OperatorFolder::open(dir)?),
        };
        Fleet::open(credential, true, None)
    }

    fn open(
        credential: Credential,
        is_looking: bool,
        claim: Option<Claim>,
    ) -> anyhow::Result<Fleet> {
        // A thousand sockets are too many for the usual soft limit. If this fails, the nodes that
        // do not fit are shown as unreachable, with the cause.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();

        // The nodes are about to be handed the folder's statements, and whoever saved those may have died
        // before it flushed their names. But looking must work on a disk that fails.
        if let Some(folder) = &credential.folder {
            files::flush(&folder.dir).or_else(|it| if is_looking { Ok(()) } else { Err(it) })?;
        }

        let (survey, (answer, answers)) = (Survey::new(&credential.roster), mpsc::channel());
        let mut fleet = Fleet {
            survey,
            is_taken_for_newest: false,
            credential,
            is_looking,
            claim,
            votes: Votes::default(),
            dates: Dates::default(),
            hearers: BTreeSet::new(),
            date_lead: 0,
            manifests: BTreeMap::new(),
            access_lists: BTreeMap::new(),
            greetings: BTreeMap::new(),
            arrived_at: Instant::now() + QUIET,
            lines: Vec::new(),
            answer,
            answers,
        };
        fleet.open_lines()?;
        fleet.poll();
        // A slow resolver holds up every dial past that poll. The rest are then given as long as in a poll.
        let mut quiet_at = Instant::now();
        while fleet.expects_first_answers()
            || (Instant::now() < quiet_at && fleet.lines.iter().any(|line| line.is_busy))
        {
            let serial = fleet.credential.roster.manifest.serial;
            if fleet.take_answer(PACE).is_some() {
                quiet_at = Instant::now() + QUIET;
                fleet.review_offers();
            }
            // It may name nodes that have not been asked.
            if fleet.credential.roster.manifest.serial > serial {
                fleet.poll();
            }
        }
        Ok(fleet)
    }

    /// A first survey of its own, at the addresses of another roster.
    pub fn survey_through(&self, roster: Roster) -> anyhow::Result<Survey> {
        let credential = Credential { roster: Arc::new(roster), ..self.credential.clone() };
        Ok(Fleet::open(credential, false, None)?.survey)
    }

    /// The lists of users that the nodes have offered, and that the folder has not taken up. Unverified.
    pub fn offered_users(&self) -> impl Iterator<Item = &SignedAccess> {
        self.access_lists.values()
    }

    pub fn credential(&self) -> &Credential {
        &self.credential
    }

    /// Panics if the observer has opened this fleet with [`Self::look`].
    pub fn folder(&self) -> &Arc<OperatorFolder> {
        self.credential.folder.as_ref().expect("only the operator gives orders")
    }

    /// A first answer takes five round trips, so it may come long after [`QUIET`]. Only a node that has
    /// said nothing at all is passed over, and only if the rest will do. Every dial ends by itself.
    fn expects_first_answers(&self) -> bool {
        let will_do = self.survey.has_write_quorums();
        let mut awaited = self.lines.iter().filter(|line| line.is_busy);
        awaited.any(|line| !will_do || line.has_spoken.load(Relaxed))
    }

    /// Brings the lines and the survey up to the credential's manifest.
    fn open_lines(&mut self) -> io::Result<()> {
        self.survey.follow(&self.credential.roster);
        // A restore takes back the nodes that were added after its backup.
        while self.lines.len() > self.credential.roster.addresses.len() {
            self.lines.pop();
            self.votes.record(self.lines.len() as NodeId, None);
        }
        for (node, addresses) in (0..).zip(&self.credential.roster.addresses) {
            let (address, old) = (addresses.peer.clone(), self.lines.get_mut(usize::from(node)));
            if old.as_ref().is_some_and(|line| line.address == address) {
                continue;
            }
            let (errands, inbox) = mpsc::sync_channel(1);
            let (mut caller, answer) = (Caller::new(&self.credential, node), self.answer.clone());
            caller.claim = self.claim;
            let has_spoken = Arc::clone(&caller.has_spoken);
            let line = Line {
                address: address.clone(),
                errands,
                is_busy: false,
                polls: (0, 0),
                took: Duration::ZERO,
                has_spoken,
            };
            thread::Builder::new().spawn(move || {
                inbox.iter().try_for_each(|(credential, dates, orders)| {
                    (caller.credential, caller.dates) = (credential, dates);
                    let (began, contact) = (Instant::now(), caller.survey(orders));
                    let news = std::mem::take(&mut caller.news);
                    answer.send((node, address.clone(), contact, news, began.elapsed())).ok()
                })
            })?;
            match old {
                Some(old) => *old = line,
                None => self.lines.push(line),
            }
            self.survey.record(node, Contact::Awaited);
            self.votes.record(node, None);
        }
        Ok(())
    }

    /// The Unix time from which this command's numbers are issued.
    pub fn date(&self) -> Micros {
        turn::unix_time() + self.date_lead
    }

    /// The node's status in the survey is no older than this date.
    pub fn asked_at(&self, node: NodeId) -> Micros {
        self.lines[usize::from(node)].polls.1
    }

    /// How long the exchange took that gave the node's status.
    pub fn round_trip(&self, node: NodeId) -> Micros {
        self.lines[usize::from(node)].took.as_micros() as Micros
    }

    pub fn issuer(&self) -> Issuer {
        Issuer::new(turn::unix_time(), rand::random()).ahead_by(self.date_lead)
    }

    /// From now on, this command's numbers are above all that this machine has issued, even if its clock has gone back.
    pub fn outrank_this_machine(&mut self) {
        self.advance_date_to(Seen::read(self.folder()).date + turn::DATE_MARGIN);
    }

    fn advance_date_to(&mut self, date: Micros) {
        self.date_lead += date.saturating_sub(self.date());
        self.dates.poll = self.dates.poll.max(date);
    }

    pub fn poll(&mut self) {
        self.send(BTreeMap::new());
    }

    /// For after a prompt, which may have been open for any time. A connection that has ended
    /// meanwhile fails the first poll, and that says nothing of its node until it has been dialled again.
    pub fn poll_afresh(&mut self) {
        self.lines.iter().for_each(|line| line.has_spoken.store(false, Relaxed));
        self.poll();
        self.wait_until(QUIET, Survey::is_complete);
        while self.expects_first_answers() {
            self.take_answer(PACE);
        }
        self.review_offers();
    }

    pub fn send(&mut self, orders: BTreeMap<NodeId, Orders>) {
        crate::command_log::note_shards(
            orders.values().flat_map(|it| &it.replicas).map(|it| it.shard),
        );
        self.deliver(orders.into_iter().map(|(node, it)| (node, Errand::Orders(it))).collect());
    }

    /// Delivers the orders and surveys every node that is not retired. A node that has yet to answer an earlier poll
    /// is skipped, so callers repeat an order until they see its effect.
    pub fn deliver(&mut self, mut orders: BTreeMap<NodeId, Errand>) {
        self.dates.poll = self.date();
        while self.take_answer(Duration::ZERO).is_some() {}
        let (mut awaited, roster) = (Vec::new(), Arc::clone(&self.credential.roster));
        for (node, line) in (0..).zip(&mut self.lines) {
            // One that has just been retired is told so, if it is still there.
            let is_gone = roster.manifest.is_retired(node) && self.survey.status(node).is_err();
            if !is_gone && !std::mem::replace(&mut line.is_busy, true) {
                let errand = (self.credential.clone(), self.dates, orders.remove(&node));
                line.polls.0 = self.dates.poll;
                line.errands.send(errand).expect("a line outlives its sender");
                awaited.extend((!self.survey.has_failed(node)).then_some(node));
            }
        }
        self.await_answers(awaited);
        self.review_offers();
        // It may name nodes that have not been asked.
        if !Arc::ptr_eq(&self.credential.roster, &roster) {
            self.poll();
        }
    }

    /// Polls until `is_met` or the time is up, and returns which.
    pub fn wait_until(&mut self, patience: Duration, is_met: impl Fn(&Survey) -> bool) -> bool {
        let deadline = Instant::now() + patience;
        while !is_met(&self.survey) {
            if Instant::now() >= deadline {
                return false;
            }
            thread::sleep(PACE);
            self.poll();
        }
        true
    }

    /// Waits up to `patience` for a write quorum of every shard, then for the other nodes while
    /// they keep arriving less than `grace` apart, then likewise for those present to read their disks.
    pub fn muster(&mut self, patience: Duration, grace: Duration) {
        if !self.wait_until(QUIET.min(patience), Survey::is_complete) {
            eprintln!("Waiting for {} ...", words::list("node", self.survey.absent()));
        }
        let has_quorums =
            self.wait_until(patience, |it| it.has_write_quorums() && it.has_majority_in_sight());
        while has_quorums
            && let missing @ 1.. = self.survey.absent().count()
            && let left = grace.saturating_sub(self.arrived_at.elapsed())
            && self.wait_until(left, |survey| survey.absent().count() < missing)
        {}
        let all = Vec::from_iter(self.survey.roster.manifest.shard_ids());
        self.await_loading(|survey| {
            let has_loaded = |node, shard| {
                survey.report(node, shard).is_some_and(|it| it.standing != Standing::Loading)
            };
            let is_short = |&shard: &ShardId| {
                !survey.membership(shard).is_write_quorum(|node| has_loaded(node, shard))
            };
            all.iter().copied().filter(is_short).collect()
        });
        while let loading @ 1.. = self.survey.loading(&all).len()
            && self.wait_until(grace, |survey| survey.loading(&all).len() < loading)
        {}
    }

    /// Waits for the disks of the shards that `held_up` names, unless their nodes say that they hang.
    pub fn await_loading(&mut self, held_up: impl Fn(&Survey) -> Vec<ShardId>) {
        let hands_out = self.credential.hands_out;
        let awaited = |survey: &Survey| {
            let mut nodes =
                &survey.loading(&held_up(survey)) - &BTreeSet::from_iter(survey.failing_disks());
            // It may be waiting for this folder's manifest.
            nodes.retain(|&node| hands_out || !survey.lacks_manifest(node));
            nodes
        };
        if !self.wait_until(QUIET, |survey| awaited(survey).is_empty()) {
            eprintln!(
                "Waiting for a disk to be read, at {}. If one hangs, stop its node to go on without it ...",
                words::list("node", awaited(&self.survey))
            );
            self.wait_until(LONGEST_LOAD, |survey| awaited(survey).is_empty());
        }
    }

    fn take_answer(&mut self, timeout: Duration) -> Option<NodeId> {
        let (node, address, contact, news, took) = self.answers.recv_timeout(timeout).ok()?;
        if let Some(line) = self.lines.get_mut(usize::from(node)).filter(|it| it.address == address)
        {
            (line.is_busy, line.polls.1) = (false, line.polls.0);
            line.took = took;
            if !line.was_late() {
                self.survey.stragglers.remove(&node);
            }
            if matches!(contact, Contact::Answered(_)) && self.survey.status(node).is_err() {
                self.arrived_at = self.arrived_at.max(Instant::now());
            }
            // It may have proved its key, and then hung up.
            if line.has_spoken.load(Relaxed) {
                self.survey.note_running(node);
            }
            self.survey.record(node, contact);
            self.votes.record(node, news.vote);
        }
        if let Some(greeting) = news.greeting {
            self.greetings.insert(node, greeting);
            self.manifests.remove(&node);
        }
        self.manifests.extend(news.manifest.map(|it| (node, it)));
        self.access_lists.extend(news.access.map(|it| (node, it)));
        Some(node)
    }

    /// A command that only looks follows the newest manifest at once.
    fn review_offers(&mut self) {
        self.shun_disputed();
        if !self.is_looking {
            return;
        }
        let before = Arc::clone(&self.credential.roster);
        for offered in std::mem::take(&mut self.manifests).into_values() {
            if let Ok(Some(newer)) = self.credential.roster.successor(offered) {
                if self.credential.folder.is_none() {
                    // The folder may be read-only, and looking must still work.
                    pawl_plan::update_observer(&newer).ok();
                }
                self.credential.roster = Arc::new(newer);
            }
        }
        if let Some(relocated) = self.relocated_roster() {
            self.credential.roster = Arc::new(relocated);
        }
        if !Arc::ptr_eq(&self.credential.roster, &before) {
            // A node that gets no line is shown as one that does not answer.
            self.open_lines().ok();
        }
    }
}
