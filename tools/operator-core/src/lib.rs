//! The operator's side of `init`, `stop`, `resume` and `salvage`, for one shard.
//!
//! All four are one procedure. *Fence* at least a write quorum. Have each member *gather* the same
//! state; that they are still the incarnations that were fenced shows that there was an instant
//! when all were, which ended the old epoch. Then record the digest, or *vouch* for it. The goals
//! differ only in whose state is gathered.
//!
//! A replica whose disk is failing is fenced and serves as a source like any other, since it may have
//! the last copy of a value. But it cannot flush, so the others conclude without it. They do the same,
//! after a short wait, for any member that is slow to gather.
//!
//! During a move the membership stays as it is. Its write quorum meets every read quorum that could
//! still be in use, and the move carries on in the new epoch.

mod brought;
mod confirmation;
mod disks;
mod disputes;
mod equals;
mod generations;
mod issuer;
mod lacked;
mod laggards;
mod ledger;
mod left_out;
pub mod legacy;
mod links;
mod mover;
mod notes;
mod objections;
mod past;
mod receipt;
mod removals;
mod revival;
mod rotation;
mod salvage;
mod silence;
mod unsteady;
mod wait;

use pawl_core::{
    Action, Digest, Epoch, Incarnation, LATE_MEMBER_WAIT, Membership, Micros, NodeId, Order,
    Prefixes, Record, Report, ShardId, Standing, StoredRecord, serving_peers,
};

pub use self::brought::{Brought, Tenure};
pub use self::confirmation::Confirmations;
pub use self::disputes::Dispute;
use self::equals::Sources;
pub use self::generations::may_begin_generation;
pub use self::issuer::{Issuer, date_of};
pub use self::ledger::Ledger;
use self::ledger::Vouch;
pub use self::left_out::{is_behind, missing_disks};
pub use self::mover::{MoveStep, Mover};
pub use self::notes::{DiskStatus, NoteTaker, Notes};
pub use self::objections::{Loss, Mistakes, Objection, SalvageChoices, proof_of_loss};
pub use self::past::Past;
pub use self::receipt::Receipt;
pub use self::removals::Removals;
pub use self::revival::Revival;
pub use self::rotation::{KeyHolder, Rotation, RotationStep};
use self::salvage::Salvage;
pub use self::silence::{Sighting, Silences, Verdict};
use self::wait::{SILENT_MEMBER_WAIT, Stopwatch};

/// In one order. A node is sent one for each of its shards at a step.
const OUTCOME_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Goal {
    /// Gathers nothing. Allowed once.
    Init,
    /// Gathers from members that remember everything, and records the digest.
    Stop,
    /// Gathers from the disks that match the recorded digest. If a stop was cut short before it
    /// recorded one, gathers as that stop would have.
    Resume,
    /// Gathers from every member, on the assumption that too few disks were rolled back to matter.
    Salvage,
    /// Gathers as a stop does, then again with some registers replaced, and vouches.
    /// See [`Procedure::reset`] and [`Procedure::erase`].
    Reset,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Save the ledger, send these (there may be none), and step again with new reports.
    Send(Vec<(NodeId, Order)>),
    Done,
    Blocked(Obstacle),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Obstacle {
    #[error("those of its replicas and notaries that can be reached are no write quorum")]
    NoWriteQuorum,
    #[error("without the replicas whose disks are full or failing, it has no write quorum")]
    FailingDisks,
    #[error("it has been initialised already")]
    AlreadyInitialised,
    #[error("too few of its members remember its state, and no planned stop is on record")]
    NotRemembered,
    #[error("no disk matches the digest recorded at the planned stop")]
    NoMatchingDisk,
    #[error("it has been stopped")]
    Stopped,
    #[error(
        "its members restarted or went away part of the way through, or gathered different records"
    )]
    Interrupted,
    #[error("a member shows an epoch or an order that the ledger does not know")]
    OldLedger,
    #[error("a reset or an erasure was cut short, and has yet to be put in force")]
    Resetting,
}

