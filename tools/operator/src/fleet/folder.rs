//! How a command takes its turn, brings the operator's folder up to date from the nodes, and signs.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use anyhow::ensure;
use pawl_core::{Subject, TURN_LEASE};
use pawl_operator_core::date_of;
use pawl_plan::OperatorFolder;
use pawl_trust::Manifest;
use pawl_wire::Status;

use super::{Fleet, PACE, QUIET};
use crate::caller::{Credential, Errand};
use crate::ledgers::{Ledgers, Stored, is_initialised};
use crate::machine::Seen;
use crate::output::eprintln;
use crate::survey::Survey;
use crate::{Consent, command_log, history, moves, turn, words};

/// Outlasts the claim of a command that has been cut off.
const TURN_TIMEOUT: Duration = Duration::from_micros(3 * TURN_LEASE / 2);
/// For the nodes to answer, while the turn lasts.
const TURN_WAIT: Duration = Duration::from_micros(TURN_LEASE);

impl Fleet {
    /// Dials every node, takes the turn to give orders, and takes a first survey. The folder and the nodes
    /// that answer then have the same manifest and list of users, and none of them is ahead of the ledgers.
    pub fn connect(dir: &Path) -> anyhow::Result<Fleet> {
        Fleet::connect_for(dir, Some(Subject::Cluster), true)
    }

    /// The same for a command that asks first. If it can only report, the nodes are left as they are.
    pub fn connect_to_ask(dir: &Path, consent: &Consent) -> anyhow::Result<Fleet> {
        Fleet::connect_for(dir, Some(Subject::Cluster), !consent.only_reports())
    }

    /// The same with no turn, for a command that only sees a change through.
    pub fn connect_to_confirm(dir: &Path) -> anyhow::Result<Fleet> {
        Fleet::connect_for(dir, None, true)
    }

    /// For a command that is about to sign a list of users or a manifest. Whatever has been confirmed
    /// is known to a write quorum, so it takes a read quorum to show that the folder lacks none of it.
    pub fn connect_to_sign(dir: &Path, subject: Subject) -> anyhow::Result<Fleet> {
        Fleet::connect_to_quorums(dir, subject, true)
    }

    /// The same for a command that asks first. If it can only report, the nodes are left as they are.
    pub fn connect_to_ask_and_sign(dir: &Path, consent: &Consent) -> anyhow::Result<Fleet> {
        Fleet::connect_to_quorums(dir, Subject::Cluster, !consent.only_reports())
    }

    fn connect_to_quorums(dir: &Path, subject: Subject, hands_out: bool) -> anyhow::Result<Fleet> {
        let mut fleet = Fleet::connect_for(dir, Some(subject), hands_out)?;
        if is_initialised(fleet.folder())? {
            fleet.wait_until(QUIET, |survey| survey.shards_out_of_sight().is_empty());
            let unseen = fleet.survey.shards_out_of_sight();
            ensure!(
                unseen.is_empty(),
                "too few members of {} answer to show that {} is the newest copy of the operator's \
                 folder. Nothing was changed.\n  Start or reconnect {}, and run this again.",
                words::list("shard", unseen),
                dir.display(),
                words::list("node", fleet.survey.absent())
            );
        }
        fleet.catch_up()?;
        Ok(fleet)
    }

    /// For the command that brings old ledgers up to date on the operator's word.
    pub fn connect_despite_ledgers(dir: &Path) -> anyhow::Result<Fleet> {
        Fleet::take_turn(dir, Some(Subject::Cluster), true)
    }

