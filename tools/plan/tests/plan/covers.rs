//! A crowd of quiet clients fits the nodes' limits, on the placements that `pawl plan` makes.

use pawl_client_core::{DirectClient, LinkChange};
use pawl_core::{Advice, Breadth, CallReply, Micros, NodeId, Room, Route, Routes};
use rayon::prelude::*;

use super::*;

const SECOND: Micros = 1_000_000;
/// The clients that a node of four cores takes under a limit of 20,000 open files, in a cluster of 20 and of
/// 100. A test in the node's `capacity.rs` holds it to these.
const ROOM_AMONG_20: usize = 18_300;
const ROOM_AMONG_100: usize = 16_400;

fn three_zones(nodes: usize, shards: usize) -> Routes {
    let cluster = Cluster::planned_with(|args| {
        use_racks(args, &String::from_iter("abc".chars().cycle().take(nodes)));
        args.shards = Some(shards);
    });
    let manifest = &cluster.node(0).manifest;
    let cell_of = |node| manifest.cells.as_ref().unwrap().cell_of(node).unwrap();
    Vec::from_iter(manifest.memberships().iter().map(|it| Route::of(it, cell_of))).iter().collect()
}

/// The fewest and the most connections that any node gets. Each cell has every client, and shares them evenly.
fn connections(map: &Routes, clients: u64, room: Room) -> (usize, usize) {
    let cover = |entropy| {
        let mut client = DirectClient::new(map.clone(), entropy);
        client.on_connected(0);
        client.on_welcome(0, Advice::default().with_room(room), 0);
        Vec::from_iter(client.wanted())
    };
    let covers: Vec<_> = (0..clients).into_par_iter().map(cover).collect();
    let mut counts = vec![0; DirectClient::new(map.clone(), 0).holders().len()];
    covers.iter().flatten().for_each(|&node| counts[usize::from(node)] += 1);
    let seats = Vec::from_iter(map.runs().flat_map(|route| &route.replicas));
    for cell in std::collections::BTreeSet::from_iter(seats.iter().map(|it| it.cell)) {
        let own = seats.iter().filter(|it| it.cell == cell).map(|it| counts[usize::from(it.node)]);
        let (fewest, most) = (own.clone().min().unwrap(), own.max().unwrap());
        assert!(most < fewest * 11 / 10, "cell {cell}: {fewest} to {most}");
    }
    (*counts.iter().min().unwrap(), *counts.iter().max().unwrap())
}

#[test]
fn forty_thousand_clients_fit_twenty_nodes() {
    for shards in [200, 2_048] {
        let (fewest, most) = connections(&three_zones(20, shards), 40_000, Room::Tight);
        println!("{shards} shards: {fewest} to {most}");
        assert!(Room::of(most, ROOM_AMONG_20) >= Room::Tight, "{most}");
    }
}

#[test]
fn a_hundred_thousand_clients_fit_a_hundred_nodes() {
    let (fewest, most) = connections(&three_zones(100, 2_048), 100_000, Room::Tight);
    println!("{fewest} to {most}");
    assert!(Room::of(most, ROOM_AMONG_100) >= Room::Tight, "{most}");
}

/// Idle clients, and nodes that only count them. A dial takes no time.
struct Crowd {
    map: Routes,
    limit: usize,
    /// Each with the nodes that it is connected to.
    clients: Vec<(DirectClient, Vec<NodeId>)>,
    open: Vec<usize>,
    dials: usize,
    refusals: usize,
    now: Micros,
}

impl Crowd {
    fn new(nodes: usize, limit: usize) -> Crowd {
        let (map, open) = (three_zones(nodes, 1_000), vec![0; nodes]);
        Crowd { map, limit, clients: Vec::new(), open, dials: 0, refusals: 0, now: SECOND }
    }

