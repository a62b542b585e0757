//! What this node last heard from the others. It steers recovery and clients; it proves nothing.

mod changes;
mod polls;
#[cfg(test)]
mod tests;

use self::changes::{Brief, Revisions};
pub use self::changes::{Changes, Outline, Revision, StatusPoll};
pub use self::polls::Polls;
use crate::{
    Alarm, Epochs, Era, Membership, Micros, NodeId, Report, Settings, ShardId, Standing, Status,
    Usage, serving_peers,
};

#[derive(Clone)]
pub struct View {
    me: NodeId,
    /// Indexed by node, this one included. It ends after the last that has been asked.
    nodes: Vec<Peer>,
    revisions: Revisions,
    /// The sum of this node's reports.
    usage: Usage,
    pub epochs: Epochs,
}

/// What a node can make of a shard's writes, with the members that it hears.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Prospect {
    TooFew,
    /// They are a write quorum only with some that last said that they take no new record. That may have changed.
    Doubtful,
    Good,
}

#[derive(Clone, Default)]
struct Peer {
    /// It is kept while the node is unreachable, so that only changes need be sent when it is back.
    heard: Option<Box<Heard>>,
    is_unreachable: bool,
    answered_at: Micros,
}

#[derive(Clone)]
struct Heard {
    /// With reports of the shards that this node is a member of too.
    status: Status,
    /// The shard of each report. A search of the reports themselves would miss the cache at every step.
    shards: Vec<ShardId>,
    outline: Outline,
    revision: u64,
}

/// What a peer's answer has changed.
#[derive(Default)]
pub struct News {
    pub is_reachable_again: bool,
    /// Those of this node's shards that it bears on.
    pub shards: Vec<ShardId>,
}

impl View {
    pub fn new(me: NodeId, eras: &[(ShardId, Era)]) -> View {
        let (nodes, revisions, usage) = Default::default();
        View { me, nodes, revisions, usage, epochs: Epochs::knowing(eras) }
    }

    pub fn status(&self, node: NodeId) -> Option<&Status> {
        Some(&self.reachable(node)?.status)
    }

    pub fn has_asked(&self, node: NodeId) -> bool {
        self.nodes.get(usize::from(node)).is_some_and(|it| it.is_unreachable || it.heard.is_some())
    }

    /// One for each member that can be reached, and is not shut out by its cell, of a shard that this node holds.
    pub fn reports(&self, shard: ShardId, settings: &Settings) -> Vec<(NodeId, Report)> {
        let members = self.acting(settings.membership(shard));
        members.filter_map(|(node, it)| Some((node, *it.report(shard)?))).collect()
    }

    /// The same for any shard, but with only what an [`Outline`] tells.
    pub fn brief_reports(&self, shard: ShardId, settings: &Settings) -> Vec<(NodeId, Report)> {
        let members = self.acting(settings.membership(shard));
        members.filter_map(|(node, it)| Some((node, it.outline.report(shard)?))).collect()
    }

    pub fn brief_report(&self, node: NodeId, shard: ShardId) -> Option<Report> {
        self.reachable(node)?.outline.report(shard)
    }

    /// Whether no shard has a use for any disk.
    pub fn is_all_in_memory(&self, settings: &Settings) -> bool {
        let mut shards = (0..).zip(&settings.memberships);
        shards.all(|(shard, it)| is_in_memory(it, &self.brief_reports(shard, settings)))
    }

    /// The newest manifest of any node on which something serves.
    pub fn serving_manifest_serial(&self) -> Option<u64> {
        let serving = self.all_reachable().filter(|it| it.outline.serves());
        serving.map(|it| it.status.manifest_serial).max()
    }

    /// Of this node, and of every other that it can reach.
    pub fn all_brief_reports(&self) -> impl Iterator<Item = Report> {
        self.all_reachable().flat_map(|it| it.outline.reports())
    }

