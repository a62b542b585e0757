//! One node's copy of one shard.
//!
//! ```text
//! Loading ──▶ Recovering ──(witnesses)──▶ Serving
//!                  │                       │   ▲
//!                  └──(fence)──▶ Fenced ◀──┘   │
//!                                  └──(vouch)──┘
//! ```
//!
//! Each state is its own type, and only [`Serving`] has a way to answer a request.

mod fenced;
mod rebuild;
mod recovering;
mod serving;
mod transfer;

use std::sync::Arc;

use self::fenced::Fenced;
use self::rebuild::Rebuild;
use self::recovering::Recovering;
use self::serving::Serving;
use crate::table::Table;
use crate::unique::Unique;
use crate::{
    Action, Entry, Epoch, Incarnation, Log, Message, Micros, NodeId, Order, Outbox, Position,
    Record, Refusal, Report, Settings, ShardId, Source, Standing, Tag, Usage, serving_peers,
};

#[derive(Clone, Hash)]
pub struct Replica {
    node: NodeId,
    shard: ShardId,
    incarnation: Incarnation,
    unique: Unique,
    state: State,
}

/// A reply to the sender, which must be held back until the log is durable up to `after`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Response {
    pub message: Message,
    pub after: Position,
}

#[derive(Clone, Hash)]
enum State {
    Loading(Table),
    Recovering(Recovering),
    Serving(Serving),
    Fenced(Fenced),
}

/// What a state needs in order to take a step of its own.
struct Context<'a> {
    node: NodeId,
    shard: ShardId,
    now: Micros,
    unique: &'a mut Unique,
    log: &'a dyn Log,
    out: &'a mut dyn Outbox,
}

impl Replica {
    /// `entropy` must be freshly drawn at random.
    pub fn new(settings: &Arc<Settings>, node: NodeId, shard: ShardId, entropy: u128) -> Replica {
        let mut unique = Unique::new(entropy);
        let state = State::Loading(Table::new(settings));
        Replica { node, shard, incarnation: unique.draw(), unique, state }
    }

    /// Takes in entries from the disk, in the order in which they were logged.
    pub fn load(&mut self, entries: impl IntoIterator<Item = Entry>) {
        let State::Loading(table) = &mut self.state else { panic!("loading is over") };
        for entry in entries {
            let record = match entry {
                Entry::Keep(record) => Some(record),
                Entry::Replace(key, record) => {
                    table.remove(&key);
                    record
                }
            };
            if let Some(record) = record {
                table.insert(&record, true);
            }
        }
    }

    /// Ends loading and begins recovery. There is no other way on, whatever the disk held.
    pub fn finish_loading(&mut self) {
        let State::Loading(table) = &mut self.state else { panic!("loading is over") };
        self.state = State::Recovering(Recovering::new(Rebuild::new(table.take(), 0)));
    }

    /// Handles any message for this shard. A `Reply` belongs to a coordinator, and is ignored.
    pub fn receive(&mut self, from: NodeId, message: Message, log: &dyn Log) -> Option<Response> {
        match message {
            Message::Request { round, request, .. } => {
                let result = match &mut self.state {
                    State::Serving(serving) => {
                        serving.answer(request, self.shard, self.incarnation, log)
                    }
                    State::Recovering(recovering) if recovering.lacks_witnesses() => {
                        Err(Refusal::Stranded)
                    }
                    State::Fenced(_) => Err(Refusal::Stranded),
                    State::Loading(_) | State::Recovering(_) => Err(Refusal::Recovering),
                };
                let after = result.as_ref().map_or(0, |&(_, _, after)| after);
                let reply = result.map(|(epoch, answer, _)| (epoch, answer));
                Some(Response { message: Message::Reply { round, reply }, after })
            }
            Message::Pull { round, shard, source, pull } => {
                let page = self.offer(source).map(|table| transfer::serve(table, pull));
                Some(Response { message: Message::Page { round, shard, page }, after: 0 })
            }
            Message::Page { round, page, .. } => {
                let arrival = transfer::Arrival { from, round, page, shard: self.shard, log };
                match &mut self.state {
                    State::Loading(_) => {}
                    State::Recovering(recovering) => recovering.on_page(arrival),
                    State::Serving(serving) => serving.on_page(arrival),
                    State::Fenced(fenced) => fenced.on_page(arrival),
                }
                None
            }
            Message::Settle { epoch, key, tag, .. } => {
                if let State::Serving(serving) = &mut self.state {
                    serving.settle(epoch, &key, tag);
                }
                None
            }
            Message::Retract { key, attempt, .. } => {
                if let State::Serving(serving) = &mut self.state {
                    serving.retract(&key, attempt);
                }
                None
            }
            Message::Reply { .. } => None,
        }
    }

