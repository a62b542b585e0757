//! A node's side of a connection that has entered the library's protocol, with `PAWL.DIRECT`.
//!
//! The node answers that command with a [`Welcome`]. From then on each side sends frames. Unlike RESP, replies come
//! in any order, so one connection carries reads that take microseconds beside writes that wait for a disk.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use pawl_core::{
    Advice, Ask, BUCKETS, Call, CallId, CallReply, Failure, Key, MAX_ATTEMPTS, MAX_CALLS,
    MAX_HASH_BYTES, MAX_LISTINGS, MAX_VERSION, Micros, Operation, Outcome, Period, ShardId,
    Sightings,
};
use pawl_trust::ClusterId;
use slab::Slab;

use crate::answer::author;
use crate::denial::report_denied;
use crate::login::Login;
use crate::{ClientMap, Server, Topology, Welcome, decode_frame, encode_frame, shard_of, slot};

/// Room for the largest write, and its attempts.
const MAX_CALL_BYTES: usize = MAX_HASH_BYTES + (3 << 10);
/// A client has one at a time, unless it has given up on some. Each may take the replicas long.
const MAX_FOLLOWS_PER_SHARD: u8 = 4;

/// What a session needs of a node, beyond [`Server`], to serve a direct client.
pub trait Replicas {
    /// A shard that this node expects to be able to read.
    fn readable_shard(&self) -> ShardId;
    /// A read whose only use is its quorum, which brings the latest list of users.
    fn check_of_logins(&self) -> Operation;

    /// See [`Welcome::cluster`].
    fn cluster(&self) -> Option<ClusterId> {
        None
    }

    /// It must agree with the node's [`Topology`].
    fn map(&self) -> Arc<ClientMap>;

    /// See [`Welcome::round_trip_ms`].
    fn round_trip_ms(&self) -> u16 {
        0
    }

    /// It then begins nothing more, but takes the acceptances of its offers.
    fn is_stopping(&self) -> bool {
        false
    }

    fn advice(&self) -> &Arc<Advice>;

    /// See [`Advice::refuses`]. The node counts it as a refusal.
    fn refuses(&self, _operation: &Operation) -> bool {
        false
    }

    /// [`crate::Epochs::news`], and the count of sightings that they go up to.
    fn epochs(&self, since: Option<Sightings>) -> (Vec<(ShardId, Period)>, Sightings);

    /// A connection has asked to enter this protocol.
    fn on_direct_login(&mut self) {}

    /// Asks for calls of [`crate::Session::give_hint`] in the next few seconds.
    fn listen(&mut self, _shard: ShardId, _interest: &pawl_core::Interest) {}
}

/// One direct client's calls that are still to be answered, by ticket.
pub(crate) struct Direct {
    calls: Slab<(CallId, Pending)>,
    listings: usize,
    /// By shard.
    follows: BTreeMap<ShardId, u8>,
    /// The calls whose last reply was an offer, and when.
    offers: BTreeMap<CallId, Micros>,
    /// How many nodes' addresses the client has been given.
    addresses_given: usize,
    /// The count of sightings as of which it has the eras, once it has asked for them.
    eras_given: Option<Sightings>,
    /// What it was last given, or `None` if it has been told that it is revoked.
    advice: Option<Arc<Advice>>,
}

#[derive(Clone, PartialEq, Eq)]
enum Pending {
    /// With the [`Login::scope`] under which it began.
    Read(u64),
    /// The same, for a read whose reply is to name the user who wrote.
    Inspection(u64),
    Listing,
    /// With that too.
    Follow(ShardId, u64),
    Write,
}

impl Direct {
    /// Also gives the welcome. `digest` is that of the map which the client has.
    pub fn enter(digest: Option<&[u8]>, server: &mut impl Server) -> (Direct, Vec<u8>) {
        let (advice, map) = (Arc::clone(replicas(server).advice()), replicas(server).map());
        let (round_trip_ms, cluster) =
            (replicas(server).round_trip_ms(), replicas(server).cluster());
        let crate::Identity::Node(node) = server.identity() else {
            unreachable!("it has replicas")
        };
        let addresses_given = node.node_count();
        let (node, given) = (node.this_node(), Advice::clone(&advice));
        let bytes =
            Welcome { node, round_trip_ms, advice: given, cluster, ..map.welcome(digest) }.encode();
        let advice = Some(advice);
        (
            Direct {
                calls: Slab::new(),
                listings: 0,
                follows: BTreeMap::new(),
                offers: BTreeMap::new(),
                addresses_given,
                eras_given: None,
                advice,
            },
            bytes,
        )
    }

    /// Goes ahead of a reply, and so shares its packet. A login that has been revoked is told nothing.
    fn advise(&mut self, login: &Login, server: &mut impl Server, out: &mut Vec<u8>) {
        let advice = replicas(server).advice();
        if let Some(given) =
            self.advice.as_mut().filter(|given| *given != advice && login.require().is_ok())
        {
            *given = Arc::clone(advice);
            encode_frame(out, &(CallId::default(), CallReply::Advice(Advice::clone(advice))));
        }
    }

