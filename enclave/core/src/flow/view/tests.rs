use crate::{Incarnation, QuorumRule};

use super::*;

fn serving(lost: u64, fingerprint: u128) -> Report {
    Report {
        shard: 0,
        incarnation: 0,
        standing: Standing::Serving { epoch: 1, writable: true },
        membership: 0,
        obeyed: 0,
        lost_page_from: None,
        digest: 0,
        usage: Usage::default(),
        highest_epoch: 1,
        lost,
        kept_values: 0,
        written_epoch: 0,
        disk_epoch: 0,
        horizon_epoch: 0,
        keeping: Default::default(),
        has_kept: false,
        has_kept_unread: false,
        has_unread_files: false,
        outcomes: None,
        is_disk_behind: false,
        disk_progress: Default::default(),
        era: 0,
        fingerprint,
    }
}

#[test]
fn a_member_that_takes_no_record_makes_a_write_doubtful_only_where_it_is_needed() {
    let membership = Membership::counted(&[0, 1, 2, 3, 4], 4).unwrap();
    let prospects = |standing, alarms| {
        let status = Status { alarms, ..status(0, vec![Report { standing, ..serving(0, 1) }]) };
        let settings = Settings::new(vec![membership.clone()], [0; 32]);
        let mut view = View::new(4, &[]);
        view.publish(status, &[], &settings);
        [0, 1, 2].map(|lowest| view.prospect(0, &membership, |node| node >= lowest))
    };
    let well = serving(0, 1).standing;
    assert_eq!(prospects(well, vec![]), [Prospect::Good, Prospect::Good, Prospect::TooFew]);
    for found in [
        prospects(Standing::Serving { epoch: 1, writable: false }, vec![]),
        prospects(Standing::Loading, vec![]),
        prospects(well, vec![Alarm::AtMemoryQuota(4)]),
    ] {
        assert_eq!(found, [Prospect::Good, Prospect::Doubtful, Prospect::TooFew]);
    }
}

#[test]
fn witnesses_that_lack_values_do_not_make_a_disk_needless() {
    let rule = QuorumRule::Counted { write: 4 };
    let membership = Membership::new(&[0, 1, 2, 3, 4], &[5, 6, 7], rule, |it| it).unwrap();
    let judge = |nodes: [NodeId; 2], it| is_in_memory(&membership, &nodes.map(|id| (id, it)));
    let (whole, lacking) = (serving(0, 1), serving(1, 1));
    assert!(judge([5, 6], whole) && judge([0, 1], whole) && !judge([0, 5], whole));
    assert!(!judge([5, 6], lacking) && !judge([0, 1], lacking));
}

fn status(incarnation: Incarnation, reports: Vec<Report>) -> Status {
    Status {
        incarnation,
        reports,
        alarms: Vec::new(),
        access_serial: 0,
        has_saved_both: true,
        logged_access_version: 0,
        revoked_passwords: 0,
        manifest_serial: 0,
        release: String::new(),
        format: 9,
        quota_bytes: 0,
        is_stopping: false,
        has_foreign_files: false,
        appended: 0,
        flushed: 0,
        absent_peers: Vec::new(),
        traffic: Default::default(),
        unix_time: 0,
        process: crate::Process::new(0, incarnation, 0).report(0),
    }
}

/// Nodes in a ring, where each run of five shares ten shards.
struct Ring {
    settings: Settings,
    views: Vec<View>,
}

impl Ring {
    fn new(nodes: NodeId) -> Ring {
        let members = |shard: NodeId| Vec::from_iter((0..5).map(|it| (shard / 10 + it) % nodes));
        let memberships = (0..10 * nodes).map(|it| Membership::counted(&members(it), 4).unwrap());
        let settings = Settings::new(memberships.collect(), [0; 32]);
        let mut ring = Ring { settings, views: (0..nodes).map(|it| View::new(it, &[])).collect() };
        (0..nodes).for_each(|node| ring.start(node, 1));
        ring
    }

    fn start(&mut self, node: NodeId, process: Incarnation) {
        let held = (0..).zip(&self.settings.memberships).filter(|(_, it)| it.contains(node));
        let reports = held.map(|(shard, _)| Report { shard, ..serving(0, process) }).collect();
        self.views[usize::from(node)] = View::new(node, &[]);
        self.views[usize::from(node)].publish(status(process, reports), &[], &self.settings);
    }

    fn change(&mut self, node: usize, report: Report) {
        self.views[node].publish(status(1, vec![report]), &[], &self.settings);
    }

    fn answer(&self, asker: NodeId, peer: NodeId) -> Changes {
        let poll = self.views[usize::from(asker)].poll_for(peer);
        self.views[usize::from(peer)].answer(asker, poll, &self.settings).unwrap()
    }

