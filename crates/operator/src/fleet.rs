//! The operator's connections. Each node has a thread, so a dead or frozen one holds up no other.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anstream::eprintln;
use pawl_core::NodeId;
use pawl_trust::OperatorFolder;
use pawl_wire::Orders;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::caller::Caller;
use crate::survey::{Contact, Survey};
use crate::words;

/// The pause between polls, while a command waits for something.
pub(crate) const PACE: Duration = Duration::from_millis(30);
/// A poll stops waiting once no node has answered for this long.
const QUIET: Duration = Duration::from_secs(1);
const LONGEST_LOAD: Duration = Duration::from_secs(600);

pub(crate) struct Fleet {
    pub folder: Arc<OperatorFolder>,
    /// The last word from each node. It stands until that node answers again or its link fails.
    pub survey: Survey,
    lines: Vec<Line>,
    answers: mpsc::Receiver<(NodeId, Contact)>,
}

struct Line {
    errands: mpsc::SyncSender<Option<Orders>>,
    is_busy: bool,
}

impl Fleet {
    /// Dials every node and takes a first survey. The hello carries the operator's access list, so
    /// every node that answers has adopted it.
    pub fn connect(dir: &Path) -> anyhow::Result<Fleet> {
        let folder = Arc::new(OperatorFolder::open(dir)?);
        // A thousand sockets are too many for the usual soft limit. If this fails, the nodes that
        // do not fit are shown as unreachable, with the cause.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();

        let (answer, answers) = mpsc::sync_channel(folder.addresses.len());
        let open_line = |(node, mut caller): (NodeId, Caller)| {
            let (errands, inbox) = mpsc::sync_channel(1);
            let answer = answer.clone();
            thread::Builder::new().spawn(move || {
                inbox.iter().try_for_each(|orders| answer.send((node, caller.survey(orders))))
            })?;
            Ok(Line { errands, is_busy: false })
        };
        let callers = folder.manifest.node_ids().zip(Caller::for_each_node(&folder));
        let lines = callers.map(open_line).collect::<io::Result<_>>()?;
        let mut fleet = Fleet { survey: Survey::new(&folder), folder, lines, answers };
        fleet.poll();
        Ok(fleet)
    }

    pub fn poll(&mut self) {
        self.send(BTreeMap::new());
    }

    /// Delivers the orders and surveys every node. A node that has yet to answer an earlier poll
    /// is skipped, so callers repeat an order until they see its effect.
    pub fn send(&mut self, mut orders: BTreeMap<NodeId, Orders>) {
        while self.take_answer(Duration::ZERO).is_some() {}
        let mut awaited = Vec::new();
        for (node, line) in (0..).zip(&mut self.lines) {
            if !std::mem::replace(&mut line.is_busy, true) {
                line.errands.send(orders.remove(&node)).expect("a line outlives its sender");
                awaited.extend((!self.survey.has_failed(node)).then_some(node));
            }
        }
        while !awaited.is_empty()
            && let Some(answered) = self.take_answer(QUIET)
        {
            awaited.retain(|&node| node != answered);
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
    /// they keep arriving less than `grace` apart, then for those present to read their disks.
    pub fn muster(&mut self, patience: Duration, grace: Duration) {
        if !self.wait_until(QUIET.min(patience), Survey::is_complete) {
            eprintln!("Waiting for {} ...", words::list("node", self.survey.absent()));
        }
        let has_quorums = self.wait_until(patience, Survey::has_write_quorums);
        while has_quorums
            && let missing @ 1.. = self.survey.absent().count()
            && self.wait_until(grace, |survey| survey.absent().count() < missing)
        {}
        self.wait_until(LONGEST_LOAD, |survey| !survey.is_loading());
    }

    fn take_answer(&mut self, timeout: Duration) -> Option<NodeId> {
        let (node, contact) = self.answers.recv_timeout(timeout).ok()?;
        self.lines[usize::from(node)].is_busy = false;
        self.survey.record(node, contact);
        Some(node)
    }
}