    /// Whether some node is seen to serve, and none to have a manifest later than this serial.
    pub fn confirms_manifest(&self, serial: u64) -> bool {
        self.all_reachable().any(|it| it.outline.serves())
            && self.all_reachable().all(|it| it.status.manifest_serial <= serial)
    }

    pub fn says_it_hears(&self, peer: NodeId, other: NodeId) -> bool {
        self.status(peer).is_some_and(|it| !it.absent_peers.contains(&other))
    }

    /// A member that is out of sight is taken to store.
    pub fn prospect(
        &self,
        shard: ShardId,
        membership: &Membership,
        hears: impl Fn(NodeId) -> bool,
    ) -> Prospect {
        let stores = |node| {
            let report = self.brief_report(node, shard);
            report.is_none_or(|it| matches!(it.standing, Standing::Serving { writable: true, .. }))
                && !self.is_at_quota(node)
        };
        if membership.is_write_quorum(|node| hears(node) && stores(node)) {
            Prospect::Good
        } else if membership.is_write_quorum(hears) {
            Prospect::Doubtful
        } else {
            Prospect::TooFew
        }
    }

    /// Whether a write quorum has room, counting members that this node has lost and that others hear.
    pub fn has_room_beyond_a_cut(
        &self,
        membership: &Membership,
        is_lost: impl Fn(NodeId) -> bool,
    ) -> bool {
        let members = || membership.members().iter().copied();
        let is_heard =
            |node| members().any(|peer| !is_lost(peer) && self.says_it_hears(peer, node));
        membership
            .is_write_quorum(|node| !self.is_at_quota(node) && (!is_lost(node) || is_heard(node)))
    }

    /// Whether the other members that take writes and have room are a write quorum.
    pub fn can_grow_without(&self, node: NodeId, shard: ShardId, settings: &Settings) -> bool {
        let mut reports = self.brief_reports(shard, settings);
        reports.retain(|&(member, _)| member != node && !self.is_at_quota(member));
        crate::ShardState::of(settings.membership(shard), &reports) == crate::ShardState::Serving
    }

    pub fn takes_clients(&self, node: NodeId) -> bool {
        match self.status(node) {
            Some(status) => !(status.is_stopping || status.is_shut_out()),
            None => !self.has_asked(node),
        }
    }

    /// Whether it is loading or recovering a replica.
    pub fn is_rebuilding(&self, node: NodeId) -> bool {
        self.reachable(node).is_some_and(|it| it.outline.is_rebuilding)
    }

    /// What this node holds, once these reports have replaced the published ones.
    pub fn usage_with(&self, reports: &[Report]) -> Usage {
        let published = reports.iter().filter_map(|it| self.heard(self.me)?.report(it.shard));
        let (old, new): (Usage, Usage) =
            (published.map(|it| it.usage).sum(), reports.iter().map(|it| it.usage).sum());
        Usage {
            registers: self.usage.registers + new.registers - old.registers,
            bytes: self.usage.bytes + new.bytes - old.bytes,
        }
    }

    /// Takes this node's own status, which need have only the reports that may have changed. It has `left` the
    /// shards that it no longer holds.
    pub fn publish(&mut self, mut status: Status, left: &[ShardId], settings: &Settings) {
        let (me, before) = (self.me, self.heard(self.me));
        let published = |report: &Report| before?.report(report.shard);
        status.reports.retain(|report| published(report) != Some(report));
        let brief = |report: &Report| (Brief::of(report), report.membership);
        let may_stand_otherwise = !left.is_empty()
            || status.reports.iter().any(|it| published(it).map(brief) != Some(brief(it)));
        let mut is_for_all = before.is_none_or(|before| !status.has_health_of(&before.status));

        self.usage = self.usage_with(&status.reports);
        self.revisions.latest += 1;
        status.reports.iter().for_each(|report| self.revisions.on_change(report.shard));
        let revision = self.revisions.latest;
        let own = self.peer_mut(me).merge(status, revision);
        if may_stand_otherwise {
            own.status.reports.retain(|report| left.binary_search(&report.shard).is_err());
            own.shards.retain(|shard| left.binary_search(shard).is_err());
            let outline = Outline::of(me, &own.status.reports, settings);
            let is_new = std::mem::replace(&mut own.outline, outline) != own.outline;
            self.usage = own.status.reports.iter().map(|report| report.usage).sum();
            if is_new {
                (self.revisions.of_outline, is_for_all) = (revision, true);
                self.record_epochs(me);
            }
        }
        if is_for_all {
            self.revisions.announced = revision;
        }
    }

