//! Registers in every shard that the harness writes and reads at moments of its own choosing.
//!
//! The load finds a rollback only if it happens to touch the right register at the right time.
//! These leave nothing to chance, and their operations join the same checked history.

use std::thread;
use std::time::Duration;

use anyhow::ensure;
use pawl_bench::clock::now_ns;
use pawl_check::{NIL, Op};
use pawl_resp::{shard_of, slot};

use super::request::{Canary, Request, WATCHED, every, is_served};
use crate::cluster::{Answer, Client, Cluster, wait_for};

const TIMEOUT: Duration = Duration::from_secs(3);
/// How many silent shards are tried through each restarted node.
const TEMPTED_SHARDS: usize = 8;

pub struct Canaries<'a> {
    cluster: &'a Cluster,
    /// For each shard, a hash tag that leads to it.
    tags: Vec<u32>,
    last_value: u64,
    ops: Vec<Op>,
}

impl<'a> Canaries<'a> {
    pub fn new(cluster: &'a Cluster, shards: usize) -> Self {
        let home = |tag: &u32| usize::from(shard_of(slot(tag.to_string().as_bytes()), shards));
        let tags = (0..shards).filter_map(|shard| (0..).find(|tag| home(tag) == shard)).collect();
        Self { cluster, tags, last_value: NIL, ops: Vec::new() }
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
        self.insist("the canaries to be read", every(&self.shards(), &WATCHED), |_, read| read)
    }

    /// Returns once every shard has acknowledged a write and then answered a read.
    pub fn wait_for_service(&mut self) -> anyhow::Result<()> {
        let probes = every(&self.shards(), &[Canary::Probe]);
        self.insist("every shard to take a write", probes.clone(), Self::write)?;
        self.insist("every shard to answer a read", probes, |_, read| read)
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
            wait_for(&format!("node {node} to listen"), || Ok(self.cluster.client(node).ok()))?;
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

    pub fn into_ops(self) -> Vec<Op> {
        self.ops
    }

    /// Repeats each request, as `renew` makes it, until it is served. It begins at the last node,
    /// which the named scenarios leave alone, and moves on when a node says nothing.
    fn insist(
        &mut self,
        what: &str,
        mut pending: Vec<Request>,
        renew: impl Fn(&mut Self, Request) -> Request,
    ) -> anyhow::Result<()> {
        let nodes = self.cluster.nodes().end;
        let mut node = nodes - 1;
        wait_for(what, || {
            let requests: Vec<Request> = pending.iter().map(|&old| renew(self, old)).collect();
            let answers = self.exchange(node, &requests);
            if answers.iter().all(Option::is_none) {
                node = (node + nodes - 1) % nodes;
            }
            let mut served = answers.iter().map(is_served);
            pending.retain(|_| served.next() != Some(true));
            Ok(pending.is_empty().then_some(()))
        })
    }

    fn exchange(&mut self, node: usize, requests: &[Request]) -> Vec<Option<Answer>> {
        self.record(self.ask(node, requests))
    }

    fn record(&mut self, asked: Vec<(Op, Option<Answer>)>) -> Vec<Option<Answer>> {
        self.ops.extend(asked.iter().map(|(op, _)| op));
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
