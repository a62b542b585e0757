//! What a node tells a client of the cluster: in its welcome, and again when that changes.

use std::io::Result;

use pawl_core::{Advice, Condition, MAX_NODES, NodeId, Room, Route, Routes, Seat, ShardId};
use pawl_trust::ClusterId;
use xxhash_rust::xxh3::xxh3_128;

use super::{Reader, Writer, malformed};
use crate::Topology;

/// Each one's code is its place.
const ROOMS: [Room; 4] = [Room::Tight, Room::Empty, Room::Ample, Room::Full];

/// What a node tells a client that has entered this protocol.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Welcome {
    /// A client believes this, and not the address that it dialled.
    pub node: NodeId,
    /// See [`pawl_core::deadline_for`].
    pub round_trip_ms: u16,
    pub advice: Advice,
    /// Names the *map*, which is the next two fields. Those are left empty for a client that has given it.
    pub digest: String,
    pub routes: Routes,
    /// Each node's host and client port. The host may have changed these.
    pub addresses: Vec<(String, u16)>,
    /// A node of release 0.5.0 does not say.
    pub cluster: Option<ClusterId>,
}

/// The map, as a node gives it. Making one takes time for each shard, so a node keeps it.
pub struct ClientMap {
    digest: String,
    routes: Routes,
    addresses: Vec<(String, u16)>,
}

impl Welcome {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        Writer(&mut bytes)
            .u16(self.node)
            .u16(self.round_trip_ms)
            .group(|out| _ = out.advice(&self.advice))
            .bytes(self.digest.as_bytes())
            .list(self.routes.by_last_shard(), |out, (last, route)| {
                out.group(|out| _ = out.u16(*last).route(route))
            })
            .addresses(&self.addresses);
        bytes.extend(self.cluster.iter().flat_map(|it| it.0));
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Welcome> {
        let input = &mut Reader(bytes);
        let run =
            |input: &mut Reader| input.group().and_then(|mut it| Ok((it.u16()?, it.route()?)));
        Ok(Welcome {
            node: input.node()?,
            round_trip_ms: input.u16()?,
            advice: input.group()?.advice()?,
            digest: input.text()?,
            routes: Routes::of_runs(input.list(run)?).ok_or_else(malformed)?,
            addresses: input.addresses()?,
            cluster: input.0.first_chunk().copied().map(ClusterId),
        })
    }
}

impl ClientMap {
    pub fn of(node: &dyn Topology) -> ClientMap {
        let shards = (0..=ShardId::MAX).take(node.shard_count());
        let routes = Vec::from_iter(shards.map(|shard| node.route(shard))).iter().collect();
        let whole = Welcome { routes, addresses: node.client_addresses(), ..Welcome::default() };
        let digest = format!("{:x}", xxh3_128(&whole.encode()));
        ClientMap { digest, routes: whole.routes, addresses: whole.addresses }
    }

    /// Its part of the welcome for a client that has the map with this digest.
    pub(crate) fn welcome(&self, held: Option<&[u8]>) -> Welcome {
        let brief = Welcome { digest: self.digest.clone(), ..Welcome::default() };
        if held == Some(self.digest.as_bytes()) {
            return brief;
        }
        Welcome { routes: self.routes.clone(), addresses: self.addresses.clone(), ..brief }
    }
}

impl Writer<'_> {
    pub(super) fn route(&mut self, route: &Route) -> &mut Self {
        self.u64(route.edition)
            .list(&route.replicas, Writer::seat)
            .list(&route.others, Writer::seat)
    }

    pub(super) fn addresses(&mut self, addresses: &[(String, u16)]) -> &mut Self {
        self.list(addresses, |out, (host, port)| out.bytes(host.as_bytes()).u16(*port))
    }

    pub(super) fn advice(&mut self, advice: &Advice) -> &mut Self {
        self.u32(advice.clients().try_into().unwrap_or(u32::MAX))
            .code(&ROOMS, advice.room)
            .list(advice.troubled(), |out, (node, it)| {
                out.u16(node).flag(it.is_away).u8(it.pressure).u8(it.queue_ms)
            })
            .list(advice.hot_shards().iter().copied(), Writer::u16)
    }

    fn seat(&mut self, seat: &Seat) -> &mut Self {
        self.u16(seat.node).u16(seat.rack).u16(seat.cell)
    }
}

impl Reader<'_> {
    fn node(&mut self) -> Result<NodeId> {
        Some(self.u16()?).filter(|&it| usize::from(it) < MAX_NODES).ok_or_else(malformed)
    }

    pub(super) fn route(&mut self) -> Result<Route> {
        let seat =
            |it: &mut Reader| Ok(Seat { node: it.node()?, rack: it.u16()?, cell: it.u16()? });
        let route =
            Route { edition: self.u64()?, replicas: self.list(seat)?, others: self.list(seat)? };
        Some(route).filter(|it| !it.replicas.is_empty()).ok_or_else(malformed)
    }

    pub(super) fn addresses(&mut self) -> Result<Vec<(String, u16)>> {
        let addresses: Vec<_> = self.list(|it| Ok((it.text()?, it.u16()?)))?;
        Some(addresses).filter(|it| it.len() <= MAX_NODES).ok_or_else(malformed)
    }

    pub(super) fn advice(&mut self) -> Result<Advice> {
        let (clients, room) = (self.u32()?, self.code(&ROOMS)?);
        let troubled = self.list(|it| {
            Ok((
                it.node()?,
                Condition { is_away: it.flag()?, pressure: it.u8()?, queue_ms: it.u8()? },
            ))
        })?;
        let advice = Advice::from_iter(troubled).with_hot_shards(self.list(Reader::u16)?);
        Ok(advice.for_a_crowd_of(clients.into()).with_room(room))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_welcome_names_no_node_beyond_the_limit() {
        for (count, is_taken) in [(MAX_NODES, true), (MAX_NODES + 1, false)] {
            let last = count as NodeId - 1;
            let routes = |node| {
                let replicas = [Seat { node, rack: 0, cell: 0 }].into_iter().collect();
                [Route { edition: 0, replicas, others: Default::default() }].iter().collect()
            };
            let plain = || Welcome { routes: routes(0), ..Welcome::default() };
            let away = Condition { is_away: true, ..Condition::default() };
            for welcome in [
                Welcome { node: last, ..plain() },
                Welcome { routes: routes(last), ..plain() },
                Welcome { advice: Advice::from_iter([(last, away)]), ..plain() },
                Welcome { addresses: vec![(String::new(), 1); count], ..plain() },
            ] {
                assert_eq!(Welcome::decode(&welcome.encode()).is_ok(), is_taken);
            }
        }
    }
}