    /// Makes a change in the folder, and succeeds only once any later command is sure to learn of it.
    pub fn sign<T>(
        &mut self,
        change: impl FnOnce(&mut OperatorFolder) -> Result<T, pawl_trust::Error>,
    ) -> anyhow::Result<T> {
        if !is_initialised(self.folder())? {
            return self.sign_unconfirmed(change);
        }
        let absent = |fleet: &Fleet| words::list("node", fleet.survey.absent());
        ensure!(
            self.wait_until(QUIET, |survey| survey.meets_every_command(|_| true)),
            "no shard has a write quorum in sight, so another copy of the operator's folder could undo \
             this change. Nothing was changed.\n  Start or reconnect {}, and run this again.",
            absent(self)
        );
        let outcome = self.sign_unconfirmed(change)?;
        let is_manifest = self.gives_orders();
        let saved =
            |it: &OperatorFolder| if is_manifest { it.manifest.serial } else { it.access.serial };
        let held = |it: &Status| if is_manifest { it.manifest_serial } else { it.access_serial };
        let signed = saved(self.folder());
        self.wait_until(TURN_WAIT, |survey| survey.meets_every_command(|it| held(it) >= signed));
        // Other commands of this folder share the turn, and build on the change.
        let ours = signed..=saved(&OperatorFolder::open(&self.folder().dir)?);
        ensure!(
            self.survey.meets_every_command(|it| ours.contains(&held(it))),
            "the change is saved in this folder, but too few nodes have taken it, so another copy's may \
             replace it.\n  Once the nodes answer, see whether it stands, and make it again if not."
        );
        Ok(outcome)
    }

    /// Makes a change in the folder, and hands it to the nodes while the turn lasts. This is for a revocation, a
    /// spare or a new host, which cannot wait for a write quorum.
    pub fn sign_unconfirmed<T>(
        &mut self,
        change: impl FnOnce(&mut OperatorFolder) -> Result<T, pawl_trust::Error>,
    ) -> anyhow::Result<T> {
        if self.gives_orders() && !self.is_taken_for_newest && is_initialised(self.folder())? {
            self.refuse_if_partitioned()?;
        }
        let outcome = change(&mut self.folder_to_sign()?)?;
        self.hand_out()?;
        Ok(outcome)
    }

    /// No quorum could order this command's manifest with one that is signed on the other side.
    fn refuse_if_partitioned(&mut self) -> anyhow::Result<()> {
        ensure!(
            self.wait_until(TURN_WAIT, |survey| !survey.may_be_partitioned()),
            "too many voters are silent to show that no other copy of the operator's folder has replaced or \
             readmitted a node, which this could undo. Nothing was signed.\n  Reconnect {}, and run this again. \
             If no other copy has given a command since they fell silent, and none will, `pawl add` and \
             `pawl certificate` take --accept-old-folder.",
            words::list("node", self.survey.absent().filter(|&it| self.survey.is_silent(it)))
        );
        Ok(())
    }

    /// Signs and saves a changed manifest. Each node is sent it ahead of its next poll or orders.
    pub fn change_manifest(
        &mut self,
        change: impl FnOnce(&mut Manifest) -> Result<(), pawl_trust::Error>,
    ) -> anyhow::Result<()> {
        let changed = self.folder_to_sign()?.change_manifest(change)?;
        let (old, new) = (self.folder().manifest.memberships(), changed.manifest.memberships());
        let moved = (0..).zip(old.iter().zip(new.iter())).filter(|(_, (old, new))| old != new);
        command_log::note_shards(moved.map(|(shard, _)| shard));
        Ok(self.follow(changed)?)
    }

    /// For a command that has its yes, or has found that it needs none.
    pub fn go_ahead(&mut self) {
        self.credential.hands_out = true;
        self.poll_afresh();
    }

    /// Sends the nodes what has just been signed.
    pub fn hand_out(&mut self) -> anyhow::Result<()> {
        self.follow(OperatorFolder::open(&self.folder().dir)?)?;
        // The list of users goes ahead of any orders.
        let nodes = self.folder().manifest.node_ids();
        self.deliver(nodes.map(|node| (node, Errand::Orders(Default::default()))).collect());
        Ok(())
    }

    /// Takes up what other commands have saved since. Each node is sent it ahead of its next orders.
    pub fn reread_folder(&mut self) -> anyhow::Result<()> {
        let folder = self.current_folder()?;
        Ok(self.follow(folder)?)
    }

    /// The same, but a folder that does not open is left for the next time: its addresses are edited by hand.
    pub fn look_for_new_addresses(&mut self) -> io::Result<()> {
        self.current_folder().map_or(Ok(()), |folder| self.follow(folder))
    }

    /// By all the answers so far, so it is worth doing again after a wait. The ledgers must not be locked.
    pub fn catch_up(&mut self) -> anyhow::Result<()> {
        self.learn_from_nodes()?;
        if Stored::read(self.folder())?.is_behind(&self.survey) {
            history::catch_up(self, &mut Ledgers::lock(self.folder())?)?;
        }
        Ok(())
    }

