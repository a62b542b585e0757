//! A lane's connections: which are free, what each one owes, and reopening the broken ones.

use std::collections::VecDeque;
use std::net::SocketAddr;

use mio::event::Event;
use mio::{Registry, Token};
use pawl_resp::client::{Reply, encode_command, parse_reply};

use super::link::Link;
use super::recorder::Recorder;
use super::request::{Encoder, Request, Sent};
use crate::dialer::Dialer;
use crate::{Ending, Options, clock};

pub struct Pool<'a> {
    connections: Vec<Connection>,
    share: usize,
    nodes: Vec<Node>,
    dialer: &'a Dialer,
    pipeline: usize,
    /// In a closed loop a connection sends a whole pipeline, and waits for all its replies. If it were topped up, the
    /// requests would all queue for the slowest node, and the others would be sent theirs one by one.
    sends_whole_pipelines: bool,
    /// See [`Options::after_write`]. It is encoded, or empty.
    after_write: Vec<u8>,
    timeout_ns: u64,
    /// Connections with requests held back for [`Pool::flush`].
    unflushed: Vec<usize>,
    /// The next connection to examine for a timeout.
    patrol: usize,
    chunk: Vec<u8>,
}

struct Node {
    address: SocketAddr,
    /// Taken in turn, so that every connection sees traffic and each is mostly idle, as the
    /// customer's are. May also list some that have broken since.
    free: VecDeque<usize>,
    broken: VecDeque<usize>,
    greeting: usize,
    open: usize,
    next_probe_ns: u64,
}

struct Connection {
    node: usize,
    state: State,
    /// A broken link is kept for a while, since closing thousands at once would stall the lane.
    link: Option<Link>,
    inbox: Vec<u8>,
    unanswered: VecDeque<Sent>,
    listed_free: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Broken,
    /// The kernel accepts connections for a frozen process too, so only a reply shows life.
    Greeting {
        since_ns: u64,
    },
    Open,
}

const PROBE_INTERVAL_NS: u64 = 50_000_000;
const MAX_GREETINGS_PER_NODE: usize = 32;

impl<'a> Pool<'a> {
    /// The lane's share of the connections, spread evenly, with at least one for each node.
    pub fn new(options: &Options, lane: usize, dialer: &'a Dialer) -> Self {
        let share = (options.workload.connections + lane) / options.threads;
        let mut nodes = Vec::from_iter(options.target.nodes.iter().copied().map(Node::new));
        let connections = (0..share.max(nodes.len())).map(|index| {
            let node = (index + lane) % nodes.len();
            nodes[node].broken.push_back(index);
            Connection::new(node, options.pipeline)
        });
        let mut after_write = Vec::new();
        if !options.after_write.is_empty() {
            let words = Vec::from_iter(options.after_write.iter().map(String::as_bytes));
            encode_command(&mut after_write, &words);
        }
        Self {
            after_write,
            connections: connections.collect(),
            share: share.max(1),
            nodes,
            dialer,
            pipeline: options.pipeline,
            sends_whole_pipelines: options.closed_loop,
            timeout_ns: options.timeout.as_nanos() as u64,
            unflushed: Vec::new(),
            patrol: 0,
            chunk: vec![0; 1 << 16],
        }
    }

    /// Takes in a node that the slot map has named for the first time. [`Pool::even_out`] gives it
    /// its connections, unless there are too few to go round.
    pub fn add_node(&mut self, address: SocketAddr) {
        let mut node = Node::new(address);
        if self.size() == self.nodes.len() {
            node.broken.push_back(self.size());
            self.connections.push(Connection::new(self.nodes.len(), self.pipeline));
        }
        self.nodes.push(node);
    }

