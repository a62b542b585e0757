//! What the operator has heard from each node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pawl_core::{
    Incarnation, Membership, NodeId, Report, ShardId, ShardState, Standing, Usage, is_remembered,
    lost_registers, serving_peers,
};
use pawl_operator_core::is_behind;
use pawl_trust::Roster;
use pawl_wire::{Alarm, Status};

/// The result of one status poll of all the nodes.
#[derive(Clone)]
pub(crate) struct Survey {
    pub roster: Arc<Roster>,
    /// On the operator's word, a disk that was not all read counts like one that has lost those files.
    pub accepts_unread_disks: bool,
    /// The nodes whose answers the polls have ceased to wait for. What they last said may be some polls old.
    pub stragglers: BTreeSet<NodeId>,
    /// Indexed by node.
    contacts: Vec<Contact>,
    /// The nodes that have answered at all during this command, if only to refuse it.
    heard: BTreeSet<NodeId>,
    /// Of each member that restarted or went away, the best report of a disk that it had read in full.
    departed: BTreeMap<(ShardId, NodeId), Report>,
}

#[derive(Clone)]
pub(crate) enum Contact {
    Awaited,
    Answered(Box<Status>),
    /// Nothing has come from it.
    Failed(String),
    /// It runs, and has given no status.
    Refused(String),
    /// A failure that shows the node to be off, as silence does not.
    Closed(String),
    /// It runs, but one end does not know the other's key.
    OtherKeys(String),
}

impl Survey {
    pub fn new(roster: &Arc<Roster>) -> Survey {
        Survey {
            roster: Arc::clone(roster),
            accepts_unread_disks: false,
            stragglers: BTreeSet::new(),
            contacts: vec![Contact::Awaited; roster.addresses.len()],
            heard: BTreeSet::new(),
            departed: BTreeMap::new(),
        }
    }

    /// Goes by a newer manifest from now on.
    pub fn follow(&mut self, roster: &Arc<Roster>) {
        self.contacts.resize(roster.addresses.len(), Contact::Awaited);
        self.roster = Arc::clone(roster);
    }

    pub fn record(&mut self, node: NodeId, contact: Contact) {
        if matches!(contact, Contact::Answered(_) | Contact::Refused(_) | Contact::OtherKeys(_)) {
            self.note_running(node);
        }
        let before = std::mem::replace(&mut self.contacts[usize::from(node)], contact);
        if let Contact::Answered(before) = before
            && !self.status(node).is_ok_and(|it| it.incarnation == before.incarnation)
            && !before.alarms.contains(&Alarm::DiskUnread(node))
        {
            for report in before.reports.iter().filter(|it| it.standing != Standing::Loading) {
                let best = self.departed.entry((report.shard, node)).or_insert(*report);
                if !is_behind(report, best) {
                    *best = *report;
                }
            }
        }
    }

    pub fn note_running(&mut self, node: NodeId) {
        self.heard.insert(node);
    }

    /// Whether it has answered at all during this command, or the first call to it has yet to end.
    pub fn may_have_run(&self, node: NodeId) -> bool {
        self.heard.contains(&node) || matches!(self.contacts[usize::from(node)], Contact::Awaited)
    }

    /// Counts a node that answers as one that runs, and has never given a status.
    pub fn disregard(&mut self, node: NodeId, cause: &str) {
        self.contacts[usize::from(node)] = Contact::Refused(cause.to_owned());
        self.departed.retain(|&(_, it), _| it != node);
    }

    /// The best whole disk that this member has shown during this command, before it restarted or went away.
    pub fn report_at_departure(&self, node: NodeId, shard: ShardId) -> Option<Report> {
        self.departed.get(&(shard, node)).copied()
    }

    pub fn retain_reports(&mut self, is_kept: impl Fn(NodeId, &Report) -> bool) {
        for (node, contact) in (0..).zip(&mut self.contacts) {
            if let Contact::Answered(status) = contact {
                status.reports.retain(|report| is_kept(node, report));
            }
        }
    }

    /// As if the other nodes had not answered.
    pub fn among(&self, counts: impl Fn(NodeId) -> bool) -> Survey {
        let contact = |(node, it): (NodeId, &Contact)| {
            if counts(node) { it.clone() } else { Contact::Awaited }
        };
        let contacts = (0..).zip(&self.contacts).map(contact).collect();
        Survey {
            contacts,
            accepts_unread_disks: self.accepts_unread_disks,
            ..Survey::new(&self.roster)
        }
    }

    pub fn has_failed(&self, node: NodeId) -> bool {
        !matches!(self.contacts[usize::from(node)], Contact::Awaited | Contact::Answered(_))
    }

    /// Whether it does not answer, though nothing shows it to be off.
    pub fn is_silent(&self, node: NodeId) -> bool {
        let contact = &self.contacts[usize::from(node)];
        matches!(contact, Contact::Awaited | Contact::Failed(_) | Contact::Refused(_))
    }