#[derive(Clone, Debug, Hash)]
pub struct Procedure {
    membership: Membership,
    shard: ShardId,
    goal: Goal,
    issuer: Issuer,
    /// What a reset is to put in force.
    reset: Option<Record>,
    /// What an erasure is to remove.
    erased: Prefixes,
    /// A reset first gathers without its record, which shows that the old epoch has ended. If that
    /// epoch could go on, a record left on some disk would outrank the writes that came after it.
    /// The record then goes into the ledger.
    has_ended_epoch: bool,
    /// Whether the operator says that an earlier salvage was wrong, if anything has been said.
    redo: Option<bool>,
    /// Of a redone salvage's disputes.
    outcomes: Vec<Record>,
    /// The copies that a salvage must take in: those that the operator has seen, or else those of its first attempt.
    shown: Vec<(NodeId, Report)>,
    attempt: Option<Attempt>,
    /// The replicas that are not expected to flush anything.
    failing: Vec<NodeId>,
    /// In the order in which they were last noted.
    unsteady: Vec<NodeId>,
    broken_links: Vec<(NodeId, NodeId)>,
    /// The members whose pages do not arrive, each with its source, in this attempt and at the end of earlier ones.
    lossy_links: Vec<(NodeId, NodeId)>,
    /// A member whose pages do not arrive, and that a write quorum needs. It is a source only if it must be.
    passed_over: Option<NodeId>,
    now: Micros,
    /// Set once it has begun again for the sake of a laggard. It does so only once, however slow the rest are.
    skips_laggards: bool,
    /// Set once this run may begin no further attempt. After a vouch, clients may have written and
    /// the host may have restored the old disks, so vouching again could erase those writes.
    spent: bool,
}

#[derive(Clone, Debug, Default, Hash)]
struct Attempt {
    ballot: Epoch,
    members: Vec<(NodeId, Incarnation)>,
    sources: Option<Sources>,
    salvage: Option<Salvage>,
    /// How many of the lossy links were known when it began.
    earlier_losses: usize,
    silent: Stopwatch,
    deaf: Stopwatch,
    late: Stopwatch,
    cut: Stopwatch,
    slow: Stopwatch,
    has_left_out_laggards: bool,
}

type Reports<'a> = &'a [(NodeId, Report)];

impl Procedure {
    pub fn new(membership: &Membership, shard: ShardId, goal: Goal) -> Procedure {
        Procedure {
            membership: membership.clone(),
            shard,
            goal,
            issuer: Issuer::default(),
            reset: None,
            erased: Prefixes::default(),
            has_ended_epoch: false,
            redo: None,
            outcomes: Vec::new(),
            shown: Vec::new(),
            attempt: None,
            failing: Vec::new(),
            unsteady: Vec::new(),
            broken_links: Vec::new(),
            lossy_links: Vec::new(),
            passed_over: None,
            now: 0,
            skips_laggards: false,
            spent: false,
        }
    }

    /// Puts a register back to a lower version, which takes a new epoch. Only the key, the version
    /// and the value of `record` are used. If it is cut short, it takes effect with the next vouch or never.
    pub fn reset(membership: &Membership, shard: ShardId, record: Record) -> Procedure {
        Procedure { reset: Some(record), ..Procedure::new(membership, shard, Goal::Reset) }
    }

    /// Resets every register that matches to a plain tombstone, which the members then forget.
    pub fn erase(membership: &Membership, shard: ShardId, erased: Prefixes) -> Procedure {
        Procedure { erased, ..Procedure::new(membership, shard, Goal::Reset) }
    }

    /// Makes a salvage a redo.
    pub fn resolving(self, disputes: &[Dispute]) -> Procedure {
        Procedure { outcomes: disputes.iter().map(|it| it.outcome.clone()).collect(), ..self }
    }

    /// An init only counts, so that it opens the epoch that clients name before they have seen any.
    pub fn set_issuer(&mut self, issuer: Issuer) {
        if self.goal != Goal::Init {
            self.issuer = issuer;
        }
    }

