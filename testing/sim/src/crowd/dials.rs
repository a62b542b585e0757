//! Clients that restart or lose a node, and the packets that their logins cost.

use pawl_client_core::{DirectClient, LinkChange};
use pawl_core::{Advice, Call, NodeId};

use super::network::{End, Lane, Payload, Way};
use super::{Crowd, NODES};

/// One for TCP, one for TLS, and one for the welcome.
const ROUND_TRIPS: u8 = 3;

impl Crowd {
    /// The new client takes the place's requests once it has its first connection.
    pub fn restart_client(&mut self, place: usize) {
        let routes = self.clients[0].0.routes().clone();
        self.starting.insert(self.clients.len(), place);
        self.clients.push((DirectClient::new(routes, self.dice.entropy() as u64), None));
        let first = self.dice.below(NODES.into()) as NodeId;
        self.dial(self.clients.len() - 1, first, ROUND_TRIPS);
        self.end_turn();
    }

    /// Every client finds that its connection to this node has closed.
    pub fn hang_up(&mut self, node: NodeId) {
        for client in self.places.clone() {
            let (now, mut out) = (self.now(), Vec::new());
            self.clients[client].0.on_disconnected(node, now, &mut out);
            self.end_client_turn(client, out);
        }
        self.end_turn();
    }

    pub(super) fn begin_dials(&mut self, client: usize, out: &mut Vec<(NodeId, Call)>) {
        let now = self.now();
        while let Some(change) = self.clients[client].0.take_change(now, out) {
            if let LinkChange::Dial { node, .. } = change {
                self.dial(client, node, ROUND_TRIPS);
            }
        }
    }

    /// `left` counts the round trip that has just ended.
    pub(super) fn on_handshake(&mut self, client: usize, node: NodeId, left: u8, advice: Advice) {
        if left > 1 {
            return self.dial(client, node, left - 1);
        }
        let (now, core) = (self.now(), &mut self.clients[client].0);
        core.on_connected(node);
        core.on_welcome(node, advice, now);
        if let Some(place) = self.starting.remove(&client) {
            self.places[place] = client;
        }
    }

    fn dial(&mut self, client: usize, node: NodeId, left: u8) {
        let way =
            Way { from: End::Client(client as u32), to: End::Node(node), lane: Lane::Requests };
        self.write(way, Payload::Handshake(left, Advice::default()));
    }
}
