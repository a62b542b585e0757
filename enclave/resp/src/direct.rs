//! The protocol of Pawl's own client library, which a connection enters with `PAWL.DIRECT`.
//!
//! The node answers that command with a [`Welcome`]. From then on each side sends frames: a
//! four-byte length, and a Borsh-encoded [`Call`] or reply. Unlike RESP, replies come in any order,
//! so one connection carries reads that take microseconds beside writes that wait for a disk.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{
    Advice, Ask, BUCKETS, Call, CallId, CallReply, Failure, Key, MAX_VALUE_BYTES, MAX_VERSION,
    Membership, NodeId, Operation, Outcome, Peeked, ShardId, Tag,
};
use slab::Slab;

use crate::login::Login;
use crate::{Server, Topology, shard_of, slot};

/// The argument of `PAWL.DIRECT`. It is raised with any change to the frames.
pub const DIRECT_FORMAT: &str = "3";
/// Nodes and libraries speak this too, so that either can be upgraded first. It lacks only
/// [`CallReply::Advice`].
pub const PREVIOUS_DIRECT_FORMAT: &str = "2";

/// Room for the largest write.
const MAX_CALL_BYTES: usize = 5 << 10;
/// With values of 4 KB, this holds a connection to about 16 MB under way.
const MAX_CALLS: usize = 4_096;
/// A listing has no limit on its length. This is what four of the longest `PAWL.SCAN`s ask for.
const MAX_LISTINGS: usize = 256;

/// What a node tells a client that has entered this protocol.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    /// A client believes this, and not the address that it dialled.
    pub node: NodeId,
    /// Indexed by shard.
    pub memberships: Vec<Membership>,
    /// Each node's host and client port. The host may have changed these.
    pub addresses: Vec<(String, u16)>,
}

/// What a session needs of a node, beyond [`Server`], to serve a direct client.
pub trait Replicas {
    /// A shard that this node expects to be able to read.
    fn readable_shard(&self) -> ShardId;

    /// What this node's replica says of a register, if it has one that serves.
    fn peek(&mut self, shard: ShardId, key: &[u8], wants_value: bool) -> Option<Peeked>;

    fn advice(&self) -> &Arc<Advice>;

    /// Asks for one call of [`crate::Session::follow_up`], once `tag` is settled or it is too late.
    fn watch(&mut self, ticket: u32, shard: ShardId, key: Key, tag: Tag);
}

/// One direct client's calls that are still to be answered, by ticket.
pub(crate) struct Direct {
    calls: Slab<(CallId, Pending)>,
    listings: usize,
    /// How many nodes' addresses the client has been given.
    addresses_given: usize,
    /// What it was last given, or `None` if it takes none.
    advice: Option<Arc<Advice>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pending {
    FollowUp,
    Read,
    Listing,
    Write,
}

pub fn encode_frame(out: &mut Vec<u8>, body: &impl BorshSerialize) {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    body.serialize(out).expect("writing to memory succeeds");
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// The first frame in `input` and its length, or `None` if it has not all come.
pub fn decode_frame<T: BorshDeserialize>(
    input: &[u8],
    limit: usize,
) -> io::Result<Option<(T, usize)>> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > limit {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the frame is too long"));
    }
    rest.get(..length).map(|body| Ok((borsh::from_slice(body)?, 4 + length))).transpose()
}

impl Welcome {
    pub(crate) fn of(server: &dyn Topology) -> Welcome {
        let shards = 0..server.shard_count() as ShardId;
        Welcome {
            node: server.this_node(),
            memberships: shards.map(|shard| server.membership(shard).clone()).collect(),
            addresses: addresses(server),
        }
    }
}

impl Direct {
    pub fn new(addresses_given: usize, takes_advice: bool) -> Direct {
        let advice = takes_advice.then(Arc::default);
        Direct { calls: Slab::new(), listings: 0, addresses_given, advice }
    }

    /// Goes ahead of a reply, and so shares its packet. A login that has been revoked is told nothing.
    pub fn advise(&mut self, login: &Login, server: &mut impl Server, out: &mut Vec<u8>) {
        let advice = server.replicas().expect("only a node welcomes a direct client").advice();
        if let Some(given) =
            self.advice.as_mut().filter(|given| *given != advice && login.require().is_ok())
        {
            *given = Arc::clone(advice);
            encode_frame(out, &(CallId::default(), CallReply::Advice(Advice::clone(advice))));
        }
    }

    pub fn unanswered(&self) -> usize {
        self.calls.len()
    }