    pub fn with_other_keys(&self) -> impl Iterator<Item = NodeId> {
        self.absent().filter(|&it| matches!(self.contacts[usize::from(it)], Contact::OtherKeys(_)))
    }

    /// Why each node that may well be running gave no status.
    pub fn failures(&self) -> impl Iterator<Item = (NodeId, &str)> {
        self.absent().filter_map(|node| match &self.contacts[usize::from(node)] {
            Contact::Failed(cause) | Contact::Refused(cause) | Contact::OtherKeys(cause) => {
                Some((node, cause.as_str()))
            }
            _ => None,
        })
    }

    /// Whether this process of the node has been seen to end.
    pub fn has_exited(&self, node: NodeId, process: Incarnation) -> bool {
        match &self.contacts[usize::from(node)] {
            Contact::Awaited | Contact::Failed(_) | Contact::Refused(_) | Contact::OtherKeys(_) => {
                false
            }
            Contact::Answered(status) => status.incarnation != process,
            Contact::Closed(_) => true,
        }
    }

    /// The node's status, or why there is none.
    pub fn status(&self, node: NodeId) -> Result<&Status, &str> {
        match &self.contacts[usize::from(node)] {
            Contact::Awaited => Err("it does not answer"),
            Contact::Answered(status) => Ok(status),
            Contact::Failed(cause)
            | Contact::Refused(cause)
            | Contact::Closed(cause)
            | Contact::OtherKeys(cause) => Err(cause),
        }
    }

    pub fn present(&self) -> impl Iterator<Item = (NodeId, &Status)> {
        self.roster
            .manifest
            .active_node_ids()
            .filter_map(|node| Some((node, self.status(node).ok()?)))
    }

    pub fn absent(&self) -> impl Iterator<Item = NodeId> {
        self.roster.manifest.active_node_ids().filter(|&node| self.status(node).is_err())
    }

    pub fn report(&self, node: NodeId, shard: ShardId) -> Option<&Report> {
        self.status(node).ok()?.report(shard)
    }

    pub fn membership(&self, shard: ShardId) -> &Membership {
        self.roster.manifest.membership(shard)
    }

    /// One for each of the shard's replicas and notaries that can be reached.
    pub fn reports(&self, shard: ShardId) -> Vec<(NodeId, Report)> {
        let members = self.membership(shard).members().iter();
        members.filter_map(|&node| Some((node, *self.report(node, shard)?))).collect()
    }

    /// The shard's members that do not answer.
    pub fn out_of_sight(&self, shard: ShardId) -> Vec<NodeId> {
        let members = self.membership(shard).members().iter().copied();
        members.filter(|&node| self.status(node).is_err()).collect()
    }

    /// The members that serve in the latest epoch. One in an older epoch is about to find out.
    pub fn serving(&self, shard: ShardId) -> Vec<NodeId> {
        serving_peers(&self.reports(shard)).1
    }

    pub fn serving_replicas(&self, shard: ShardId) -> Vec<NodeId> {
        let mut serving = self.serving(shard);
        serving.retain(|&node| self.membership(shard).is_replica(node));
        serving
    }

    /// Whether those that serve are enough for the others to recover from.
    pub fn has_witnesses(&self, shard: ShardId) -> bool {
        let serving = self.serving(shard);
        self.membership(shard).is_read_quorum(|node| serving.contains(&node))
    }

    pub fn is_down(&self) -> bool {
        !self.roster.manifest.shard_ids().any(|shard| self.has_witnesses(shard))
    }

    /// If so, the nodes in sight have every manifest that a move has relied on. None was rolled back past that.
    pub fn has_all_witnesses(&self) -> bool {
        self.roster.manifest.shard_ids().all(|shard| self.has_witnesses(shard))
    }

    pub fn is_remembered(&self, shard: ShardId) -> bool {
        is_remembered(self.membership(shard), &self.reports(shard))
    }

    /// Whether those in sight that remember the last epoch are too few for a resume, and those out of sight may be the rest.
    pub fn may_be_remembered_out_of_sight(&self, shard: ShardId) -> bool {
        let membership = self.membership(shard);
        let remembered = |node| self.report(node, shard).and_then(Report::remembered_epoch);
        let latest = membership.members().iter().filter_map(|&node| remembered(node)).max();
        let remembers = |node| latest.is_some() && remembered(node) == latest;
        !membership.is_read_quorum(remembers)
            && membership.is_read_quorum(|node| remembers(node) || self.status(node).is_err())
    }

    pub fn is_clone_safe(&self) -> bool {
        self.roster.manifest.defence() == Some(pawl_core::Defence::CloneSafe)
    }

    pub fn lost_registers(&self, shard: ShardId) -> u64 {
        lost_registers(self.membership(shard), &self.reports(shard))
    }

