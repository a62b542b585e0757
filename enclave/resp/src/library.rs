//! Which replies a connection's client can be trusted with.
//!
//! Two forms of reply make some libraries give their program a wrong answer. A refusal that begins with
//! `TRYAGAIN` or `CLUSTERDOWN` and a space is sent again, after whatever the program has sent since. An integer
//! of 2^53 or more is rounded. So a library gets neither, unless its name shows that it does no harm.

use crate::command::{Local, Verb};
use crate::reply::Protocol;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Library {
    #[default]
    Undecided,
    /// A program that speaks the protocol itself: it went straight to its keys.
    Absent,
    /// Any library but those below, whether or not it gives a name.
    Other,
    /// Its cluster client sends a refused command again after the rest of its pipeline. The first of a
    /// pipeline may arrive by itself.
    RedisPy { may_be_cluster: bool },
    /// If a pipeline's first command is refused, it sends all of them again, even those that have run. That
    /// command may arrive by itself, and then looks like no pipeline.
    GoRedis,
    /// Its pipelines send nothing again.
    Jedis,
    /// It sends no refused command again.
    NodeRedis,
    /// Its error codes end at a space, so only its cluster client goes without one.
    RedisRs(Mode),
}

/// The redis crate's cluster client checks each new connection before it uses a key. That is the only sign, even at
/// a proxy: the first connection gives its name before it fetches the map, and is then kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Undecided,
    Plain,
    Cluster,
}

impl Library {
    /// A library asks about the server or describes itself before it uses a key. Those that can be told not
    /// to, such as ioredis and go-redis, still write their commands in lower case.
    pub fn on_command(&mut self, name: &[u8], verb: Verb) {
        use Local::{Client, Cluster, Command, Info, Ping, ReplicaReads};
        *self = match (*self, verb) {
            (Library::Undecided | Library::Absent, _) if name[0].is_ascii_lowercase() => {
                Library::Other
            }
            (Library::Undecided, Verb::Local(Client | Cluster | Command | Info | ReplicaReads)) => {
                Library::Other
            }
            (Library::Undecided, Verb::Keyed(_)) => Library::Absent,
            (Library::RedisRs(Mode::Undecided), Verb::Local(Ping | ReplicaReads)) => {
                Library::RedisRs(Mode::Cluster)
            }
            (Library::RedisRs(Mode::Undecided), Verb::Keyed(_)) => Library::RedisRs(Mode::Plain),
            (decided, _) => decided,
        };
    }

    /// Takes the name from `CLIENT SETINFO`. A wrapper may give its own afterwards.
    pub fn on_name(&mut self, name: &[u8], may_be_cluster: bool) {
        let known = [
            ("redis-py", Library::RedisPy { may_be_cluster }),
            ("go-redis", Library::GoRedis),
            ("jedis", Library::Jedis),
            ("node-redis", Library::NodeRedis),
            ("redis-rs", Library::RedisRs(Mode::Undecided)),
        ];
        if matches!(self, Library::Undecided | Library::Absent | Library::Other) {
            let found = known.into_iter().find(|(start, _)| name.starts_with(start.as_bytes()));
            *self = found.map_or(Library::Other, |(_, library)| library);
        }
    }

    pub fn resends_out_of_order(self, is_in_a_pipeline: bool) -> bool {
        match self {
            Library::RedisPy { may_be_cluster } => may_be_cluster || is_in_a_pipeline,
            Library::RedisRs(mode) => mode == Mode::Cluster,
            _ => matches!(self, Library::Other | Library::GoRedis),
        }
    }

    /// Under RESP3 the exact form is a number too, so nobody need be taken on trust.
    pub fn may_round_integers(self, protocol: Protocol) -> bool {
        match self {
            Library::Undecided | Library::Absent => protocol == Protocol::Resp3,
            Library::Other | Library::NodeRedis => true,
            Library::RedisPy { .. } | Library::GoRedis | Library::Jedis | Library::RedisRs(_) => {
                false
            }
        }
    }

    /// Whether it may keep a command unsent until its caller has given up.
    pub fn may_queue_commands(self) -> bool {
        self != Library::Absent && !self.has_one_caller()
    }

    /// Whether it lends a connection to one caller at a time.
    pub fn has_one_caller(self) -> bool {
        matches!(self, Library::RedisPy { .. } | Library::GoRedis | Library::Jedis)
    }
}