    /// Deals with the first call in `input` and returns its length, if it has all come. After an
    /// error the connection must close.
    pub fn take_call(
        &mut self,
        input: &[u8],
        login: &Login,
        server: &mut impl Server,
        out: &mut Vec<u8>,
    ) -> io::Result<Option<usize>> {
        let Some((call, length)) = decode_frame::<Call>(input, MAX_CALL_BYTES)? else {
            return Ok(None);
        };
        if login.require().is_err() || !is_well_formed(&call, server.shard_count()) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let Call { id, shard, membership, ask } = call;
        if let crate::Identity::Node(node) = server.identity()
            && node.membership(shard).number() > membership
        {
            if self.addresses_given < node.node_count() {
                self.addresses_given = node.node_count();
                encode_frame(out, &(id, CallReply::Addresses(addresses(node))));
            }
            let moved = CallReply::Moved(shard, Box::new(node.membership(shard).clone()));
            encode_frame(out, &(id, moved));
        }
        let is_listing = matches!(ask, Ask::Run(Operation::List { .. }));
        let has_room =
            self.calls.len() < MAX_CALLS && !(is_listing && self.listings >= MAX_LISTINGS);
        let refusal = |failure| CallReply::Ran(Outcome::Failed(failure));
        let reply = match ask {
            Ask::Peek { key, wants_value } => {
                let replicas = server.replicas().expect("only a node welcomes a direct client");
                let mut peeked =
                    login.covers(&key).then(|| replicas.peek(shard, &key, wants_value));
                if let Some(Some(Peeked { reading, is_settling, is_read_only, .. })) = &mut peeked {
                    *is_read_only = !login.may_write();
                    *is_settling &= has_room;
                    if *is_settling {
                        let ticket = self.calls.insert((id, Pending::FollowUp)) as u32;
                        replicas.watch(ticket, shard, key, reading.exposed.highest());
                    }
                }
                CallReply::Peeked(peeked.flatten())
            }
            Ask::Run(operation) if !is_permitted(&operation, login) => refusal(Failure::Forbidden),
            Ask::Run(_) if !has_room || server.shed() => refusal(Failure::Overloaded),
            Ask::Run(operation) => {
                let pending = match operation {
                    Operation::Read { .. } => Pending::Read,
                    Operation::List { .. } => Pending::Listing,
                    Operation::Write { .. } => Pending::Write,
                };
                self.listings += usize::from(is_listing);
                server.submit(self.calls.insert((id, pending)) as u32, shard, operation);
                return Ok(Some(length));
            }
        };
        self.advise(login, server, out);
        encode_frame(out, &(id, reply));
        Ok(Some(length))
    }

    /// `login` must be fresh, since a quorum may have brought the news that it is revoked.
    pub fn complete(
        &mut self,
        ticket: u32,
        reply: Option<CallReply>,
        login: &Login,
        out: &mut Vec<u8>,
    ) {
        let (id, pending) = self.calls.remove(ticket as usize);
        self.listings -= usize::from(pending == Pending::Listing);
        let is_revoked = login.require().is_err();
        let reply = match reply {
            None => return,
            // A write and its peek have one id, so a refusal here would be taken for the write's.
            Some(_) if is_revoked && pending == Pending::FollowUp => return,
            Some(_) if is_revoked && pending != Pending::Write => {
                CallReply::Ran(Outcome::Failed(Failure::Withdrawn))
            }
            Some(CallReply::Ran(Outcome::Listed(mut keys))) => {
                keys.retain(|key| login.covers(key));
                CallReply::Ran(Outcome::Listed(keys))
            }
            Some(reply) => reply,
        };
        encode_frame(out, &(id, reply));
    }
}

fn addresses(server: &dyn Topology) -> Vec<(String, u16)> {
    (0..server.node_count() as NodeId).map(|node| server.client_address(node)).collect()
}

/// A key in the wrong shard would be a second register of the same name.
fn is_well_formed(Call { shard, ask, .. }: &Call, shards: usize) -> bool {
    let is_home = |key: &Key| shard_of(slot(key), shards) == *shard;
    match ask {
        Ask::Peek { key, .. } | Ask::Run(Operation::Read { key }) => is_home(key),
        Ask::Run(Operation::Write { key, version, value, .. }) => {
            is_home(key)
                && *version <= MAX_VERSION
                && value.as_ref().is_none_or(|value| value.len() <= MAX_VALUE_BYTES)
        }
        Ask::Run(Operation::List { bucket }) => usize::from(*shard) < shards && *bucket < BUCKETS,
    }
}

fn is_permitted(operation: &Operation, login: &Login) -> bool {
    match operation {
        Operation::Read { key } => login.covers(key),
        Operation::Write { key, .. } => login.may_write() && login.covers(key),
        Operation::List { .. } => true,
    }
}