    /// For the steps from now on. Time only decides how long to wait for a member, so a wrong one is safe.
    pub fn set_time(&mut self, now: Micros) {
        self.now = now;
    }

    /// Names the nodes whose disks take no writes, for the steps from now on. This only decides whom
    /// to wait for, so a wrong list is safe.
    pub fn set_failing_disks(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.failing = nodes.into_iter().filter(|&node| self.membership.is_replica(node)).collect();
    }

    /// `reports` has one entry for each of the shard's members that can be reached.
    ///
    /// Of the obstacles, `NoWriteQuorum` and `NoMatchingDisk` may pass
    /// as more nodes come up.
    pub fn step(&mut self, ledger: &mut Ledger, reports: Reports) -> Step {
        if reports.iter().any(|(_, report)| ledger.is_behind(report)) {
            let is_init = self.goal == Goal::Init;
            return Step::Blocked(if is_init {
                Obstacle::AlreadyInitialised
            } else {
                Obstacle::OldLedger
            });
        }
        let is_current =
            |(_, report): &&(NodeId, Report)| report.membership == self.membership.number();
        let reports = &reports.iter().filter(is_current).copied().collect::<Vec<_>>();
        if self.attempt.is_some() {
            self.advance(ledger, reports)
        } else {
            self.begin_once_loaded(ledger, reports)
        }
        .unwrap_or_else(Step::Blocked)
    }

    /// A member that is reading its disk may never finish, so it is waited for only if it is needed. A
    /// salvage wants every disk, and the true ones may be the slowest. It does without one that has
    /// stopped answering, as it does without a node that has.
    fn begin_once_loaded(
        &mut self,
        ledger: &mut Ledger,
        reports: Reports,
    ) -> Result<Step, Obstacle> {
        let (mut loading, loaded): (Vec<(NodeId, Report)>, Vec<_>) =
            reports.iter().partition(|(_, report)| report.standing == Standing::Loading);
        let is_awaited = |node| match self.goal {
            Goal::Init => true,
            Goal::Salvage => !self.failing.contains(node),
            Goal::Stop | Goal::Resume | Goal::Reset => false,
        };
        let replicas = self.membership.replicas();
        if !self.spent && loading.iter().any(|it| replicas.contains(&it.0) && is_awaited(&it.0)) {
            return Ok(Step::Send(Vec::new()));
        }
        loading.retain(|(node, _)| !self.failing.contains(node));
        let step = self.begin(ledger, &loaded);
        let serving = serving_peers(reports).1;
        let may_help = |obstacle| match obstacle {
            Obstacle::NoWriteQuorum | Obstacle::FailingDisks => true,
            Obstacle::NoMatchingDisk => true,
            Obstacle::NotRemembered => {
                self.membership.is_read_quorum(|node| serving.contains(&node))
            }
            _ => false,
        };
        match step {
            Err(obstacle) if !loading.is_empty() && may_help(obstacle) => {
                Ok(Step::Send(Vec::new()))
            }
            step => step,
        }
    }