    /// So many clients join in that time.
    fn run(&mut self, seconds: usize, joining: usize) {
        let (steps, before) =
            (if joining > 0 { 10 * seconds } else { seconds }, self.clients.len());
        for step in 1..=steps {
            self.now += SECOND * seconds as u64 / steps as u64;
            for client in self.clients.len()..before + joining * step / steps {
                self.clients.push((DirectClient::new(self.map.clone(), client as u64), Vec::new()));
                let nodes = self.open.len();
                assert!(
                    (client..client + nodes).any(|it| self.dial(client, (it % nodes) as NodeId))
                );
            }
            (0..self.clients.len()).for_each(|client| self.take_turn(client));
        }
    }

    fn take_turn(&mut self, client: usize) {
        let (now, mut calls) = (self.now, Vec::new());
        while let Some(change) = self.clients[client].0.take_change(now, &mut calls) {
            match change {
                LinkChange::Dial { node, .. } if self.dial(client, node) => {}
                LinkChange::Dial { node, .. } => self.clients[client].0.on_dial_failed(node, now),
                LinkChange::Close(node) => {
                    self.open[usize::from(node)] -= 1;
                    self.clients[client].1.retain(|&it| it != node);
                }
            }
        }
        for (node, call) in calls {
            for reply in [CallReply::Advice(self.advice(node)), CallReply::Pong] {
                self.clients[client].0.on_reply(node, call.id, reply, now, &mut Vec::new());
            }
        }
    }

    fn dial(&mut self, client: usize, node: NodeId) -> bool {
        self.dials += 1;
        if self.open[usize::from(node)] == self.limit {
            self.refusals += 1;
            return false;
        }
        self.open[usize::from(node)] += 1;
        let (advice, (core, links)) = (self.advice(node), &mut self.clients[client]);
        core.on_connected(node);
        core.on_welcome(node, advice, self.now);
        links.push(node);
        true
    }

    fn advice(&self, node: NodeId) -> Advice {
        let open = self.open[usize::from(node)];
        Advice::default().for_a_crowd_of(open as u64).with_room(Room::of(open, self.limit))
    }

    fn shrink_to(&mut self, clients: usize) {
        for node in self.clients.drain(clients..).flat_map(|(_, links)| links) {
            self.open[usize::from(node)] -= 1;
        }
    }

    fn percent_with(&self, breadth: Breadth) -> usize {
        100 * self.clients.iter().filter(|it| it.0.breadth() >= breadth).count()
            / self.clients.len()
    }
}

/// With so many times fewer clients, and as much less room. Gives the percentage of dials that were refused.
fn grow_and_shrink(scale: usize) -> usize {
    let sizes = [(20, ROOM_AMONG_20, 40_000), (100, ROOM_AMONG_100, 100_000)];
    let refused = sizes.map(|(nodes, limit, clients)| {
        let mut crowd = Crowd::new(nodes, limit / scale);
        crowd.run(120, clients / scale);
        crowd.run(150, 0);
        let (dials, refusals) = (crowd.dials, crowd.refusals);
        crowd.run(30, 0);
        let (later, most) = (crowd.dials - dials, crowd.open.iter().max().unwrap());
        println!("{nodes} nodes: {dials} dials, {refusals} refused, {later} later; {most} at most");
        assert!(later < dials / 1_000);
        assert!(Room::of(*most, crowd.limit) > Room::Full);

        crowd.shrink_to(80);
        crowd.run(120, 0);
        assert_eq!(crowd.percent_with(Breadth::All), 100);
        100 * refusals / dials
    });
    refused[0].max(refused[1])
}

#[test]
fn an_idle_crowd_makes_room_as_it_grows_comes_to_rest_and_widens_when_it_shrinks() {
    grow_and_shrink(40);
}

#[test]
#[ignore = "it takes minutes, and 5 GB"]
fn so_does_a_crowd_of_the_full_size_and_few_of_its_dials_are_refused() {
    assert_eq!(grow_and_shrink(1), 0);
}
