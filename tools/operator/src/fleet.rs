//! The operator's connections. Each node has a thread, so a dead or frozen one holds up no other.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anstream::eprintln;
use anyhow::ensure;
use pawl_core::NodeId;
use pawl_plan::OperatorFolder;
use pawl_trust::{Manifest, Signed};
use pawl_wire::Orders;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::caller::{Caller, Credential};
use crate::survey::{Contact, Survey};
use crate::words;

/// The pause between polls, while a command waits for something.
pub(crate) const PACE: Duration = Duration::from_millis(30);
/// A poll stops waiting once no node has answered for this long.
const QUIET: Duration = Duration::from_secs(1);
const LONGEST_LOAD: Duration = Duration::from_secs(600);

pub(crate) struct Fleet {
    /// The last word from each node. It stands until that node answers again or its link fails.
    pub survey: Survey,
    credential: Credential,
    /// Whether to adopt the newer manifests that nodes offer. A command that gives orders goes by
    /// the operator's folder alone.
    is_looking: bool,
    /// Indexed by node.
    lines: Vec<Line>,
    answer: mpsc::Sender<Answer>,
    answers: mpsc::Receiver<Answer>,
}

struct Line {
    errands: mpsc::SyncSender<(Credential, Option<Orders>)>,
    is_busy: bool,
}

type Answer = (NodeId, Contact, Option<Signed<Manifest>>);

impl Fleet {
    /// Dials every node and takes a first survey. Every node that answers has adopted the
    /// operator's access list and manifest, or has newer ones that another command has just saved.
    /// A command connects before it signs anything, since this is what finds an old folder out.
    pub fn connect(dir: &Path) -> anyhow::Result<Fleet> {
        let fleet = Fleet::open(Credential::operator(OperatorFolder::open(dir)?), false)?;
        fleet.current_folder()?;
        Ok(fleet)
    }

    /// The same for a command that only looks, so `dir` may also be the observer's folder.
    pub fn look(dir: &Path) -> anyhow::Result<Fleet> {
        let credential = match pawl_plan::open_observer(dir)? {
            Some(roster) => Credential { roster: Arc::new(roster), folder: None },
            None => Credential::operator(OperatorFolder::open(dir)?),
        };
        Fleet::open(credential, true)
    }

    fn open(credential: Credential, is_looking: bool) -> anyhow::Result<Fleet> {
        // A thousand sockets are too many for the usual soft limit. If this fails, the nodes that
        // do not fit are shown as unreachable, with the cause.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();

        let (survey, (answer, answers)) = (Survey::new(&credential.roster), mpsc::channel());
        let mut fleet =
            Fleet { survey, credential, is_looking, lines: Vec::new(), answer, answers };
        fleet.open_lines()?;
        fleet.poll();
        Ok(fleet)
    }

    pub fn credential(&self) -> &Credential {
        &self.credential
    }

    /// Panics if the observer has opened this fleet with [`Self::look`].
    pub fn folder(&self) -> &Arc<OperatorFolder> {
        self.credential.folder.as_ref().expect("only the operator gives orders")
    }

    /// Signs and saves a changed manifest. Each node is sent it ahead of its next poll or orders.
    pub fn change_manifest(
        &mut self,
        change: impl FnOnce(&mut Manifest) -> Result<(), pawl_trust::Error>,
    ) -> anyhow::Result<()> {
        self.credential = Credential::operator(self.folder().change_manifest(change)?);
        Ok(self.open_lines()?)
    }

    /// Takes up what other commands have saved since. Each node is sent it ahead of its next orders.
    pub fn reread_folder(&mut self) -> anyhow::Result<()> {
        self.credential = Credential::operator(self.current_folder()?);
        Ok(self.open_lines()?)
    }

    /// A statement is saved before it is sent, so only an old copy of the folder can be behind a
    /// node. It would give one serial to two statements, and the nodes would seem to have both.
    fn current_folder(&self) -> anyhow::Result<OperatorFolder> {
        let folder = OperatorFolder::open(&self.folder().dir)?;
        let ahead = self.survey.present().filter(|(_, status)| {
            status.access_serial > folder.access.serial
                || status.manifest_serial > folder.manifest.serial
        });
        let ahead = Vec::from_iter(ahead.map(|(node, _)| node));
        ensure!(
            ahead.is_empty(),
            "{} is an old copy of the operator's folder: it lacks a change of users or of the \
             manifest that has reached {}. Use the newest copy",
            folder.dir.display(),
            words::list("node", ahead)
        );
        Ok(folder)
    }

    /// Brings the lines and the survey up to the credential's manifest.
    fn open_lines(&mut self) -> io::Result<()> {
        self.survey.follow(&self.credential.roster);
        for node in self.credential.roster.manifest.node_ids().skip(self.lines.len()) {
            let (errands, inbox) = mpsc::sync_channel(1);
            let (mut caller, answer) = (Caller::new(&self.credential, node), self.answer.clone());
            thread::Builder::new().spawn(move || {
                inbox.iter().try_for_each(|(credential, orders)| {
                    caller.credential = credential;
                    answer.send((node, caller.survey(orders), caller.offered.take())).ok()
                })
            })?;
            self.lines.push(Line { errands, is_busy: false });
        }
        Ok(())
    }

    pub fn poll(&mut self) {
        self.send(BTreeMap::new());
    }

    /// Delivers the orders and surveys every node that is not retired. A node that has yet to answer an earlier poll
    /// is skipped, so callers repeat an order until they see its effect.
    pub fn send(&mut self, mut orders: BTreeMap<NodeId, Orders>) {
        while self.take_answer(Duration::ZERO).is_some() {}
        let (mut awaited, roster) = (Vec::new(), Arc::clone(&self.credential.roster));
        for (node, line) in (0..).zip(&mut self.lines) {
            // One that has just been retired is told so, if it is still there.
            let is_gone = roster.manifest.is_retired(node) && self.survey.status(node).is_err();
            if !is_gone && !std::mem::replace(&mut line.is_busy, true) {
                let errand = (self.credential.clone(), orders.remove(&node));
                line.errands.send(errand).expect("a line outlives its sender");
                awaited.extend((!self.survey.has_failed(node)).then_some(node));
            }
        }
        while !awaited.is_empty()
            && let Some(answered) = self.take_answer(QUIET)
        {
            awaited.retain(|&node| node != answered);
        }
        // It may name nodes that have not been asked.
        if self.credential.roster.manifest.serial > roster.manifest.serial {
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
        let (node, contact, offered) = self.answers.recv_timeout(timeout).ok()?;
        self.lines[usize::from(node)].is_busy = false;
        self.survey.record(node, contact);
        let offered = offered.filter(|_| self.is_looking);
        if let Some(newer) = offered.and_then(|it| self.credential.roster.successor(it)) {
            if self.credential.folder.is_none() {
                // The folder may be read-only, and looking must still work.
                pawl_plan::update_observer(&newer).ok();
            }
            self.credential.roster = Arc::new(newer);
            // A node that gets no line is shown as one that does not answer.
            self.open_lines().ok();
        }
        Some(node)
    }
}