    /// What each member holds once it has the whole shard, as a notary does too.
    pub fn shard_size(&self, shard: ShardId) -> Usage {
        let sizes = self.reports(shard).into_iter().map(|(_, report)| report.usage);
        sizes.max_by_key(|usage| usage.bytes).unwrap_or_default()
    }

    pub fn shards_in(&self, state: ShardState) -> Vec<ShardId> {
        self.roster.manifest.shard_ids().filter(|&shard| self.state(shard) == state).collect()
    }

    pub fn alarms(&self) -> BTreeSet<Alarm> {
        Alarm::shown(self.present().flat_map(|(_, status)| &status.alarms))
    }

    /// Those that say so themselves. A report shows it only while its replica serves.
    ///
    /// A disk that was not all read is among them. What is unread may be the only sign that the operator's
    /// folder is an old copy, and no other disk can vouch for it, since any may be old or empty.
    pub fn failing_disks(&self) -> Vec<NodeId> {
        self.present().map(|(node, _)| node).filter(|&node| self.has_disk_alarm(node)).collect()
    }

    /// The replicas that have recovered records which are not yet on their disks.
    pub fn disks_behind(&self, shard: ShardId) -> Vec<NodeId> {
        self.reports(shard).iter().filter(|it| it.1.is_disk_behind).map(|it| it.0).collect()
    }

    pub fn has_disk_alarm(&self, node: NodeId) -> bool {
        self.is_unwritable(node) || (self.is_unread(node) && !self.accepts_unread_disks)
    }

    pub fn unread_disks(&self) -> Vec<NodeId> {
        self.present().map(|(node, _)| node).filter(|&node| self.is_unread(node)).collect()
    }

    pub fn is_unread(&self, node: NodeId) -> bool {
        self.raises(node, Alarm::DiskUnread(node))
    }

    pub fn is_unwritable(&self, node: NodeId) -> bool {
        self.raises(node, Alarm::DiskFailing(node))
    }

    fn raises(&self, node: NodeId, alarm: Alarm) -> bool {
        self.status(node).is_ok_and(|status| status.alarms.contains(&alarm))
    }

    pub fn at_quota(&self) -> Vec<NodeId> {
        let full =
            self.present().filter(|(node, it)| it.alarms.contains(&Alarm::AtMemoryQuota(*node)));
        full.map(|(node, _)| node).collect()
    }

    /// Whether the shard would serve with only those of these members that are under their quotas.
    pub fn has_room(&self, shard: ShardId, reports: &[(NodeId, Report)]) -> bool {
        let full = self.at_quota();
        let with_room = reports.iter().copied().filter(|(node, _)| !full.contains(node));
        self.state_among(shard, &Vec::from_iter(with_room)) == ShardState::Serving
    }

    pub fn is_complete(&self) -> bool {
        self.absent().next().is_none()
    }

    pub fn has_write_quorum(&self, shard: ShardId) -> bool {
        self.membership(shard).is_write_quorum(|node| self.report(node, shard).is_some())
    }

    pub fn has_write_quorums(&self) -> bool {
        self.roster.manifest.shard_ids().all(|shard| self.has_write_quorum(shard))
    }

    /// The shards of which the nodes that answer are not a read quorum.
    pub fn shards_out_of_sight(&self) -> Vec<ShardId> {
        let is_seen = |shard| self.membership(shard).is_read_quorum(|it| self.status(it).is_ok());
        self.roster.manifest.shard_ids().filter(|&shard| !is_seen(shard)).collect()
    }

    /// The shards of which the nodes that count are not a write quorum.
    pub fn shards_without_write_quorum(&self, counts: impl Fn(NodeId) -> bool) -> Vec<ShardId> {
        let shards = self.roster.manifest.shard_ids();
        shards.filter(|&shard| !self.membership(shard).is_write_quorum(&counts)).collect()
    }

    /// A command signs only with a read quorum of every shard in sight, so a write quorum of any one will do.
    pub fn meets_every_command(&self, counts: impl Fn(&Status) -> bool) -> bool {
        let counts = |node| self.status(node).is_ok_and(&counts);
        self.roster.manifest.memberships().iter().any(|it| it.is_write_quorum(counts))
    }

    /// The nodes that have yet to read their copies of some of these shards.
    pub fn loading(&self, shards: &[ShardId]) -> BTreeSet<NodeId> {
        let reports = shards.iter().flat_map(|&shard| self.reports(shard));
        reports.filter(|(_, report)| report.standing == Standing::Loading).map(|it| it.0).collect()
    }

    pub fn lacks_manifest(&self, node: NodeId) -> bool {
        self.status(node).is_ok_and(|it| it.manifest_serial < self.roster.manifest.serial)
    }

    pub fn is_loading(&self) -> bool {
        let mut reports = self.present().flat_map(|(_, status)| &status.reports);
        reports.any(|report| report.standing == Standing::Loading)
    }
}