    /// See [`StatusPoll::announced`].
    pub fn announced(&self) -> Revision {
        Revision { number: self.revisions.announced, ..self.revision(self.me) }
    }

    pub fn poll_for(&self, peer: NodeId) -> StatusPoll {
        StatusPoll { known: self.revision(peer), announced: self.announced(), sent_at: 0 }
    }

    /// Whether the peer that sent this poll has news.
    pub fn is_behind(&self, peer: NodeId, poll: StatusPoll) -> bool {
        let known = self.revision(peer);
        known.process != poll.announced.process || known.number < poll.announced.number
    }

    /// `None` until this node has published a status. No replica may have a newer membership than `settings`.
    pub fn answer(&self, peer: NodeId, poll: StatusPoll, settings: &Settings) -> Option<Changes> {
        let own @ Heard { status, outline, revision, .. } = self.heard(self.me)?;
        let is_known = poll.known.process == status.incarnation && poll.known.number <= *revision;
        let since = if is_known { poll.known.number } else { 0 };
        // A report names its membership, so it changes when the peer joins the shard.
        let shared = self.revisions.shards_since(since);
        let shared = shared.filter(|&shard| settings.membership(shard).contains(peer));
        let mut reports = Vec::from_iter(shared.filter_map(|shard| own.report(shard).copied()));
        reports.sort_unstable_by_key(|report| report.shard);
        Some(Changes {
            since,
            until: *revision,
            status: status.with_reports(reports),
            outline: (self.revisions.of_outline > since).then(|| outline.clone()),
            polled_at: poll.sent_at,
        })
    }

    /// Takes a peer's answer, unless it follows one that this node lacks. The next poll asks for that.
    pub fn record(&mut self, node: NodeId, changes: Changes, now: Micros) -> News {
        let (Changes { since, until, status, outline, .. }, known) = (changes, self.revision(node));
        let follows =
            known.process == status.incarnation && (since..=until).contains(&known.number);
        if since > 0 && !follows {
            return News::default();
        }
        let mut shards = Vec::from_iter(status.reports.iter().map(|report| report.shard));
        if since == 0 || self.status(node).is_none_or(|before| !status.has_health_of(before)) {
            shards.extend(self.shared_shards(node));
        }
        let peer = self.peer_mut(node);
        let is_reachable_again = std::mem::take(&mut peer.is_unreachable);
        peer.answered_at = now;
        peer.heard.take_if(|_| since == 0);
        let (heard, has_outline) = (peer.merge(status, until), outline.is_some());
        if let Some(outline) = outline {
            heard.outline = outline;
        }
        if has_outline || is_reachable_again {
            self.record_epochs(node);
        }
        News { is_reachable_again, shards }
    }

    /// Marks a node unreachable. Returns whether that lost a node.
    pub fn expire(&mut self, node: NodeId) -> bool {
        let peer = self.peer_mut(node);
        !std::mem::replace(&mut peer.is_unreachable, true) && peer.heard.is_some()
    }

    /// Those of this node's shards that the peer has reported on.
    pub fn shared_shards(&self, peer: NodeId) -> impl Iterator<Item = ShardId> {
        self.heard(peer).into_iter().flat_map(|it| &it.shards).copied()
    }