    fn begin(&mut self, ledger: &mut Ledger, reports: Reports) -> Result<Step, Obstacle> {
        let (epoch, serving) = serving_peers(reports);
        let needs_fence = self.goal == Goal::Stop || (self.goal == Goal::Reset && !self.spent);
        // The ledger knows that this epoch has ended, so the reports are late.
        let is_outdated = ledger.has_ended(epoch);
        let is_open =
            self.membership.is_write_quorum(|node| serving.contains(&node)) && !is_outdated;
        if is_open && !needs_fence {
            let orders = match self.goal {
                Goal::Resume => self.call_off_fences(ledger, &serving, reports),
                _ => Vec::new(),
            };
            return Ok(if orders.is_empty() { Step::Done } else { Step::Send(orders) });
        }
        if self.goal == Goal::Stop && ledger.stopped.is_some() {
            // Any write quorum has a member of an epoch that another copy of the ledger has opened since.
            let is_present = |node| reports.iter().any(|it| it.0 == node);
            let is_sure = self.membership.is_write_quorum(is_present);
            return is_sure.then_some(Step::Done).ok_or(Obstacle::NoWriteQuorum);
        }
        if ledger.is_resetting() && !self.can_follow(ledger) {
            return Err(Obstacle::Resetting);
        }
        // A reset that was cut short would leave no disk that matches the stop's digest.
        if self.goal == Goal::Reset && ledger.stopped.is_some() {
            return Err(Obstacle::Stopped);
        }
        let has_witnesses = self.membership.is_read_quorum(|node| serving.contains(&node));
        let mut undelivered = self.undelivered(ledger, reports);
        // An earlier command's vouch would put its state in place of the disks that were shown.
        if self.goal == Goal::Salvage && !self.spent && !has_witnesses {
            undelivered.clear();
        }
        let is_healing = has_witnesses && !needs_fence;
        if !undelivered.is_empty() || is_healing {
            return Ok(Step::Send(undelivered));
        }
        if !self.membership.is_write_quorum(|node| reports.iter().any(|it| it.0 == node)) {
            return Err(Obstacle::NoWriteQuorum);
        }
        if self.spent {
            return Err(Obstacle::Interrupted);
        }
        self.require_disks(reports)?;
        // A recovery ends with a flush, so one on a failing disk is not worth waiting for.
        let is_recovering = |(node, report): &(NodeId, Report)| {
            matches!(report.standing, Standing::Recovering { .. }) && !self.failing.contains(node)
        };
        match self.sources(ledger, reports) {
            // The fence will undo what an earlier release lifted in a salvage, and a disk may match after that.
            Err(Obstacle::NoMatchingDisk) if !ledger.unvouched.is_empty() => {}
            // The replicas that a stop needs are on their way back.
            Err(_) if has_witnesses && reports.iter().any(is_recovering) => {
                return Ok(Step::Send(Vec::new()));
            }
            sources => drop(sources?),
        }

        self.pass_over_a_lossy_source(ledger, reports);
        let shown = reports.iter().filter(|it| self.shown.is_empty() || self.was_shown(it));
        // A fence around members that could not then gather would halt the shard.
        let Some(connected) = self.connected(ledger, &Vec::from_iter(shown.copied())) else {
            return Ok(Step::Send(Vec::new()));
        };
        if self.goal == Goal::Salvage && self.shown.is_empty() {
            self.shown.clone_from(&connected);
        }
        let connected = self.without_unsteady(ledger, connected);
        if self.goal == Goal::Salvage && !self.can_do_with(ledger, &connected) {
            return Err(Obstacle::Interrupted);
        }
        ledger.complete_lacked(&self.membership, reports);
        let members = connected.iter().map(|(node, report)| (*node, report.incarnation)).collect();
        let ballot = ledger.next_ballot(self.issuer);
        if self.goal == Goal::Salvage && self.redo != Some(true) {
            ledger.salvage_begun = ballot;
        }
        self.attempt = Some(Attempt {
            ballot,
            members,
            salvage: (self.goal == Goal::Salvage)
                .then(|| Salvage::among(ledger, &connected, reports)),
            earlier_losses: self.lossy_links.len(),
            ..Attempt::default()
        });
        self.spent = self.goal == Goal::Salvage;
        self.advance(ledger, reports)
    }

