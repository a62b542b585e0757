//! The cores that the clients share. A client waits its turn, and then takes in all that has come for it.
//!
//! So when they are short of cores, requests wait where no node can see them, and reach the nodes in bursts.

use std::collections::{BTreeMap, VecDeque};

use pawl_core::{Micros, NodeId};

use super::network::Payload;
use super::{Crowd, Event};

/// These give about what a real proxy spends: 270 µs on a lone read, and 50 on each of several refusals.
const WAKING: Micros = 40;
const SYSTEM_CALL: Micros = 25;

pub enum Input {
    Request { due_at: Micros, connection: Option<usize> },
    Packet(NodeId, Vec<Payload>),
}

pub struct Cores {
    count: u64,
    /// The clients that have input, in the order in which they will run.
    runnable: VecDeque<usize>,
    inputs: BTreeMap<usize, Vec<Input>>,
    free_at_ns: u64,
}

impl Crowd {
    /// Until this is called, clients take no time.
    pub fn limit_client_cores(&mut self, count: u64) {
        let (runnable, inputs) = Default::default();
        self.cores = Some(Cores { count, runnable, inputs, free_at_ns: 0 });
    }

    pub(super) fn give_client(&mut self, client: usize, input: Input) {
        let now = self.now();
        let Some(cores) = &mut self.cores else {
            self.take_client_turn(client, vec![input]);
            return;
        };
        if cores.runnable.is_empty() {
            self.agenda.add((cores.free_at_ns / 1_000).saturating_sub(now), Event::ClientTurn);
        }
        let inputs = cores.inputs.entry(client).or_default();
        cores.runnable.extend(inputs.is_empty().then_some(client));
        inputs.push(input);
    }

    pub(super) fn run_next_client(&mut self) {
        let (now, mut cores) = (self.now(), self.cores.take().expect("they are limited"));
        let client = cores.runnable.pop_front().expect("one is waiting");
        let inputs = cores.inputs.remove(&client).expect("it has input");
        let calls = inputs.len() + self.take_client_turn(client, inputs);
        let cost_ns = (WAKING + calls as Micros * SYSTEM_CALL) * 1_000 / cores.count;
        cores.free_at_ns = cores.free_at_ns.max(now * 1_000) + cost_ns;
        if !cores.runnable.is_empty() {
            self.agenda.add(cores.free_at_ns / 1_000 - now, Event::ClientTurn);
        }
        self.cores = Some(cores);
    }
}