    /// After a new manifest, forgets the nodes and the reports of which no more will be heard.
    pub fn retain(&mut self, is_peer: impl Fn(NodeId) -> bool, settings: &Settings) {
        for (node, peer) in (0..).zip(&mut self.nodes).filter(|(node, _)| *node != self.me) {
            if !is_peer(node) {
                *peer = Peer::default();
            } else if let Some(heard) = &mut peer.heard {
                let is_shared = |it: &Membership| it.contains(self.me) && it.contains(node);
                heard.status.reports.retain(|it| is_shared(settings.membership(it.shard)));
                heard.shards.retain(|&shard| is_shared(settings.membership(shard)));
            }
        }
    }

    fn record_epochs(&mut self, node: NodeId) {
        let mut record = |node, peer: &Peer| {
            let reports = peer.reachable().into_iter().flat_map(|it| it.outline.reports());
            let periods = reports.filter_map(|it| Some((it.shard, it.serving_period()?)));
            periods.fold(false, |any, (shard, it)| self.epochs.on_report(node, shard, it) | any)
        };
        // The shard has not gone back with this member if another still serves in the later epoch.
        if record(node, &self.nodes[usize::from(node)]) {
            (0..).zip(&self.nodes).for_each(|(node, peer)| _ = record(node, peer));
        }
    }

    fn is_at_quota(&self, node: NodeId) -> bool {
        self.status(node).is_some_and(|it| it.alarms.contains(&Alarm::AtMemoryQuota(node)))
    }

    fn revision(&self, node: NodeId) -> Revision {
        let of = |it: &Heard| Revision { process: it.status.incarnation, number: it.revision };
        self.heard(node).map(of).unwrap_or_default()
    }

    fn acting(&self, membership: &Membership) -> impl Iterator<Item = (NodeId, &Heard)> {
        let members = membership.members().iter();
        let reachable = members.filter_map(|&node| Some((node, self.reachable(node)?)));
        reachable.filter(|(_, it)| !it.status.is_shut_out())
    }

    fn all_reachable(&self) -> impl Iterator<Item = &Heard> {
        self.nodes.iter().filter_map(Peer::reachable)
    }

    fn reachable(&self, node: NodeId) -> Option<&Heard> {
        self.nodes.get(usize::from(node))?.reachable()
    }

    fn heard(&self, node: NodeId) -> Option<&Heard> {
        self.nodes.get(usize::from(node))?.heard.as_deref()
    }

    fn peer_mut(&mut self, node: NodeId) -> &mut Peer {
        let index = usize::from(node);
        self.nodes.resize(self.nodes.len().max(index + 1), Peer::default());
        &mut self.nodes[index]
    }
}

impl Heard {
    fn report(&self, shard: ShardId) -> Option<&Report> {
        Some(&self.status.reports[self.shards.binary_search(&shard).ok()?])
    }
}

impl Peer {
    fn reachable(&self) -> Option<&Heard> {
        self.heard.as_deref().filter(|_| !self.is_unreachable)
    }

    /// Keeps the outline, and the reports that `status` has no newer one for.
    fn merge(&mut self, mut status: Status, revision: u64) -> &mut Heard {
        let before = self.heard.take().map(|it| (it.status.reports, it.shards, it.outline));
        let (mut reports, mut shards, outline) = before.unwrap_or_default();
        status.reports.retain(|new| {
            let place = shards.binary_search(&new.shard);
            place.map(|index| reports[index] = *new).is_err()
        });
        if !status.reports.is_empty() {
            reports.reserve_exact(status.reports.len());
            reports.append(&mut status.reports);
            reports.sort_by_key(|it| it.shard);
            shards = reports.iter().map(|it| it.shard).collect();
        }
        let status = Status { reports, ..status };
        self.heard.insert(Box::new(Heard { status, shards, outline, revision }))
    }
}

/// Whether a read quorum serves, and has every value.
fn is_in_memory(membership: &Membership, reports: &[(NodeId, Report)]) -> bool {
    let (_, serving) = serving_peers(reports);
    membership.is_read_quorum(|node| {
        serving.contains(&node) && reports.iter().any(|it| it.0 == node && it.1.lost == 0)
    })
}