    /// Saves the newest manifest and list of users that any node has offered.
    pub fn learn_from_nodes(&mut self) -> anyhow::Result<()> {
        self.check_turn()?;
        loop {
            self.shun_disputed();
            let offered = mem::take(&mut self.manifests).into_values();
            let Some(newer) = self.folder().adopt_manifest(offered)? else { break };
            if self.follow_manifest_of_nodes(newer)? {
                break;
            }
            self.poll_afresh();
        }
        let folder = self.open_with_latest_users()?;
        Ok(self.follow(folder)?)
    }

    /// Returns whether it names the same nodes as the one before.
    pub(super) fn follow_manifest_of_nodes(
        &mut self,
        folder: OperatorFolder,
    ) -> anyhow::Result<bool> {
        eprintln!(
            "This folder's manifest was behind, and has been brought up to date from the nodes."
        );
        command_log::note_folder_was_behind();
        moves::forget_intent(&folder)?;
        let has_same_nodes = folder.manifest.nodes == self.folder().manifest.nodes;
        if !has_same_nodes {
            folder.publish_addresses()?;
        }
        self.follow(folder)?;
        Ok(has_same_nodes)
    }

    /// Fails if more nodes than `excused` run with other keys than this folder's. A few may have been given old files.
    pub fn refuse_if_shut_out(&mut self, excused: impl Fn(&Survey) -> usize) -> anyhow::Result<()> {
        ensure!(
            self.wait_until(QUIET, |survey| survey.with_other_keys().count() <= excused(survey)),
            "this copy of the operator's folder is shut out: other keys than its own are in use at {}. \
             Nothing was changed.\n  {}",
            words::list("node", self.survey.with_other_keys()),
            words::IF_SHUT_OUT
        );
        Ok(())
    }

    /// Whether this command has signed, and no other has since. Only the processes that heard of its signature
    /// can say so, since a restart forgets the dates.
    pub fn was_last_to_sign(&self) -> bool {
        let own = self.dates.signature;
        self.votes.signature_date(own) == own
            && self.survey.meets_every_command(|it| self.hearers.contains(&it.incarnation))
    }

    /// What the folder signs outranks what earlier holders of the turn have saved and not sent. It ranks
    /// below what any later holder signs, however long this one is held up in between.
    /// Only if it is signed `by_clock` does it also outrank what no node in sight has heard of.
    pub fn dated_folder(&mut self, by_clock: bool) -> anyhow::Result<OperatorFolder> {
        self.renew_turn();
        let folder = self.current_folder()?;
        let last = if self.gives_orders() { folder.manifest.serial } else { folder.access.serial };
        let known = self.votes.signature_date(self.dates.signature).max(date_of(last));
        self.dates.signature = if by_clock { known.max(self.dates.poll) } else { known };
        let had_witnesses = self.is_well_informed(&self.survey);
        let heard = self.announce();
        ensure!(
            !by_clock
                || (heard.shards_out_of_sight().is_empty()
                    && (self.is_well_informed(&heard) || !had_witnesses)),
            "too few nodes still answer to show that this folder is the newest copy.\n  \
             Start or reconnect {}, and run this again.",
            words::list("node", heard.absent())
        );
        Seen::note(&folder, self.dates.signature, folder.manifest.history);
        self.hearers = heard.present().map(|(_, it)| it.incarnation).collect();
        Ok(self.current_folder()?.dated(self.dates.signature))
    }

    /// Gives the nodes that have heard the dates, and still grant the turn. What the others last said may be from
    /// before another copy's whole command, so they are waited for if some shard's quorum rests on them.
    fn announce(&mut self) -> Survey {
        let (announced_at, began) = (self.date(), Instant::now());
        loop {
            self.poll();
            let heard = self.survey.among(|node| self.votes.is_granted_since(node, announced_at));
            let quorums = |it: &Survey| {
                let unwritable = it.shards_without_write_quorum(|node| it.status(node).is_ok());
                (self.is_well_informed(it), it.shards_out_of_sight(), unwritable)
            };
            if quorums(&heard) == quorums(&self.survey) || began.elapsed() > TURN_WAIT {
                return heard;
            }
            thread::sleep(PACE);
        }
    }