    pub fn give_new_addresses(&mut self, id: CallId, node: &dyn Topology, out: &mut Vec<u8>) {
        if self.addresses_given < node.node_count() {
            self.addresses_given = node.node_count();
            encode_frame(out, &(id, CallReply::Addresses(node.client_addresses())));
        }
    }

    /// A proxy lets a connection write only in an era that it had heard of before, so it must hear of one unasked.
    pub fn give_new_eras(&mut self, node: &dyn Replicas, out: &mut Vec<u8>) -> bool {
        let Some(given) = &mut self.eras_given else { return false };
        let news;
        (news, *given) = node.epochs(Some(*given));
        let has_news = !news.is_empty();
        if has_news {
            encode_frame(out, &(CallId::default(), epochs_reply(news)));
        }
        has_news
    }

    pub fn unanswered(&self) -> usize {
        self.calls.len()
    }

    /// To fall silent now would leave the client to find out from another node what became of its write.
    pub fn has_a_write_under_way(&self, now: Micros) -> bool {
        self.calls.iter().any(|(_, (_, pending))| *pending == Pending::Write)
            || self.offers.values().any(|&made_at| is_recent(made_at, now))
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
        if !is_well_formed(&call, server.shard_count()) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        if login.require().is_err() {
            report_denied(&call.ask, login, server);
            // To hang up would leave the writes on their way in doubt. The client does, or is dropped as a stranger.
            if let Ask::Run(_) = call.ask {
                encode_frame(out, &(call.id, CallReply::Ran(Outcome::Failed(Failure::Withdrawn))));
            }
            if self.advice.take().is_some() {
                encode_frame(out, &(call.id, CallReply::Revoked));
            }
            return Ok(Some(length));
        }
        let Call { id, shard, edition, ask } = call;
        if let crate::Identity::Node(node) = server.identity()
            && node.membership(shard).number() > edition
        {
            self.give_new_addresses(id, node, out);
            let moved = CallReply::Moved(shard, Box::new(node.route(shard)));
            encode_frame(out, &(id, moved));
        }
        let is_listing = matches!(ask, Ask::Run(Operation::List { .. }));
        let has_room = self.has_room() && !(is_listing && self.listings >= MAX_LISTINGS);
        // To shed an acceptance would waste its round, and to shed an inquiry would leave a write in doubt.
        let accepts = matches!(&ask, Ask::Run(Operation::Write(it)) if it.accepts().is_some());
        let is_under_way =
            accepts || matches!(&ask, Ask::Run(Operation::Write(it)) if !it.attempts().is_empty());
        self.offers.remove(&id);
        let refusal = |failure| CallReply::Ran(Outcome::Failed(failure));
        let reply = match ask {
            Ask::Ping => CallReply::Pong,
            Ask::Unknown => CallReply::Unsupported,
            Ask::Epochs => {
                let (all, sightings) = replicas(server).epochs(None);
                self.eras_given = Some(sightings);
                epochs_reply(all)
            }
            Ask::Run(ref operation) if !is_permitted(operation, login) => {
                report_denied(&ask, login, server);
                refusal(Failure::Forbidden)
            }
            Ask::Run(_) if !accepts && replicas(server).is_stopping() => refusal(Failure::NoQuorum),
            Ask::Run(Operation::Follow(_))
                if self.follows.get(&shard) == Some(&MAX_FOLLOWS_PER_SHARD) =>
            {
                refusal(Failure::Overloaded)
            }
            Ask::Run(ref operation)
                if !has_room
                    || (!is_under_way && server.shed())
                    || replicas(server).refuses(operation) =>
            {
                refusal(Failure::Overloaded)
            }
            Ask::Run(mut operation) => {
                login.stamp(&mut operation);
                let pending = match &mut operation {
                    Operation::Inspect { key } => {
                        operation = Operation::Read { key: key.clone() };
                        Pending::Inspection(login.scope())
                    }
                    Operation::Read { .. } => Pending::Read(login.scope()),
                    Operation::List { .. } => Pending::Listing,
                    Operation::Follow(follow) => {
                        replicas(server).listen(shard, &follow.interest);
                        *self.follows.entry(shard).or_default() += 1;
                        mix_scope(&mut follow.bookmarks, login.scope());
                        Pending::Follow(shard, login.scope())
                    }
                    _ => Pending::Write,
                };
                self.listings += usize::from(is_listing);
                let ticket = self.calls.insert((id, pending)) as u32;
                server.submit(ticket, shard, operation);
                return Ok(Some(length));
            }
        };
        self.advise(login, server, out);
        encode_frame(out, &(id, reply));
        Ok(Some(length))
    }