    /// Closes one idle connection of the node that has most, to be opened to the one that has
    /// fewest. So the load holds as many connections as were asked for, however the cluster grows.
    pub fn even_out(&mut self) {
        let nodes = || self.nodes.iter().map(Node::connections).zip(0..);
        let Some((fewest, to)) = nodes().min() else { return };
        let idle = |&(count, from): &(usize, usize)| {
            let next = self.nodes[from].free.front().map(|&index| &self.connections[index]);
            count > fewest + 1
                && next.is_some_and(|it| it.state == State::Open && it.unanswered.is_empty())
        };
        let Some((_, from)) = nodes().filter(idle).max() else { return };
        let index = self.nodes[from].free.pop_front().expect("it has an idle one");
        self.nodes[from].open -= 1;
        self.nodes[to].broken.push_back(index);
        self.connections[index] = Connection::new(to, self.pipeline);
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn size(&self) -> usize {
        self.connections.len()
    }

    /// The connections that were asked for, without those added only to reach every node.
    pub fn share(&self) -> usize {
        self.share
    }

    pub fn open_connections(&self) -> usize {
        self.nodes.iter().map(|node| node.open).sum()
    }

    /// The slot map may name a node before this pool has been told of it.
    pub fn is_up(&self, node: usize) -> bool {
        self.nodes.get(node).is_some_and(|node| node.open > 0)
    }

    /// Sends the request to `node`, unless no connection to it is free.
    pub fn send(
        &mut self,
        node: usize,
        request: &Request,
        encoder: &mut Encoder,
        recorder: &mut Recorder,
    ) -> bool {
        let free = &mut self.nodes[node].free;
        while let Some(&index) = free.front() {
            let connection = &mut self.connections[index];
            let (State::Open, Some(link)) = (connection.state, &mut connection.link) else {
                connection.listed_free = false;
                free.pop_front();
                continue;
            };
            let sent_ns = clock::now_ns();
            let id = encoder.encode(request, sent_ns, &mut link.outbox);
            if request.action.is_write() {
                link.outbox.extend(&self.after_write);
            }
            connection.unanswered.push_back(Sent { request: *request, node, sent_ns, id });
            if connection.unanswered.len() == self.pipeline {
                connection.listed_free = false;
                free.pop_front();
                self.unflushed.retain(|&it| it != index);
                self.flush_one(index, recorder);
            } else if !self.unflushed.contains(&index) {
                self.unflushed.push(index);
            }
            return true;
        }
        false
    }

    /// Whether the pipelines that are not full may wait, since most of the `outstanding` requests are elsewhere.
    pub fn can_fill_pipelines(&self, outstanding: usize) -> bool {
        let held = self.unflushed.iter().map(|&it| self.connections[it].unanswered.len());
        self.sends_whole_pipelines && 2 * held.sum::<usize>() < outstanding
    }

    /// Sends off the pipelines that are not full.
    pub fn flush(&mut self, recorder: &mut Recorder) {
        while let Some(index) = self.unflushed.pop() {
            let free = &mut self.nodes[self.connections[index].node].free;
            if free.front() == Some(&index) {
                free.rotate_left(1);
            }
            self.flush_one(index, recorder);
        }
    }

    /// Takes in replies. Returns the connection's node, which may now have one free.
    pub fn handle(&mut self, event: &Event, recorder: &mut Recorder) -> usize {
        let index = event.token().0;
        let connection = &self.connections[index];
        let node = connection.node;
        if connection.state == State::Broken {
            return node;
        }
        let closed = event.is_read_closed() || event.is_error();
        let worth_reading = event.is_readable() && !(closed && connection.unanswered.is_empty());
        if (worth_reading && self.receive(index, recorder).is_none()) || closed {
            self.discard(index, Ending::Disconnected, recorder);
        } else {
            self.flush_one(index, recorder);
        }
        node
    }

    /// Gives up on overdue replies, looking at a fiftieth of the connections in each call.
    pub fn patrol(&mut self, now_ns: u64, recorder: &mut Recorder) {
        for _ in 0..self.size().div_ceil(50) {
            self.patrol = (self.patrol + 1) % self.size();
            let connection = &self.connections[self.patrol];
            let waiting_since_ns = match connection.state {
                State::Greeting { since_ns } => Some(since_ns),
                _ => connection.unanswered.front().map(|sent| sent.sent_ns),
            };
            if waiting_since_ns.is_some_and(|since_ns| since_ns + self.timeout_ns < now_ns) {
                self.discard(self.patrol, Ending::Timeout, recorder);
            }
        }
    }

    /// Opens up to `budget` connections to each node. One that seems down gets only a probe.
    pub fn dial(&mut self, registry: &Registry, budget: usize, now_ns: u64) {
        for node in &mut self.nodes {
            let allowed = if node.open > 0 {
                budget.min(MAX_GREETINGS_PER_NODE.saturating_sub(node.greeting))
            } else {
                usize::from(node.greeting == 0 && node.next_probe_ns <= now_ns)
            };
            for _ in 0..allowed {
                let Some(index) = node.broken.pop_front() else { break };
                let connection = &mut self.connections[index];
                node.next_probe_ns = now_ns + PROBE_INTERVAL_NS;
                connection.link =
                    Link::open(node.address, self.dialer, registry, Token(index)).ok();
                if connection.link.is_some() {
                    connection.state = State::Greeting { since_ns: now_ns };
                    node.greeting += 1;
                } else {
                    node.broken.push_back(index);
                }
            }
        }
    }

    /// `None` if the connection is of no more use.
    fn receive(&mut self, index: usize, recorder: &mut Recorder) -> Option<()> {
        let connection = &mut self.connections[index];
        let node = &mut self.nodes[connection.node];
        let received = connection.link.as_mut()?.receive(&mut connection.inbox, &mut self.chunk);
        let now_ns = clock::now_ns();
        let mut used = 0;
        while let Some((mut reply, mut length)) = parse_reply(&connection.inbox[used..]).ok()? {
            if !self.after_write.is_empty()
                && connection.unanswered.front().is_some_and(|it| it.request.action.is_write())
            {
                let rest = &connection.inbox[used + length..];
                let Some((second, more)) = parse_reply(rest).ok()? else { break };
                length += more;
                if let Reply::Error(_) = second {
                    reply = second;
                }
            }
            used += length;
            if connection.state == State::Open {
                recorder.answered(&connection.unanswered.pop_front()?, reply, now_ns);
            } else {
                let Reply::Simple(_) = reply else { return None };
                connection.state = State::Open;
                node.greeting -= 1;
                node.open += 1;
            }
        }
        connection.inbox.drain(..used);
        if connection.inbox.is_empty() {
            // Tens of thousands of idle buffers would only be cache misses.
            connection.inbox = Vec::new();
        }
        let is_free = connection.unanswered.is_empty() || !self.sends_whole_pipelines;
        if used > 0 && is_free && !std::mem::replace(&mut connection.listed_free, true) {
            node.free.push_back(index);
        }
        received.ok()
    }

    fn flush_one(&mut self, index: usize, recorder: &mut Recorder) {
        let connection = &mut self.connections[index];
        if connection.state != State::Broken
            && connection.link.as_mut().is_some_and(|link| link.flush().is_err())
        {
            self.discard(index, Ending::Disconnected, recorder);
        }
    }

    /// Nothing that was sent on the connection is sent again.
    fn discard(&mut self, index: usize, ending: Ending, recorder: &mut Recorder) {
        let connection = &mut self.connections[index];
        let node = &mut self.nodes[connection.node];
        match std::mem::replace(&mut connection.state, State::Broken) {
            State::Broken => return,
            State::Greeting { .. } => node.greeting -= 1,
            State::Open => node.open -= 1,
        }
        node.broken.push_back(index);
        connection.inbox.clear();
        let now_ns = clock::now_ns();
        connection.unanswered.drain(..).for_each(|sent| recorder.end(&sent, ending, now_ns));
    }
}

impl Node {
    fn new(address: SocketAddr) -> Self {
        let (free, broken) = Default::default();
        Self { address, free, broken, greeting: 0, open: 0, next_probe_ns: 0 }
    }

    fn connections(&self) -> usize {
        self.broken.len() + self.greeting + self.open
    }
}

impl Connection {
    fn new(node: usize, pipeline: usize) -> Self {
        Self {
            node,
            state: State::Broken,
            link: None,
            inbox: Vec::new(),
            unanswered: VecDeque::with_capacity(pipeline),
            listed_free: false,
        }
    }
}