    fn renew_turn(&mut self) {
        if self.date().abs_diff(self.dates.poll) > TURN_LEASE / 2 {
            self.poll_afresh();
        }
    }

    fn connect_for(dir: &Path, subject: Option<Subject>, hands_out: bool) -> anyhow::Result<Fleet> {
        let mut fleet = Fleet::take_turn(dir, subject, hands_out)?;
        fleet.catch_up()?;
        if fleet.gives_orders() {
            fleet.sign_outranked_relocations()?;
        }
        Ok(fleet)
    }

    /// Two commands that each get some of the nodes both hang up, and try again at different times.
    fn take_turn(dir: &Path, subject: Option<Subject>, hands_out: bool) -> anyhow::Result<Fleet> {
        if subject == Some(Subject::Cluster) {
            crate::keep::await_replacement(dir);
        }
        let mut refused_at = None;
        loop {
            let folder = OperatorFolder::open(dir)?;
            let claim = subject.map(|subject| turn::claim(&folder, subject)).transpose()?;
            let mut fleet = Fleet::open(Credential::operator(folder), false, claim)?;
            if fleet.votes.may_begin() {
                fleet.withdraw_unsent_manifest()?;
                fleet.learn_from_nodes()?;
                fleet.credential.first_serial = fleet.folder().manifest.serial;
                fleet.refuse_if_left_behind()?;
                if hands_out {
                    fleet.credential.hands_out = true;
                    fleet.poll();
                    fleet.learn_from_nodes()?;
                }
                // The rest may yet be started, and some commands wait for that.
                fleet.refuse_if_shut_out(|it| it.roster.manifest.active_node_ids().count() / 2)?;
                fleet.advance_date_to(fleet.votes.earliest_date());
                return Ok(fleet);
            }
            drop(fleet);
            let since = refused_at.get_or_insert_with(|| {
                eprintln!("Waiting for a command from another copy of the operator's folder ...");
                Instant::now()
            });
            ensure!(since.elapsed() < TURN_TIMEOUT, turn::TAKEN);
            thread::sleep(rand::random_range(PACE..QUIET));
        }
    }

    /// An old copy of the folder must not outrank what it has missed. Nodes that do not serve may have been rolled
    /// back. And a replacement or a readmission may be known only to some of a cell's voters.
    fn is_well_informed(&self, survey: &Survey) -> bool {
        survey.has_all_witnesses() && (!self.gives_orders() || survey.has_majority_in_sight())
    }

    fn folder_to_sign(&mut self) -> anyhow::Result<OperatorFolder> {
        self.renew_turn();
        self.dated_folder(self.is_well_informed(&self.survey) && self.check_clock().is_ok())
    }

    /// A manifest is saved before it is sent, so a node is ahead only if another copy has had a turn.
    fn current_folder(&mut self) -> anyhow::Result<OperatorFolder> {
        self.check_turn()?;
        let folder = self.open_with_latest_users()?;
        let is_overtaken =
            self.survey.present().any(|(_, it)| it.manifest_serial > folder.manifest.serial);
        ensure!(
            !(self.gives_orders() && is_overtaken),
            "another copy of the operator's folder has changed the manifest since this command began: run it again"
        );
        Ok(folder)
    }

    fn open_with_latest_users(&mut self) -> anyhow::Result<OperatorFolder> {
        let mut folder = OperatorFolder::open(&self.folder().dir)?;
        self.shun_disputed();
        if !self.access_lists.is_empty()
            && folder.take_up_access(mem::take(&mut self.access_lists).into_values())?
        {
            command_log::note_folder_was_behind();
        }
        Ok(folder)
    }

    fn check_turn(&self) -> anyhow::Result<()> {
        ensure!(self.votes.may_go_on(), turn::TAKEN);
        if self.gives_orders() { self.check_clock() } else { Ok(()) }
    }

    fn check_clock(&self) -> anyhow::Result<()> {
        self.votes.check_clock(self.folder().manifest.active_node_ids().count())
    }

    fn gives_orders(&self) -> bool {
        self.claim.is_some_and(|claim| claim.subject == Subject::Cluster)
    }

    fn follow(&mut self, folder: OperatorFolder) -> io::Result<()> {
        if self.credential.hands_out {
            Seen::note_statements(&folder);
        }
        self.credential = self.credential.with(folder);
        self.open_lines()
    }
}