    /// Takes the next step of recovery, catch-up or gathering, given the latest reports of the
    /// other replicas that can be reached. Each call asks for at most one page, so the caller sets
    /// the pace: call it after each page, after each flush, and several times a second.
    pub fn poll(
        &mut self,
        now: Micros,
        peers: &[(NodeId, Report)],
        log: &dyn Log,
        out: &mut dyn Outbox,
    ) {
        if self.is_left_behind(now, peers) {
            // As safe as a crash, which is all that this is. The memory now counts as a disk.
            self.incarnation = self.unique.draw();
            self.state = State::Recovering(Recovering::new(self.dismantle()));
        }
        let (node, shard) = (self.node, self.shard);
        let context = &mut Context { node, shard, now, unique: &mut self.unique, log, out };
        match &mut self.state {
            State::Loading(_) => {}
            State::Recovering(recovering) => {
                if let Some(serving) = recovering.poll(peers, context) {
                    self.state = State::Serving(serving);
                }
            }
            State::Serving(serving) => serving.poll(peers, context),
            State::Fenced(fenced) => fenced.poll(context),
        }
    }

    /// Carries out an order, whose signature the caller has checked. An order names the one
    /// incarnation that it is for, so replaying it after a restart does nothing.
    pub fn obey(&mut self, order: &Order, now: Micros, log: &dyn Log) {
        if order.shard != self.shard || order.incarnation != self.incarnation {
            return;
        }
        match (&order.action, &mut self.state) {
            (Action::Fence { abandoned }, state) => {
                let intact = match state {
                    State::Recovering(_) => None,
                    State::Serving(serving) if serving.epoch() < order.ballot => {
                        Some(serving.epoch())
                    }
                    State::Fenced(fenced) if fenced.ballot() < order.ballot => fenced.intact(),
                    _ => return,
                };
                // Before this ballot's other members can copy anything from here.
                let mut rebuild = self.dismantle();
                rebuild.lower_versions(abandoned, self.shard, log);
                self.state = State::Fenced(Fenced::new(rebuild, order.ballot, intact, now));
            }
            (Action::Gather { sources, lift_below }, State::Fenced(fenced))
                if fenced.ballot() == order.ballot =>
            {
                fenced.gather(self.node, sources, *lift_below);
            }
            (Action::Vouch { digest }, State::Fenced(fenced))
                if fenced.ballot() == order.ballot =>
            {
                if let Some(serving) = fenced.vouch(*digest) {
                    self.state = State::Serving(serving);
                }
            }
            _ => {}
        }
    }

    pub fn report(&self, log: &dyn Log) -> Report {
        let standing = match &self.state {
            State::Loading(_) => Standing::Loading,
            State::Recovering(recovering) => recovering.standing(),
            State::Serving(serving) => {
                Standing::Serving { epoch: serving.epoch(), writable: !log.is_backlogged() }
            }
            State::Fenced(fenced) => fenced.standing(),
        };
        let (table, _) = self.tables();
        Report {
            shard: self.shard,
            incarnation: self.incarnation,
            standing,
            digest: table.digest(),
            usage: table.usage(),
            highest_epoch: table.highest_epoch(),
        }
    }

