//! Registers in every shard that the harness writes and reads at moments of its own choosing.
//!
//! The load finds a rollback only if it happens to touch the right register at the right time.
//! These leave nothing to chance, and their operations join the same checked history.

use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use pawl_check::{NIL, Op};
use pawl_client::{Blocking, Config};
use pawl_core::ShardId;
use pawl_load::clock::now_ns;

use super::request::{Canary, Request, WATCHED, every, is_lost, is_served};
use crate::cluster::{Answer, Client, Cluster, wait_for};
use crate::layout::shard_of_tag;

const TIMEOUT: Duration = Duration::from_secs(3);
/// How many silent shards are tried through each restarted node.
const TEMPTED_SHARDS: usize = 8;

pub struct Canaries<'a> {
    cluster: &'a Cluster,
    /// For each shard, a hash tag that leads to it.
    tags: Vec<u32>,
    last_value: u64,
    ops: Vec<Op>,
    /// How many requests got `LOST`.
    lost: usize,
}

impl<'a> Canaries<'a> {
    pub fn new(cluster: &'a Cluster, shards: usize) -> Self {
        let tags = (0..shards)
            .filter_map(|shard| (0..).find(|tag| shard_of_tag(*tag, shards) == shard))
            .collect();
        Self { cluster, tags, last_value: NIL, ops: Vec::new(), lost: 0 }
    }

    /// Gives every watched canary a new value, or deletes the one that is meant for it.
    pub fn advance(&mut self, delete: bool) -> anyhow::Result<()> {
        self.insist(
            "the canaries to be written",
            every(&self.shards(), &WATCHED),
            |this, request| {
                let deleted = delete && request.canary == Canary::Deleted;
                Request { value: Some(if deleted { NIL } else { this.next_value() }), ..request }
            },
        )
    }

    pub fn advance_through(&mut self, node: usize, shard: usize) -> anyhow::Result<()> {
        wait_for("a write quorum to acknowledge", || {
            let writes = self.writes(every(&[shard], &WATCHED));
            let served = self.exchange(node, &writes).into_iter().filter(is_served);
            Ok((served.count() == writes.len()).then_some(()))
        })
    }

    pub fn read_back(&mut self) -> anyhow::Result<()> {
        self.insist_both_ways("the canaries to be read", &WATCHED, |_, read| read)
    }

    /// Reads every canary of `shards`, and returns those that are lost.
    pub fn survey(&mut self, shards: &[usize]) -> anyhow::Result<BTreeSet<u32>> {
        let answers = self.read(every(shards, &[&WATCHED[..], &[Canary::Probe]].concat()))?;
        Ok(answers.iter().filter(|(_, answer)| is_lost(answer)).map(|(it, _)| it.key()).collect())
    }

    /// How many of the canaries that were deleted in `shards` read as nil.
    pub fn count_deleted(&mut self, shards: &[usize]) -> anyhow::Result<usize> {
        let answers = self.read(every(shards, &[Canary::Deleted]))?;
        Ok(answers.iter().filter(|(_, answer)| *answer == Some(Answer::Nil)).count())
    }

    /// Returns once every shard has acknowledged a write and then answered a read.
    pub fn wait_for_service(&mut self) -> anyhow::Result<()> {
        self.insist_both_ways("every shard to take a write", &[Canary::Probe], Self::write)?;
        self.insist_both_ways("every shard to answer a read", &[Canary::Probe], |_, read| read)
    }

    pub fn wait_for_any_write(&mut self) -> anyhow::Result<()> {
        wait_for("any shard to take a write", || {
            let writes = self.writes(every(&self.shards(), &[Canary::Probe]));
            Ok(self
                .exchange(self.cluster.nodes().end - 1, &writes)
                .iter()
                .any(is_served)
                .then_some(()))
        })
    }

    /// Reads and writes `shards` through each of `nodes`. `None` stands for a timeout.
    pub fn tempt(
        &mut self,
        shards: &[usize],
        nodes: &[usize],
    ) -> anyhow::Result<Vec<Option<Answer>>> {
        ensure!(!shards.is_empty(), "no shard was expected to be silent");
        let shards = &shards[..shards.len().min(TEMPTED_SHARDS)];
        let mut batches = Vec::new();
        for &node in nodes {
            // A retired node exits if it hears of that.
            let is_ready = || self.cluster.client(node).is_ok() || self.cluster.pid(node).is_none();
            wait_for(&format!("node {node} to listen"), || Ok(is_ready().then_some(())))?;
            let writes = self.writes(every(shards, &[Canary::Probe]));
            batches.push((node, [every(shards, &WATCHED), writes].concat()));
        }
        let this = &*self;
        let asked: Vec<(Op, Option<Answer>)> = thread::scope(|scope| {
            let ask =
                |(node, requests): (usize, Vec<_>)| scope.spawn(move || this.ask(node, &requests));
            let threads: Vec<_> = batches.into_iter().map(ask).collect();
            threads.into_iter().flat_map(|thread| thread.join().expect("it only asks")).collect()
        });
        Ok(self.record(asked))
    }

    pub fn into_ops_and_lost(self) -> (Vec<Op>, usize) {
        (self.ops, self.lost)
    }