    /// How many reports were sent, and whether the outline was.
    fn poll(&mut self, asker: NodeId, peer: NodeId) -> (usize, bool) {
        let changes = self.answer(asker, peer);
        let sent = (changes.status.reports.len(), changes.outline.is_some());
        self.views[usize::from(asker)].record(peer, changes, 0);
        sent
    }

    fn has_news(&self, node: NodeId, peer: NodeId) -> bool {
        self.views[usize::from(peer)].is_behind(node, self.views[usize::from(node)].poll_for(peer))
    }
}

fn in_epoch(epoch: u64) -> Report {
    Report { standing: Standing::Serving { epoch, writable: true }, era: epoch, ..serving(0, 1) }
}

#[test]
fn a_write_is_told_once_and_only_to_its_shard() {
    let mut ring = Ring::new(20);
    assert_eq!([ring.poll(1, 0), ring.poll(10, 0)], [(40, true), (0, true)]);
    assert_eq!([ring.poll(1, 0), ring.poll(10, 0)], [(0, false); 2]);
    ring.change(0, Report { digest: 7, ..serving(0, 1) });
    assert!(!ring.has_news(0, 10));
    assert_eq!(
        [ring.poll(1, 0), ring.poll(10, 0), ring.poll(1, 0)],
        [(1, false), (0, false), (0, false)]
    );
    assert_eq!(ring.views[1].reports(0, &ring.settings)[0].1.digest, 7);
    assert_eq!(ring.views[1].shared_shards(0).count(), 40);
}

#[test]
fn eras_fences_and_alarms_are_news_for_every_node() {
    let mut ring = Ring::new(20);
    ring.poll(10, 0);
    let fenced = Standing::Fenced { ballot: 3, intact: None, gathered: false };
    for report in [in_epoch(2), Report { standing: fenced, ..serving(0, 1) }] {
        ring.change(0, report);
        assert!(ring.has_news(0, 10));
        ring.poll(10, 0);
        assert!(!ring.has_news(0, 10));
        assert_eq!(ring.views[10].brief_report(0, 0).unwrap().standing, report.standing);
    }
    assert_eq!(ring.views[10].epochs.news(None)[0].1.era, 2);
    let alarmed = Status { alarms: vec![Alarm::DiskFailing(0)], ..status(1, Vec::new()) };
    ring.views[0].publish(alarmed, &[], &ring.settings);
    assert!(ring.has_news(0, 10));
}

#[test]
fn one_member_that_goes_back_does_not_take_the_epoch_with_it() {
    let mut ring = Ring::new(20);
    for (node, epoch, seen) in [(0, 5, 5), (1, 5, 5), (0, 3, 5), (1, 3, 3)] {
        ring.change(node.into(), in_epoch(epoch));
        ring.poll(10, node);
        assert_eq!(ring.views[10].epochs.news(None)[0].1.epoch, seen);
    }
}

#[test]
fn answers_that_are_lost_late_or_from_an_earlier_process_leave_no_gap() {
    let mut ring = Ring::new(20);
    let fingerprint = |ring: &Ring| ring.views[1].reports(0, &ring.settings)[0].1.fingerprint;
    ring.poll(1, 0);
    ring.change(0, serving(0, 7));
    let late = ring.answer(1, 0);
    ring.change(0, serving(0, 8));
    ring.poll(1, 0);
    ring.views[1].record(0, late.clone(), 0);
    assert_eq!(fingerprint(&ring), 8);

    ring.start(0, 2);
    assert!(ring.has_news(0, 1));
    assert_eq!(ring.poll(1, 0), (40, true));
    ring.views[1].record(0, late, 0);
    assert_eq!(fingerprint(&ring), 2);
}

#[test]
fn among_300_nodes_few_are_asked_at_a_tick_and_every_shard_is_in_sight() {
    let (mut ring, mut polls) = (Ring::new(300), Polls::default());
    polls.adopt(0, (1..300).collect(), &ring.settings.memberships);
    assert!(!ring.views[0].is_all_in_memory(&ring.settings));
    for _ in 0..75 {
        let due = polls.due([], |_| true);
        assert!(due.len() <= 12 && due.is_superset(&[1, 2, 3, 4, 296, 297, 298, 299].into()));
        due.into_iter().for_each(|peer| _ = ring.poll(0, peer));
    }
    assert!((0..300).all(|node| ring.views[0].has_asked(node)));
    assert!(ring.views[0].is_all_in_memory(&ring.settings));
    assert!(polls.due([100], |_| true).is_superset(&(96..=104).collect()));
    (100..104).for_each(|node| assert!(ring.views[0].expire(node)));
    assert!(!ring.views[0].is_all_in_memory(&ring.settings));
}