    fn advance(&mut self, ledger: &mut Ledger, reports: Reports) -> Result<Step, Obstacle> {
        let mut attempt = self.attempt.take().expect("an attempt is under way");
        let is_member = |(node, _): &&(NodeId, Report)| {
            attempt.members.iter().any(|(member, _)| member == node)
        };
        let mut present: Vec<_> = reports.iter().filter(is_member).copied().collect();
        let is_whole = present.len() == attempt.members.len();
        let has_restarted = |(node, report): &(NodeId, Report)| {
            !attempt.members.contains(&(*node, report.incarnation))
        };
        if present.iter().any(has_restarted) {
            present.retain(|it| !has_restarted(it));
            self.give_up(attempt.members.iter().map(|it| it.0), &present);
            return Ok(Step::Send(Vec::new()));
        }

        let is_fenced = |(_, report): &(NodeId, Report)| matches!(report.standing, Standing::Fenced { ballot, .. } if ballot == attempt.ballot);
        let all_are_fenced = is_whole && present.iter().all(is_fenced);
        let (gathered, gathering): (Vec<(NodeId, Report)>, Vec<_>) =
            present.iter().partition(|(_, report)| has_gathered(report));
        let has_quorum = present.iter().all(is_fenced)
            && self.membership.is_write_quorum(|node| gathered.iter().any(|it| it.0 == node));
        let is_late = attempt.late.measure(has_quorum, self.now) > LATE_MEMBER_WAIT;
        let is_too_silent = attempt.silent.measure(!is_whole, self.now) > SILENT_MEMBER_WAIT;
        let is_time = gathering.iter().all(|(node, _)| self.failing.contains(node)) || is_late;
        // By now a salvage has copied the member that it has lost.
        let goes_on = self.goal == Goal::Salvage && is_too_silent && has_quorum;
        if (all_are_fenced && is_time) || goes_on {
            // Only those that have flushed count, both as the fence and as the new epoch's holders.
            attempt.members.retain(|(node, _)| gathered.iter().any(|it| it.0 == *node));
            // A laggard can take the place of a disk that has failed since.
            if !has_quorum && attempt.has_left_out_laggards {
                return Ok(Step::Send(Vec::new()));
            }
            if !has_quorum {
                return Err(Obstacle::FailingDisks);
            }
            return self.conclude(attempt, ledger, &gathered);
        }
        self.note_lost_pages(&attempt, &present);
        let is_cut = !has_quorum && self.is_held_up(ledger, &attempt, &present);
        let fenced = Vec::from_iter(present.iter().copied().filter(is_fenced));
        // One that was left out may be able to take the place of one that takes no fence.
        let others = reports.iter().filter(|it| !is_member(it)).chain(&fenced).copied();
        let is_deaf = !all_are_fenced && self.can_do_with(ledger, &Vec::from_iter(others));
        if is_too_silent || attempt.deaf.measure(is_deaf, self.now) > LATE_MEMBER_WAIT {
            self.give_up(attempt.members.iter().map(|it| it.0), &fenced);
            return Ok(Step::Send(Vec::new()));
        }
        if attempt.cut.measure(is_cut, self.now) > LATE_MEMBER_WAIT {
            return Ok(Step::Send(Vec::new()));
        }
        let sources = attempt.sources.as_ref().map_or(&[][..], |it| &it.nodes);
        let is_slow = !has_quorum && self.may_have_laggards(sources, &present);
        if attempt.slow.measure(is_slow, self.now) > LATE_MEMBER_WAIT && !self.skips_laggards {
            self.skips_laggards = true;
            return Ok(Step::Send(Vec::new()));
        }
        if attempt.sources.is_none() && all_are_fenced {
            if self.skips_laggards {
                present = self.without_laggards(ledger, &present).unwrap_or(present);
                attempt.has_left_out_laggards |= present.len() < attempt.members.len();
                attempt.members.retain(|(node, _)| present.iter().any(|it| it.0 == *node));
            }
            attempt.sources = Some(self.sources(ledger, &present)?);
            ledger.unvouched.extend((self.goal == Goal::Salvage).then_some(attempt.ballot));
        }
        let salvage = attempt.salvage.as_ref();
        let gather = |member, sources: &Sources| Action::Gather {
            sources: self.sources_for(member, sources),
            any_will_do: sources.any_will_do,
            resets: ledger.resets(salvage, attempt.ballot),
            erased: ledger.erasures(salvage, attempt.ballot),
            base: salvage.map(|it| it.base(self.outcomes.len())),
            may_open: self.goal != Goal::Stop,
        };
        let order = |&member: &(NodeId, Incarnation)| {
            let fence = || ledger.fence(salvage, member.0, reports);
            let resolving = fenced.iter().find(|it| it.0 == member.0).and_then(|it| it.1.outcomes);
            let action = match (&attempt.sources, resolving) {
                (None, _) => fence(),
                (Some(sources), None) => gather(member.0, sources),
                (Some(_), Some(from)) => self.outcomes_from(from, attempt.ballot),
            };
            self.orders(&[member], attempt.ballot, &action)
        };
        let orders = attempt.members.iter().flat_map(order).collect();
        self.attempt = Some(attempt);
        Ok(Step::Send(orders))
    }

