//! The `CLUSTER` command: Pawl's shards, told as Redis Cluster's slots.
//!
//! Any node serves any key, so the map is only advice on which node holds a copy, and no client
//! is ever redirected. Every node appears as a primary and none as a replica, because the
//! libraries keep one role for each address. Only [ioredis](put_one_primary) is told otherwise.

use std::fmt::Write;

use pawl_core::{NodeId, ShardId};

use crate::command::is;
use crate::refusal::Refusal;
use crate::reply::Replies;
use crate::slot::slots_of;
use crate::{Identity, Isolation, SLOTS, Server, Topology, shard_of, slot};

fn asks_for_map(arguments: &[&[u8]]) -> bool {
    matches!(arguments, [name] if ["SLOTS", "SHARDS", "NODES"].iter().any(|it| is(name, it)))
}

pub fn answer(
    arguments: &[&[u8]],
    client_name: &str,
    server: &impl Server,
    replies: &mut Replies,
) -> Result<(), Refusal> {
    let identity = server.identity();
    let this_node = if let Identity::Node(node) = identity { node.this_node() } else { 0 };
    let map = || match identity {
        Identity::Node(node) => primaries(node),
        Identity::Proxy { host, port } => {
            let (host, ranges) = (host.to_owned(), vec![(0, SLOTS - 1)]);
            vec![Primary { node: this_node, name: name(this_node), host, port, ranges }]
        }
    };
    match (&arguments[0].to_ascii_uppercase()[..], &arguments[1..]) {
        _ if asks_for_map(arguments) && server.isolation() != Isolation::None => {
            return Err(Refusal::CutOff);
        }
        (b"SLOTS", [])
            if let Identity::Node(node) = identity
                && client_name.starts_with("ioredis-cluster(") =>
        {
            put_one_primary(node, replies)
        }
        (b"SLOTS", []) => put_slots(&map(), replies),
        (b"SHARDS", []) => put_shards(&map(), server.access().is_some(), replies),
        (b"NODES", []) => replies.text(&nodes(&map(), this_node)),
        (b"INFO", []) => replies.text(&info(&map(), this_node, server)),
        (b"MYID" | b"MYSHARDID", []) => _ = replies.bulk(name(this_node)),
        (b"REPLICAS" | b"SLAVES", [id]) if map().iter().any(|it| it.name.as_bytes() == *id) => {
            replies.array(0);
        }
        (b"REPLICAS" | b"SLAVES", [_]) => return Err(Refusal::Invalid("Unknown node")),
        (b"KEYSLOT", [key]) => _ = replies.integer(slot(key)),
        (b"KEYSLOT", _) => return Err(Refusal::Arity("cluster|keyslot")),
        _ => return Err(Refusal::unknown_subcommand(arguments[0])),
    }
    Ok(())
}

/// Tools add this up over the nodes. A shard that is dealt in pieces is taken to be evenly filled.
pub fn keys_in_own_slots(node: &dyn Topology) -> u64 {
    let own = primaries(node).into_iter().filter(|primary| primary.node == node.this_node());
    let keys = |(first, last): (usize, usize)| {
        let shard = shard_of(first as u16, node.shard_count());
        let (keys, slots) = (node.keys_in(shard), slots_of(shard, node.shard_count()));
        let before =
            |slot: usize| keys * (slot as u64 - u64::from(slots.start)) / slots.len() as u64;
        before(last + 1) - before(first)
    };
    own.flat_map(|primary| primary.ranges).map(keys).sum()
}

/// A live node, and the first and last slot of each range that clients should bring to it.
struct Primary {
    node: NodeId,
    name: String,
    host: String,
    port: u16,
    ranges: Vec<(usize, usize)>,
}

/// Gives each range of slots to the first of its replicas that is well, in an order that only the placement
/// decides. So a slot moves only from a node that goes, or to one that returns. Any move can split a
/// client's commands on one key between two nodes, and then nothing keeps them in order.
fn primaries(server: &dyn Topology) -> Vec<Primary> {
    let shards = server.shard_count();
    // A client knows only the nodes in the map, and needs another to ask when one dies. So with
    // fewer shards than nodes, a shard is dealt in pieces.
    let pieces = server.node_count().div_ceil(shards);
    let nodes = 0..server.node_count() as NodeId;
    let live = Vec::from_iter(nodes.clone().map(|node| server.is_live(node)));
    let last_resort = Vec::from_iter(nodes.map(|node| server.is_last_resort(node)));
    let mut dealt = vec![Vec::new(); server.node_count()];
    let mut homes = vec![0; server.node_count()];
    for shard in (0..shards).map(|shard| shard as ShardId) {
        let slots = slots_of(shard, shards);
        let edge = |piece: usize| usize::from(slots.start) + slots.len() * piece / pieces;
        for piece in (0..pieces).filter(|&piece| edge(piece) < edge(piece + 1)) {
            let node = preference(server.membership(shard).replicas(), &mut homes)
                .filter(|&node| live[usize::from(node)])
                .min_by_key(|&node| last_resort[usize::from(node)]);
            let node = node.unwrap_or(server.this_node());
            dealt[usize::from(node)].push((edge(piece), edge(piece + 1) - 1));
        }
    }
    (0..)
        .zip(dealt)
        .filter(|(node, ranges)| !ranges.is_empty() || *node == server.this_node())
        .map(|(node, ranges)| {
            let (host, port) = server.client_address(node);
            Primary { node, name: name(node), host, port, ranges }
        })
        .collect()
}