    pub fn is_serving(&self) -> bool {
        matches!(self.state, State::Serving(_))
    }

    /// While set, writes that would take more memory are told that there is no room.
    pub fn set_at_quota(&mut self, at_quota: bool) {
        if let State::Serving(serving) = &mut self.state {
            serving.at_quota = at_quota;
        }
    }

    /// Records that have stayed unsettled since the last call, for a coordinator to finish.
    pub fn abandoned(&mut self) -> Vec<(Epoch, Record)> {
        match &mut self.state {
            State::Serving(serving) => serving.abandoned(),
            _ => Vec::new(),
        }
    }

    /// For compaction: at least as much as the disk needs to hold. During a rebuild that includes
    /// what has been copied so far, which a report leaves out.
    pub fn live_usage(&self) -> Usage {
        let (table, proven) = self.tables();
        std::iter::once(table).chain(proven).map(Table::usage).sum()
    }

    /// For compaction: logs a record again if the disk still needs it. Until the shard serves,
    /// that includes records that no witness has named, since a salvage may yet want them.
    pub fn rewrite(&self, key: &[u8], tag: Tag, log: &dyn Log) -> bool {
        let record = self.highest(key).filter(|record| record.tag() == tag);
        record.map(|record| log.append(self.shard, Entry::Keep(record.clone()))).is_some()
    }

    /// For compaction, after damage: logs all that the disk should hold of one bucket.
    pub fn rewrite_bucket(&self, bucket: u16, log: &dyn Log) {
        let (table, proven) = self.tables();
        for register in
            table.bucket(bucket).chain(proven.into_iter().flat_map(|table| table.bucket(bucket)))
        {
            self.rewrite(register.key(), register.newest().tag(), log);
        }
    }

    /// Only a serving replica is a witness, and a fenced one speaks only within its own ballot.
    fn offer(&self, source: Source) -> Option<&Table> {
        match (&self.state, source) {
            (State::Serving(serving), Source::Serving { epoch }) if serving.epoch() == epoch => {
                Some(serving.table())
            }
            (State::Fenced(fenced), Source::Fenced { ballot }) if fenced.ballot() == ballot => {
                Some(fenced.rebuild.cached())
            }
            _ => None,
        }
    }

    /// The shard carries on without this replica, and has the witnesses to bring it back.
    fn is_left_behind(&self, now: Micros, peers: &[(NodeId, Report)]) -> bool {
        let (epoch, witnesses) = serving_peers(peers);
        witnesses.len() >= self.tables().0.settings().quorums.witnesses()
            && match &self.state {
                State::Serving(serving) => serving.epoch() < epoch,
                State::Fenced(fenced) => fenced.ballot() <= epoch || fenced.is_forgotten(now),
                State::Loading(_) | State::Recovering(_) => false,
            }
    }

    /// Empties the current state, for the caller to replace, into what the disk holds or will.
    fn dismantle(&mut self) -> Rebuild {
        match &mut self.state {
            State::Loading(table) => Rebuild::new(table.take(), 0),
            State::Recovering(recovering) => recovering.rebuild.restart(),
            State::Serving(serving) => serving.dismantle(),
            State::Fenced(fenced) => fenced.rebuild.restart(),
        }
    }

    fn highest(&self, key: &[u8]) -> Option<&Record> {
        let (table, proven) = self.tables();
        let candidates =
            table.newest(key).into_iter().chain(proven.and_then(|table| table.newest(key)));
        candidates.max_by_key(|record| record.tag())
    }

    /// The main table, and the one that is being built to replace it.
    fn tables(&self) -> (&Table, Option<&Table>) {
        match &self.state {
            State::Loading(table) => (table, None),
            State::Serving(serving) => (serving.table(), None),
            State::Recovering(Recovering { rebuild, .. })
            | State::Fenced(Fenced { rebuild, .. }) => (rebuild.cached(), Some(rebuild.proven())),
        }
    }
}
