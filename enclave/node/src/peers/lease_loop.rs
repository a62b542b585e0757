//! The event loop that renews this process's lease, and votes on those of others.
//!
//! A late renewal would turn slowness into an outage. So this loop has a thread and links of its own, which
//! carry nothing else, not even a manifest. It takes no replica's lock, and never waits for the disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::{Events, Poll};
use pawl_core::{BRIEF_WAIT, INTERVAL, Lease, LeaseState, Micros};
use pawl_trust::Identity;
use pawl_wire::{Frame, Lane};

use super::Links;
use crate::state::{MAIL, Mail, Node};

pub(crate) struct LeaseLoop {
    node: Arc<Node>,
    poll: Poll,
    links: Links,
    advice_serial: u64,
    /// And since when.
    state: (Option<LeaseState>, Micros),
}

/// Another process has taken this one's place, or the cluster has been resumed without it.
#[derive(Debug, thiserror::Error)]
#[error("this process has been replaced, and must start afresh")]
pub(crate) struct Replaced;

impl LeaseLoop {
    pub fn new(node: Arc<Node>, poll: Poll) -> io::Result<LeaseLoop> {
        let links = Links::new(&node, Lane::Lease, poll.registry().try_clone()?);
        Ok(LeaseLoop { node, poll, links, advice_serial: 0, state: (None, 0) })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        let mut events = Events::with_capacity(1024);
        loop {
            self.links.now = self.node.now();
            events.iter().filter(|it| it.token() != MAIL).for_each(|it| self.links.on_event(it));
            self.read_mail();
            self.links.follow_manifest();
            self.links.read();
            self.links.fill_inbox(usize::MAX);
            // Before the renewal too, or a pause of this process would leave no trace.
            self.note_state();
            if let Some(advice) = self.node.reach.advice_since(&mut self.advice_serial) {
                self.node.leasing.with(|lease, _| lease.on_advice(&advice));
            }
            let links = &mut self.links;
            self.node.leasing.with(|lease, now| take_turn(lease, links, now)).transpose()?;
            links.inbox.clear();
            links.lost.clear();
            links.hung_up.clear();
            links.flush();
            let gate = self.node.leasing.gate();
            self.node.mailboxes().for_each(|mailbox| mailbox.on_gate(gate));
            self.note_state();

            let wait = Duration::from_micros(self.longest_wait());
            match self.poll.poll(&mut events, Some(wait)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    return Err(error.into());
                }
                _ => {}
            }
        }
    }

    fn read_mail(&mut self) {
        for mail in self.node.lease_loop.collect() {
            match mail {
                Mail::Accepted(link) => self.links.on_accepted(*link),
                Mail::Dialled(peer, link) => self.links.on_dialled(peer, link.map(|link| *link)),
                Mail::Gone(_)
                | Mail::Back(_)
                | Mail::CutOff
                | Mail::Frame(..)
                | Mail::Reply(..)
                | Mail::Leave(_)
                | Mail::News(_)
                | Mail::ReleaseMemory => {}
            }
        }
    }

    fn longest_wait(&self) -> Micros {
        let until_due = self.node.leasing.with(|lease, now| {
            let until_check = lease.wake_at(now).map(|at| at.saturating_sub(now));
            until_check.into_iter().chain(lease.term().opens_at.checked_sub(now)).min()
        });
        if self.links.has_work() {
            0
        } else {
            until_due.flatten().unwrap_or(INTERVAL).min(INTERVAL)
        }
    }

    fn note_state(&mut self) {
        let (leasing, now) = (&self.node.leasing, self.links.now);
        let (before, state) = (self.state.0, leasing.state());
        if state != before {
            self.state = (state, now);
            match (before, state) {
                (Some(LeaseState::Held), Some(LeaseState::Lapsed)) => {
                    leasing.lapses.fetch_add(1, Relaxed);
                    tracing::warn!(
                        "the lease has lapsed; nothing is served until a majority of the voters renews it"
                    )
                }
                (_, Some(LeaseState::Duplicate)) => {
                    tracing::warn!(
                        "another process of this node is running; this one waits until that is gone"
                    )
                }
                (_, Some(LeaseState::Held)) => tracing::info!("this process holds its lease"),
                _ => {}
            }
            self.node.status_loop.wake();
        }
        // After a pause the next echoes bring the lease back, and requests can wait for that.
        let is_useless = matches!(state, Some(LeaseState::Lapsed | LeaseState::Duplicate))
            && now >= self.state.1 + BRIEF_WAIT;
        if leasing.turns_clients_away.load(Relaxed) != is_useless {
            leasing.turns_clients_away.store(is_useless, Relaxed);
        }
    }
}

fn take_turn(lease: &mut Lease, links: &mut Links, now: Micros) -> Result<(), Replaced> {
    links.hung_up.iter().for_each(|&(node, process)| lease.on_hang_up(node, process));
    while let Some((route, frame)) = links.inbox.pop_front() {
        match (route.from, frame) {
            (Identity::Node(from), Frame::LeaseProbe(probe)) => {
                if let Some(echo) = lease.on_probe(from, *probe, now) {
                    links.reply(route, Frame::LeaseEcho(Box::new(echo)));
                }
            }
            (Identity::Node(from), Frame::LeaseEcho(echo)) => lease.on_echo(from, *echo, now),
            _ => {}
        }
    }
    for (voter, probe) in lease.poll(now) {
        // The lease takes up a manifest a moment before the links do.
        if links.knows(voter) {
            links.send_frame(voter, Frame::LeaseProbe(Box::new(probe)));
        }
    }
    if lease.has_ended() {
        tracing::warn!("{Replaced}");
        return Err(Replaced);
    }
    Ok(())
}
