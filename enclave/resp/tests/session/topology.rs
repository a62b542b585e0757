//! The slot map that cluster clients follow.

use std::collections::BTreeSet;

use pawl_core::{Membership, NodeId, QuorumRule};
use pawl_resp::client::{Items, Reply, parse_reply};
use pawl_resp::{Isolation, SLOTS, shard_of};

use crate::node::Client;

#[test]
fn every_slot_is_given_to_a_live_replica_and_every_live_replica_gets_some() {
    for shards in [1, 3, 200, SLOTS] {
        let mut client = Client::new();
        client.node.memberships =
            (0..shards as u16).map(|s| counted(&[0, 1, 2, 3, 4 + s % 2])).collect();
        client.node.dead = vec![1];
        let owners = owners(&mut client);
        for (slot, owner) in (0..).zip(&owners) {
            assert!(
                client.node.memberships[usize::from(shard_of(slot, shards))].is_replica(*owner)
            );
        }
        let named: BTreeSet<_> = owners.into_iter().collect();
        assert!(named.is_superset(&[0, 2, 3, 4].into()) && !named.contains(&1));
    }
}

#[test]
fn ioredis_is_given_one_primary_which_is_the_first_node_that_is_well() {
    for (dead, rebuilding, first) in [(vec![], vec![], 0), (vec![0], vec![1], 2)] {
        let mut client = Client::new();
        (client.node.dead, client.node.rebuilding) = (dead, rebuilding);
        client.expect(&[("CLIENT SETNAME ioredis-cluster(refresher):app", "+OK")]);
        assert_eq!(BTreeSet::from_iter(owners(&mut client)), [first].into());
    }
}

#[test]
fn a_slot_moves_only_when_its_own_node_goes_and_the_others_share_that_nodes_slots() {
    let mut client = Client::new();
    client.node.memberships = vec![counted(&[0, 1, 2, 3, 4]); 20];
    for first in 0..5 {
        (client.node.dead, client.node.rebuilding) = (vec![], vec![]);
        let whole = owners(&mut client);
        client.node.dead = vec![first];
        let without_one = owners(&mut client);
        let second = (first + 2) % 5;
        client.node.rebuilding = vec![second];
        let without_two = owners(&mut client);
        for (before, after, gone) in
            [(&whole, &without_one, first), (&without_one, &without_two, second)]
        {
            assert!(before.iter().zip(after).all(|(&old, &new)| (old == gone) == (old != new)));
        }
        for (map, nodes) in [(whole, 5), (without_one, 4)] {
            let share = |node| map.iter().filter(|&&it| it == node).count();
            assert!((0..5).all(|node| share(node) <= SLOTS / nodes + 5));
        }
    }
}

#[test]
fn a_shard_with_no_live_replica_is_given_to_the_node_that_was_asked() {
    let mut client = Client::new();
    client.node.memberships = vec![counted(&[0, 1, 2])];
    client.node.dead = vec![0, 1, 2];
    assert_eq!(owners(&mut client), [6; SLOTS]);
    assert!(client.ask("CLUSTER NODES").contains(" 10.0.0.1:7006@0 myself,master - 0 0 7 "));
}

#[test]
fn a_node_that_is_cut_off_from_some_shards_hands_out_no_map_but_keeps_its_clients() {
    let mut client = Client::new();
    client.node.isolation = Isolation::Partial;
    for map in ["CLUSTER SLOTS", "CLUSTER SHARDS", "CLUSTER NODES"] {
        client.expect(&[(map, "-TRYAGAIN"), ("SET key value", "+OK")]);
    }
    assert!(!client.session.should_close());
}

#[test]
fn a_node_that_is_cut_off_from_all_shards_answers_what_has_come_and_hangs_up() {
    let mut client = Client::new();
    client.ask("GET key");
    client.node.isolation = Isolation::Total;
    client.expect(&[("INFO", "$")]);
    assert!(!client.session.should_close());
    let replies = client.ask("SET key value;GET key;HELLO 3;CLUSTER SLOTS");
    let prefixes = Vec::from_iter(replies.lines().filter_map(|line| line.split(' ').next()));
    assert_eq!(prefixes, ["-TRYAGAIN", "-TRYAGAIN", "-LOADING", "-LOADING"]);
    assert!(client.session.should_close() && client.node.registers.is_empty());
}

#[test]
fn a_live_replica_comes_before_a_notary_or_a_dead_node_even_while_it_rebuilds() {
    let mut client = Client::new();
    let membership = Membership::new(&[0, 1, 4], &[2, 3, 6], QuorumRule::ByRack, |node| node);
    client.node.memberships = vec![membership.unwrap()];
    assert_eq!(BTreeSet::from_iter(owners(&mut client)), [0, 1, 4].into());
    client.node.rebuilding = vec![4];
    assert_eq!(BTreeSet::from_iter(owners(&mut client)), [0, 1].into());
    client.node.dead = (0..4).collect();
    assert_eq!(owners(&mut client), [4; SLOTS]);
}

fn counted(replicas: &[NodeId]) -> Membership {
    Membership::counted(replicas, replicas.len() - 1).unwrap()
}

/// The node of each slot, from a map that must have no gap or overlap.
fn owners(client: &mut Client) -> Vec<NodeId> {
    let reply = client.ask("CLUSTER SLOTS");
    let mut owners = Vec::new();
    for range in items(parse_reply(reply.as_bytes()).unwrap().unwrap().0) {
        let [Reply::Integer(first), Reply::Integer(last), node, others @ ..] =
            &Vec::from_iter(items(range))[..]
        else {
            panic!("not a range")
        };
        let Some(Reply::Integer(port)) = items(node.clone()).nth(1) else { panic!("no port") };
        assert_eq!(*first as usize, owners.len());
        assert!(others.is_empty() || first > last, "a slot has a replica");
        owners.resize(*last as usize + 1, port as NodeId - 7000);
    }
    assert_eq!(owners.len(), SLOTS);
    owners
}

fn items(reply: Reply) -> Items {
    let Reply::Array(items) = reply else { panic!("not an array") };
    items
}

#[test]
fn only_a_proxy_gives_a_count() {
    for (is_proxy, count) in [(false, "-ERR a node gives no DBSIZE"), (true, ":0")] {
        let mut client = Client::new();
        client.node.is_proxy = is_proxy;
        client.expect(&[("DBSIZE", count), ("CLUSTER SLOTS", "*"), ("DBSIZE", count)]);
    }
}
