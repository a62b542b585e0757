//! The status loop's part in cells: it has this process admitted, votes on others, and says when too few voters
//! are in reach. That loop never waits for the disk, so a disk that hangs keeps no other node out.

use std::sync::atomic::Ordering::Relaxed;

use pawl_core::{AdmissionMessage, BRIEF_WAIT, Heartbeat, LostCells, Micros, NodeId, ProcessState};
use pawl_wire::Frame;

use crate::peers::{Links, Route};
use crate::state::{Mailbox, Node};

#[derive(Default)]
pub(super) struct Admission {
    pub lost_cells: LostCells,
    /// And since when.
    state: Option<(ProcessState, Micros)>,
}

/// Another process has taken this one's place, or the cluster has been resumed without it.
#[derive(Debug, thiserror::Error)]
#[error("this process has been replaced, and must start afresh")]
pub(crate) struct Replaced;

impl Admission {
    pub fn receive(
        node: &Node,
        links: &mut Links,
        route: Route,
        from: NodeId,
        it: AdmissionMessage,
    ) {
        if let Some(vote) = node.process.with(|process| process.receive(from, it, links.now)) {
            links.reply(route, Frame::Admission(Box::new(vote)));
        }
    }

    /// A replaced process that has no clients makes no check, and would never find out by itself.
    pub fn on_poll(node: &Node, links: &mut Links, route: Route, from: NodeId) {
        if let Some(news) = node.process.with(|it| it.on_heard(from, route.process, links.now)) {
            links.reply(route, Frame::Vector(news));
        }
    }

    /// Returns whether other cells are out of reach than before.
    pub fn judge_cells(&mut self, node: &Node, heartbeat: &Heartbeat, now: Micros) -> bool {
        let (own, lost) = (node.process.snapshot(), Vec::from_iter(heartbeat.lost()));
        let view = node.view.read();
        let votes = |peer| view.status(peer).is_none_or(|it| it.process.state.was_admitted());
        let can_vote = |voter| voter == node.id || (votes(voter) && !lost.contains(&voter));
        let is_news = self.lost_cells.judge(&own, can_vote, now);
        node.process.is_cut_off.store(self.lost_cells.has(node.id), Relaxed);
        node.process.lost_cells.store(self.lost_cells.count(), Relaxed);
        is_news
    }

    /// Returns whether the state of this process has changed, which every peer should hear of.
    pub fn take_turn(&mut self, node: &Node, links: &mut Links) -> Result<bool, Replaced> {
        let (now, hung_up) = (links.now, std::mem::take(&mut links.hung_up));
        let requests = node.process.with(|process| {
            hung_up.into_iter().for_each(|(peer, gone)| process.on_hang_up(peer, gone));
            (!process.has_ended()).then(|| process.poll(now))
        });
        // A node that has been retired is about to exit for good. Started afresh, it might never be told so again.
        // One that cannot go by a manifest must first save that.
        if requests.is_none()
            && !node.adopted_layout().manifest().is_retired(node.id)
            && node.parting.get().is_none()
        {
            tracing::warn!("{Replaced}");
            return Err(Replaced);
        }
        for (voter, request) in requests.into_iter().flatten() {
            // The process takes up a manifest a moment before the links do.
            if links.knows(voter) {
                links.send_frame(voter, Frame::Admission(Box::new(request)));
            }
        }
        let state = node.process.report(now).state;
        let is_news = self.state.is_none_or(|(before, _)| before != state);
        if is_news {
            self.state = Some((state, now));
            note(node, state);
        }
        // The voters may be about to miss the other copy, and requests can wait for that.
        let is_useless = matches!(self.state, Some((ProcessState::Duplicate | ProcessState::Replaced, at)) if now >= at + BRIEF_WAIT);
        if node.process.is_duplicate.load(Relaxed) != is_useless {
            node.process.is_duplicate.store(is_useless, Relaxed);
        }
        Ok(is_news)
    }
}

fn note(node: &Node, state: ProcessState) {
    match state {
        ProcessState::Unadmitted => {}
        ProcessState::Duplicate => tracing::warn!(
            "another process of this node is running; this one waits until that is gone"
        ),
        ProcessState::Replaced => tracing::warn!(
            "a spare has taken this node's place, though the manifest does not say so; see `pawl status`"
        ),
        ProcessState::Admitted => {
            tracing::info!("this process is admitted, and has its voters in reach");
            node.mailboxes().for_each(Mailbox::wake);
        }
        ProcessState::CutOff => {
            node.process.cut_offs.fetch_add(1, Relaxed);
            tracing::warn!(
                "too few voters of this node's cell are in reach; it refuses that cell's requests until they are"
            )
        }
    }
}