    fn outcomes_from(&self, from: u64, ballot: Epoch) -> Action {
        let mut bytes = 0;
        let page = self.outcomes.iter().skip(from as usize).take_while(|it| {
            bytes += it.size_bytes();
            bytes <= OUTCOME_BYTES
        });
        Action::Resolve { from, outcomes: page.map(|it| Dispute::in_ballot(it, ballot)).collect() }
    }

    fn conclude(
        &mut self,
        attempt: Attempt,
        ledger: &mut Ledger,
        members: Reports,
    ) -> Result<Step, Obstacle> {
        let digest = members[0].1.digest;
        let expected: Option<Digest> = ledger.stopped.filter(|_| self.goal == Goal::Resume);
        if members.iter().any(|(_, report)| report.digest != expected.unwrap_or(digest)) {
            return Err(Obstacle::Interrupted);
        }
        let fingerprint =
            expected.and(ledger.fingerprint_at_stop).unwrap_or(members[0].1.fingerprint);
        if members.iter().any(|(_, report)| report.fingerprint != fingerprint) {
            return Err(Obstacle::Interrupted);
        }
        if self.goal == Goal::Stop {
            let replicas = members.iter().filter(|(node, _)| self.membership.is_replica(*node));
            ledger.lost_at_stop = replicas.map(|(_, report)| report.lost).min();
            (ledger.stop_ballot, ledger.stop_time) = (attempt.ballot, self.issuer.unix_time);
            ledger.stopped = Some(digest);
            ledger.fingerprint_at_stop = Some(fingerprint);
            return Ok(Step::Done);
        }
        if self.goal == Goal::Reset && !std::mem::replace(&mut self.has_ended_epoch, true) {
            ledger.reset = self.reset.clone().map(StoredRecord);
            ledger.erasure = self.erased.clone();
            return Ok(Step::Send(Vec::new()));
        }
        let era = ledger.next_era(self.goal, attempt.ballot);
        let epoch = attempt.ballot;
        let vouch = Vouch { epoch, members: attempt.members, digest, era };
        ledger.record_vouch(
            vouch,
            &self.membership,
            attempt.salvage.as_ref(),
            !self.outcomes.is_empty(),
        );
        self.spent = true;
        Ok(Step::Send(self.undelivered(ledger, members)))
    }

    /// The fences of a command that failed may still be on their way. A member that has confirmed the
    /// last ballot refuses them all, and the shard can do without those beyond a write quorum.
    fn call_off_fences(
        &self,
        ledger: &Ledger,
        serving: &[NodeId],
        reports: Reports,
    ) -> Vec<(NodeId, Order)> {
        let serving = reports.iter().filter(|(node, _)| serving.contains(node));
        let (safe, exposed): (Vec<(NodeId, Report)>, Vec<_>) =
            serving.partition(|(_, report)| report.last_ballot() >= ledger.ballot);
        if self.membership.is_write_quorum(|node| safe.iter().any(|it| it.0 == node)) {
            return Vec::new();
        }
        let exposed = Vec::from_iter(exposed.iter().map(|(node, it)| (*node, it.incarnation)));
        let confirm = Action::Confirm { membership: self.membership.number() };
        self.orders(&exposed, ledger.ballot, &confirm)
    }