/// The first is the replica that is home to fewest ranges so far. The rest take turns at being second, so
/// that they share its ranges when it goes.
fn preference(replicas: &[NodeId], homes: &mut [usize]) -> impl Iterator<Item = NodeId> + use<> {
    let mut order = replicas.to_vec();
    let home = (0..order.len()).min_by_key(|&index| homes[usize::from(order[index])]);
    order.rotate_left(home.unwrap_or(0));
    if let [home, rest @ ..] = &mut order[..] {
        let turn = &mut homes[usize::from(*home)];
        rest.rotate_left(*turn % rest.len().max(1));
        *turn += 1;
    }
    order.into_iter()
}

/// Redis names a node by 40 hexadecimal digits.
fn name(node: NodeId) -> String {
    format!("{node:040x}")
}

fn put_slots(primaries: &[Primary], replies: &mut Replies) {
    let mut ranges: Vec<_> = primaries
        .iter()
        .flat_map(|primary| primary.ranges.iter().map(move |&range| (range, primary)))
        .collect();
    ranges.sort_unstable_by_key(|&(range, _)| range);
    replies.array(ranges.len());
    for ((first, last), primary) in ranges {
        replies.array(3).integer(first).integer(last);
        replies.array(3).bulk(&primary.host).integer(primary.port).bulk(&primary.name);
    }
}

/// ioredis does not know which argument of a `PAWL.` command is its key, and sends it to any primary. With several,
/// a read would overtake the write before it. It names the connection on which it asks for the map, as does iovalkey.
///
/// It needs other nodes to ask when that one dies. They are replicas of an empty range, so that no setting sends them reads.
fn put_one_primary(server: &dyn Topology, replies: &mut Replies) {
    let mut live = primaries(server);
    live.sort_by_key(|it| (it.ranges.is_empty(), server.is_last_resort(it.node)));
    replies.array(2);
    for (first, nodes) in [(0, &live[..1]), (SLOTS, &live[..])] {
        replies.array(2 + nodes.len()).integer(first).integer(SLOTS - 1);
        for Primary { host, port, name, .. } in nodes {
            replies.array(3).bulk(host).integer(*port).bulk(name);
        }
    }
}

fn put_shards(primaries: &[Primary], has_tls: bool, replies: &mut Replies) {
    replies.array(primaries.len());
    for primary in primaries {
        replies.map(2).bulk("slots").array(2 * primary.ranges.len());
        for &(first, last) in &primary.ranges {
            replies.integer(first).integer(last);
        }
        replies.bulk("nodes").array(1).map(7 + usize::from(has_tls)).bulk("id").bulk(&primary.name);
        if has_tls {
            replies.bulk("tls-port").integer(primary.port);
        }
        replies.bulk("port").integer(primary.port).bulk("ip").bulk(&primary.host);
        replies.bulk("endpoint").bulk(&primary.host).bulk("role").bulk("master");
        replies.bulk("replication-offset").integer(0).bulk("health").bulk("online");
    }
}

fn nodes(primaries: &[Primary], this_node: NodeId) -> String {
    let mut text = String::new();
    for Primary { node, name, host, port, ranges } in primaries {
        let flags = if *node == this_node { "myself,master" } else { "master" };
        _ = write!(text, "{name} {host}:{port}@0 {flags} - 0 0 {} connected", node + 1);
        for (first, last) in ranges {
            _ = if first == last {
                write!(text, " {first}")
            } else {
                write!(text, " {first}-{last}")
            };
        }
        text.push('\n');
    }
    text
}

/// The state is `ok` while any shard can be read: clients take `fail` to mean the whole cluster, and would
/// stop asking the shards that are well.
fn info(primaries: &[Primary], this_node: NodeId, server: &impl Server) -> String {
    let shards = server.shard_count();
    let well = (0..shards as ShardId).filter(|&shard| !server.is_down(shard));
    let ok: usize = well.map(|shard| slots_of(shard, shards).len()).sum();
    let (state, failed) = (if ok > 0 { "ok" } else { "fail" }, SLOTS - ok);
    let (nodes, size) =
        (primaries.len(), primaries.iter().filter(|it| !it.ranges.is_empty()).count());
    let (highest, own) = (primaries.last().map_or(0, |it| it.node) + 1, this_node + 1);
    format!(
        "cluster_state:{state}\r\ncluster_slots_assigned:{SLOTS}\r\ncluster_slots_ok:{ok}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:{failed}\r\n\
         cluster_known_nodes:{nodes}\r\ncluster_size:{size}\r\n\
         cluster_current_epoch:{highest}\r\ncluster_my_epoch:{own}\r\n"
    )
}