    /// Repeats the reads until each is either served or refused with `LOST`.
    fn read(&mut self, reads: Vec<Request>) -> anyhow::Result<Vec<(Request, Option<Answer>)>> {
        let what = "the canaries to be read or called lost";
        let library = self.connect(what)?;
        wait_for(what, || {
            let answers = self.run(&library, &reads);
            let known = answers.iter().filter(|answer| is_served(answer) || is_lost(answer));
            Ok((known.count() == reads.len()).then(|| reads.iter().copied().zip(answers).collect()))
        })
    }

    /// Repeats each request through the library, as `renew` makes it, until it is served.
    fn insist(
        &mut self,
        what: &str,
        requests: Vec<Request>,
        renew: impl Fn(&mut Self, Request) -> Request,
    ) -> anyhow::Result<()> {
        let library = self.connect(what)?;
        self.repeat(what, requests, renew, |this, requests| this.run(&library, requests))
    }

    /// The library reads without a coordinator and steers round a bad one, so what it finds says
    /// too little of what a Redis client would. That client begins at the last node, which the
    /// named scenarios leave alone, and moves on when a node says nothing.
    fn insist_both_ways(
        &mut self,
        what: &str,
        canaries: &[Canary],
        renew: impl Fn(&mut Self, Request) -> Request,
    ) -> anyhow::Result<()> {
        let (requests, nodes) = (every(&self.shards(), canaries), self.cluster.nodes().end);
        self.insist(what, requests.clone(), &renew)?;
        let mut node = nodes - 1;
        self.repeat(what, requests, renew, |this, requests| {
            let answers = this.exchange(node, requests);
            if answers.iter().all(Option::is_none) {
                node = (node + nodes - 1) % nodes;
            }
            answers
        })
    }

    fn repeat(
        &mut self,
        what: &str,
        mut pending: Vec<Request>,
        renew: impl Fn(&mut Self, Request) -> Request,
        mut send: impl FnMut(&mut Self, &[Request]) -> Vec<Option<Answer>>,
    ) -> anyhow::Result<()> {
        wait_for(what, || {
            let requests: Vec<Request> = pending.iter().map(|&old| renew(self, old)).collect();
            let answers = send(self, &requests);
            let mut served = answers.iter().map(is_served);
            pending.retain(|_| served.next() != Some(true));
            Ok(pending.is_empty().then_some(()))
        })
    }

    /// A new client each time, since an old one's pauses between dials would count as an outage.
    fn connect(&self, what: &str) -> anyhow::Result<Blocking> {
        let config = Config::from_folder(self.cluster.dir(), "writer")?;
        wait_for(what, || Ok(Blocking::connect(config.clone()).ok()))
    }

    /// Makes the requests all at once, through whichever nodes the library chooses.
    fn run(&mut self, library: &Blocking, requests: &[Request]) -> Vec<Option<Answer>> {
        let invoked_ns = now_ns();
        let begin = |request: &Request| {
            library.begin(request.shard as ShardId, request.operation(self.tags[request.shard]))
        };
        let pending: Vec<_> = requests.iter().map(begin).collect();
        let asked = requests.iter().zip(pending).map(|(request, pending)| {
            let answer = request.answer(library.wait(pending));
            (request.op(invoked_ns, Some(&answer)), Some(answer))
        });
        self.record(asked.collect())
    }

    /// Makes the requests through this one node, even if it could let no client of the library in.
    fn exchange(&mut self, node: usize, requests: &[Request]) -> Vec<Option<Answer>> {
        self.record(self.ask(node, requests))
    }

    fn record(&mut self, asked: Vec<(Op, Option<Answer>)>) -> Vec<Option<Answer>> {
        self.ops.extend(asked.iter().map(|(op, _)| op));
        self.lost += asked.iter().filter(|(_, answer)| is_lost(answer)).count();
        asked.into_iter().map(|(_, answer)| answer).collect()
    }

    /// Pipelines the requests on a new connection.
    fn ask(&self, node: usize, requests: &[Request]) -> Vec<(Op, Option<Answer>)> {
        let invoked_ns = now_ns();
        let Ok(mut client) = Client::connect(self.cluster.client_address(node), TIMEOUT) else {
            return Vec::new();
        };
        let mut alive = requests.iter().all(|request| {
            let words = request.command(self.tags[request.shard]);
            client.send(&words.iter().map(String::as_bytes).collect::<Vec<_>>()).is_ok()
        });
        let receive = |request: &Request| {
            let answer = if alive { client.receive().ok() } else { None };
            alive = answer.is_some();
            (request.op(invoked_ns, answer.as_ref()), answer)
        };
        requests.iter().map(receive).collect()
    }

    fn writes(&mut self, requests: Vec<Request>) -> Vec<Request> {
        requests.into_iter().map(|request| self.write(request)).collect()
    }

    fn write(&mut self, request: Request) -> Request {
        Request { value: Some(self.next_value()), ..request }
    }

    fn next_value(&mut self) -> u64 {
        self.last_value += 1;
        self.last_value
    }

    fn shards(&self) -> Vec<usize> {
        (0..self.tags.len()).collect()
    }
}
