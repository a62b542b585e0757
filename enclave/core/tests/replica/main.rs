//! A replica alone, with the test playing its peers and its disk. These are the checks that another
//! check nearly always hides in a whole run. Such runs are in `pawl-sim`.

mod copying;
mod differences;
mod distance;
mod horizons;
mod laggards;
mod lost;
mod narrow_links;
mod quota;
mod requests;
mod turns;

use std::cell::Cell;
use std::sync::Arc;

use pawl_core::{
    Action, Answer, Cache, Confirmation, Content, Entry, Epoch, Key, Limits, Log, Membership,
    Message, Micros, NodeId, Order, Parent, Position, Pull, QuorumRule, Record, Refusal, Replica,
    Report, Request, Settings, ShardId, Source, Tag,
};

const ME: NodeId = 0;
const KEY: &[u8] = b"key";
const EPOCH: Epoch = 2;

struct Rig {
    node: NodeId,
    replica: Replica,
    disk: Disk,
    now: Micros,
    /// The pulls that have not been answered, oldest first.
    asked: Vec<(NodeId, Message)>,
}

/// Flushes at once, and keeps nothing.
#[derive(Default)]
struct Disk {
    appended: Cell<Position>,
    committed_epoch: Cell<Epoch>,
    has_unread_files: bool,
    /// It says yes only at the second time of asking.
    kept: Cell<Option<pawl_core::Kept>>,
    is_backlogged: bool,
    may_lack_records: bool,
    is_behind: bool,
}

impl Log for Disk {
    fn append(&self, _: ShardId, entry: Entry) -> Position {
        self.appended.update(|position| position + u64::from(!matches!(entry, Entry::Stamp(_))));
        self.appended.get()
    }

    fn has_unread_files(&self) -> bool {
        self.has_unread_files
    }

    fn keep(&self, _: ShardId, kept: pawl_core::Kept) -> bool {
        self.kept.replace(Some(kept)).is_some()
    }

    fn commit(&self, _: ShardId, stamp: pawl_core::DiskStamp) -> bool {
        self.committed_epoch.set(stamp.epoch);
        true
    }

    fn durable(&self) -> Position {
        self.appended.get()
    }

    fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }

    fn is_behind(&self, _: ShardId) -> bool {
        self.is_behind
    }

    fn may_lack_records(&self) -> bool {
        self.may_lack_records
    }
}

fn settings() -> Arc<Settings> {
    Arc::new(Settings::new(vec![membership()], [0; 32]))
}

impl Rig {
    fn loading(node: NodeId) -> Rig {
        let replica = Replica::new(&settings(), node, 0, u128::from(node) << 100);
        Rig { node, replica, disk: Disk::default(), now: 0, asked: Vec::new() }
    }

    fn recovering(node: NodeId, disk: &[Record]) -> Rig {
        Rig::recovering_at(node, disk, 0)
    }

    /// Its disk is flushed once the log is durable up to `logged`.
    fn recovering_at(node: NodeId, disk: &[Record], logged: Position) -> Rig {
        let (mut rig, mut cache) = (Rig::loading(node), Cache::new(&settings()));
        if !rig.replica.is_notary() {
            cache.load(disk.iter().map(|it| Entry::Keep(it.parts())));
            rig.replica.finish_loading(cache, logged);
        }
        rig
    }

    /// The operator has vouched for its disk.
    fn serving(node: NodeId, disk: &[Record]) -> Rig {
        Rig::vouched_for(node, Rig::recovering(node, disk))
    }

    fn vouched_for(node: NodeId, mut rig: Rig) -> Rig {
        rig.obey(EPOCH, Action::Fence { opened: 0, abandoned: Default::default() });
        rig.obey(
            EPOCH,
            Action::Gather {
                sources: vec![node],
                base: None,
                resets: Vec::new(),
                erased: Default::default(),
                may_open: true,
                any_will_do: false,
            },
        );
        rig.poll(&[]);
        while rig.replica.wants_another_turn(&rig.disk) {
            rig.poll(&[]);
        }
        rig.obey(
            EPOCH,
            Action::Vouch {
                digest: rig.report().digest,
                era: pawl_core::FIRST_ERA,
                keeping: Default::default(),
            },
        );
        assert!(rig.replica.is_serving());
        rig
    }

    fn report(&self) -> Report {
        self.replica.report(&self.disk)
    }

    fn obey(&mut self, ballot: Epoch, action: Action) {
        let order = Order { shard: 0, incarnation: self.report().incarnation, ballot, action };
        self.replica.obey(&order, self.now, &self.disk);
    }

    fn poll(&mut self, peers: &[(NodeId, Rig)]) {
        let reports = Vec::from_iter(peers.iter().map(|(node, peer)| (*node, peer.report())));
        self.replica.poll(self.now, &reports, false, &self.disk, &mut self.asked);
    }

    /// Has the peers answer all that has been asked, and then polls.
    fn exchange(&mut self, peers: &mut [(NodeId, Rig)]) {
        for (to, pull) in std::mem::take(&mut self.asked) {
            let peer = peers.iter_mut().find(|it| it.0 == to).map(|it| &mut it.1);
            assert!(peer.is_some() || to == self.node, "it is a peer");
            let page = peer.unwrap_or(self).receive(ME, pull).expect("a pull is answered");
            self.receive(to, page);
        }
        self.poll(peers);
    }

    /// Lets a catch-up fall due and run to its end. Gives the peers that it asked.
    fn catch_up(&mut self, peers: &mut [(NodeId, Rig)]) -> Vec<NodeId> {
        self.now += 5_000_000;
        self.poll(peers);
        let mut asked = Vec::new();
        while !self.asked.is_empty() || self.replica.wants_another_turn(&self.disk) {
            asked.extend(self.asked.iter().map(|it| it.0));
            self.exchange(peers);
        }
        asked.dedup();
        asked
    }

    /// Polls, and returns the peer that was asked.
    fn refuse_next_pull(&mut self, peers: &[(NodeId, Rig)]) -> NodeId {
        self.poll(peers);
        let Some((to, Message::Pull { round, .. })) = self.asked.pop() else {
            panic!("it gave up")
        };
        self.receive(to, Message::Page { round, shard: 0, generation: 0, page: None });
        to
    }

    fn receive(&mut self, from: NodeId, message: Message) -> Option<Message> {
        self.replica.receive(from, message, &self.disk).map(|response| response.message)
    }

    fn ask(&mut self, from: NodeId, request: Request) -> Result<Answer, Refusal> {
        match self.receive(from, Message::Request { round: 1, shard: 0, membership: 0, request }) {
            Some(Message::Reply { reply, .. }) => reply.map(|(_, answer)| answer),
            other => panic!("{other:?} is no reply"),
        }
    }

    fn store(&mut self, record: &Record) {
        self.ask(
            1,
            Request::Store {
                epoch: EPOCH,
                record: record.clone(),
                parent: Parent::None,
                limits: Limits::default(),
            },
        )
        .unwrap();
    }
}

/// Any two of the replicas 0 to 2 are a quorum, and so are any two of the notaries 5 to 7.
fn membership() -> Membership {
    Membership::new(&[0, 1, 2], &[5, 6, 7], QuorumRule::Counted { write: 2 }, |_| 0).unwrap()
}

fn tag(counter: u64) -> Tag {
    Tag { epoch: EPOCH, counter, ..Tag::NONE }
}

fn record(counter: u64) -> Record {
    Record::new(KEY, tag(counter), Some(b"value"))
}

fn bare(key: &[u8], counter: u64) -> Record {
    Record::without_value(key, tag(counter), Content::Value)
}