    /// Whether this command ends by putting in force a reset that has been decided, or one that
    /// outranks it. A stop ends in no vouch, and a gathering adds only one record.
    fn can_follow(&self, ledger: &Ledger) -> bool {
        let is_same = self.reset.as_ref().map(Record::key)
            == ledger.reset.as_ref().map(|it| it.0.key())
            && self.erased == ledger.erasure;
        self.goal != Goal::Stop && (self.goal != Goal::Reset || is_same)
    }

    /// Fencing a shard that could not then gather would halt it.
    fn require_disks(&self, reports: Reports) -> Result<(), Obstacle> {
        let can_flush =
            |node| !self.failing.contains(&node) && reports.iter().any(|it| it.0 == node);
        self.membership.is_write_quorum(can_flush).then_some(()).ok_or(Obstacle::FailingDisks)
    }

    fn sources(&self, ledger: &Ledger, reports: Reports) -> Result<Sources, Obstacle> {
        let among = |members: &[NodeId], test: &dyn Fn(&Report) -> bool| -> Vec<NodeId> {
            let passes = |node: &NodeId| reports.iter().any(|it| it.0 == *node && test(&it.1));
            members.iter().copied().filter(passes).collect()
        };
        let (members, replicas) = (self.membership.members(), self.membership.replicas());
        match (self.goal, ledger.stopped) {
            (Goal::Init, _) if ledger.is_initialised() => Err(Obstacle::AlreadyInitialised),
            (Goal::Init, _) => Ok(Sources::all_of(Vec::new())),
            (Goal::Resume, Some(_)) => {
                self.matching_disks(ledger, reports).ok_or(Obstacle::NoMatchingDisk)
            }
            // A read quorum that has never forgotten holds every complete write.
            (Goal::Stop | Goal::Resume | Goal::Reset, _) => {
                let latest =
                    reports.iter().filter_map(|(_, report)| report.remembered_epoch()).max();
                // What the last vouch did not see may stand in for records that clients have read since.
                let latest = latest.filter(|&latest| latest >= ledger.last_epoch());
                let remembers = |it: &Report| latest.is_some() && it.remembered_epoch() == latest;
                let mut intact = among(replicas, &remembers);
                if !self.membership.is_read_quorum(|node| intact.contains(&node)) {
                    // They would have brought the replicas back, but for the fence.
                    intact = among(self.membership.notaries(), &remembers);
                }
                if !self.membership.is_read_quorum(|node| intact.contains(&node)) {
                    Err(Obstacle::NotRemembered)
                } else {
                    Ok(Sources::all_of(self.without_passed_over(intact)))
                }
            }
            (Goal::Salvage, _) => {
                let mut all = among(members, &|_| true);
                all.sort_by_key(|&node| self.membership.is_notary(node));
                Ok(Sources::all_of(all))
            }
        }
    }

    /// The recorded vouch, unchanged, for those of its members that still wait for it.
    fn undelivered(&self, ledger: &Ledger, reports: Reports) -> Vec<(NodeId, Order)> {
        let Some(vouch) = &ledger.vouch else { return Vec::new() };
        let waiting = reports.iter().filter(|(node, report)| ledger.owes_vouch(*node, report));
        let orders = |(node, report): &(NodeId, Report)| {
            self.orders(&[(*node, report.incarnation)], vouch.epoch, &ledger.vouch_action(vouch))
        };
        waiting.flat_map(orders).collect()
    }

    fn orders(
        &self,
        to: &[(NodeId, Incarnation)],
        ballot: Epoch,
        action: &Action,
    ) -> Vec<(NodeId, Order)> {
        let order =
            |incarnation| Order { shard: self.shard, incarnation, ballot, action: action.clone() };
        to.iter().map(|&(node, incarnation)| (node, order(incarnation))).collect()
    }
}

fn has_gathered(report: &Report) -> bool {
    matches!(report.standing, Standing::Fenced { gathered: true, .. })
}