    /// `login` must be fresh, since a quorum may have brought the news that it is revoked.
    pub fn on_outcome(
        &mut self,
        ticket: u32,
        outcome: Outcome,
        login: &Login,
        server: &mut impl Server,
        out: &mut Vec<u8>,
    ) {
        self.advise(login, server, out);
        let outcome = match outcome {
            Outcome::Read(record)
                if matches!(self.calls[ticket as usize].1, Pending::Inspection(_)) =>
            {
                let user = author(record.as_ref(), server.access()).map(String::from);
                Outcome::Inspected { record, user }
            }
            offer @ Outcome::Offer(_) => {
                self.note_offer(self.calls[ticket as usize].0, server.now());
                offer
            }
            outcome => outcome,
        };
        self.complete(ticket, outcome, login, out);
    }

    fn note_offer(&mut self, id: CallId, now: Micros) {
        while self.offers.first_key_value().is_some_and(|(_, &made_at)| !is_recent(made_at, now))
            || self.offers.len() >= MAX_CALLS
        {
            self.offers.pop_first();
        }
        self.offers.insert(id, now);
    }

    fn complete(&mut self, ticket: u32, outcome: Outcome, login: &Login, out: &mut Vec<u8>) {
        let (id, pending) = self.calls.remove(ticket as usize);
        self.listings -= usize::from(pending == Pending::Listing);
        if let Pending::Follow(shard, _) = pending {
            self.follows.entry(shard).and_modify(|count| *count -= 1);
        }
        let is_revoked = login.require().is_err();
        let outcome = match (outcome, pending) {
            (_, pending) if is_revoked && pending != Pending::Write => {
                Outcome::Failed(Failure::Withdrawn)
            }
            // The quorum has brought other prefixes for its user. Another try is judged by those.
            (_, Pending::Read(scope) | Pending::Inspection(scope)) if scope != login.scope() => {
                Outcome::Failed(Failure::Withdrawn)
            }
            (Outcome::Listed(mut listing), _) => {
                listing.keys.retain(|(key, _)| login.covers(key));
                Outcome::Listed(listing)
            }
            (Outcome::Followed(mut followed), pending) => {
                let is_same = matches!(pending, Pending::Follow(_, it) if it == login.scope());
                followed.keys.take_if(|_| !is_same);
                mix_scope(&mut followed.bookmarks, login.scope());
                followed.keys.iter_mut().for_each(|keys| keys.retain(|key| login.covers(key)));
                Outcome::Followed(followed)
            }
            (outcome, _) => outcome,
        };
        encode_frame(out, &(id, CallReply::Ran(outcome)));
    }

    fn has_room(&self) -> bool {
        self.calls.len() < MAX_CALLS
    }
}

/// A follow leaves out the keys that its user may not read, so its bookmarks are good only under the same prefixes.
/// Under others they name no feed, and the client reads all its registers again. Mixing twice undoes it.
fn mix_scope(bookmarks: &mut [pawl_core::Bookmark], scope: u64) {
    bookmarks.iter_mut().for_each(|it| it.position.feed ^= u128::from(scope));
}

/// No era is given an age, since a client that went by one would be trusting this node's clock.
fn epochs_reply(epochs: Vec<(ShardId, Period)>) -> CallReply {
    CallReply::Epochs(epochs.into_iter().map(|(shard, period)| (shard, (period, 0))).collect())
}

fn replicas(server: &mut impl Server) -> &mut dyn Replicas {
    server.replicas().expect("only a node welcomes a direct client")
}

/// That is longer than any round trip which a plan allows.
fn is_recent(offered_at: Micros, now: Micros) -> bool {
    now.abs_diff(offered_at) < pawl_core::MEMORY
}

/// A key in the wrong shard would be a second register of the same name.
fn is_well_formed(Call { shard, ask, .. }: &Call, shards: usize) -> bool {
    let is_home = |key: &Key| shard_of(slot(key), shards) == *shard;
    match ask {
        _ if usize::from(*shard) >= shards => false,
        Ask::Run(Operation::Read { key } | Operation::Inspect { key }) => is_home(key),
        Ask::Run(Operation::Write(write)) => {
            let most_attempts = if write.version == 0 { MAX_ATTEMPTS } else { 0 };
            is_home(&write.key)
                && write.version <= MAX_VERSION
                && write.command.is_well_formed(write.version)
                && write.attempts().len() <= most_attempts
        }
        Ask::Run(Operation::List { bucket }) => {
            *bucket < BUCKETS || *bucket == pawl_core::NO_BUCKET
        }
        Ask::Run(Operation::Follow(follow)) => follow.is_well_formed(),
        Ask::Ping | Ask::Epochs | Ask::Unknown => true,
    }
}

fn is_permitted(operation: &Operation, login: &Login) -> bool {
    (login.may_write() || !operation.is_write())
        && operation.key().is_none_or(|key| login.covers(key))
}
