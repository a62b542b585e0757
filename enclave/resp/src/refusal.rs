//! Every error that a well-formed request can get. Clients act on the first word, so each one
//! but `UNCERTAIN` is a promise that nothing was written and nothing will be.

use pawl_core::{
    FIELD_OVERHEAD_BYTES, Failure, MAX_HASH_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES, MAX_VERSION,
    MAX_WATCH_BYTES, Outcome, ShardId,
};

use crate::watch::MAX_WATCH_TIMEOUT_MS;
use crate::{DIRECT_FORMAT, MAX_KEYS};

/// All that a connection beyond a server's limit is sent.
pub const TOO_MANY_CLIENTS: &[u8] = b"-ERR max number of clients reached\r\n";

#[derive(Clone, Debug, thiserror::Error)]
pub enum Refusal {
    #[error(
        "TRYAGAIN too few replicas or notaries of shard {0} answered in time; nothing was written"
    )]
    NoQuorum(ShardId),
    #[error(
        "TRYAGAIN this node has not been admitted since it started, so ask another; nothing was written"
    )]
    NotAdmitted,
    #[error("TRYAGAIN this node is cut off from its peers, so ask another; nothing was written")]
    CutOff,
    /// In reply to a greeting, `LOADING` is the one error that redis-py takes for a failed node.
    #[error("LOADING this node is cut off from its peers, so connect to another")]
    CutOffAtGreeting,
    /// Clients take `WRONGPASS` as final, and this node's list of users may be old.
    #[error(
        "LOADING this node does not know that password, but it cannot reach enough of its peers to \
         be sure, so connect to another"
    )]
    UnknownPassword,
    #[error("TRYAGAIN too many requests are waiting; nothing was written")]
    Overloaded,
    #[error("TRYAGAIN the list of users changed while the write waited; nothing was written")]
    Withdrawn,
    #[error(
        "TRYAGAIN an earlier command on this key failed, so this was not run; nothing was written"
    )]
    BehindRefusal,
    #[error("TRYAGAIN this write may have waited too long to be read; nothing was written")]
    HeldUp,
    #[error(
        "TRYAGAIN this connection was closed before the reply, so a write needs a version; nothing was written"
    )]
    HungUp,
    #[error(
        "TRYAGAIN this connection may be older than a reset, so connect again; nothing was written"
    )]
    Outdated,
    #[error("TRYAGAIN this server is stopping, so ask another; nothing was written")]
    Stopping,
    #[error("TRYAGAIN the proxy has not joined the cluster yet, so nothing was written: {0}")]
    NotConnected(String),
    /// The `CLUSTERDOWN` with which a node turned the proxy away.
    #[error("{0}")]
    NotLetIn(String),
    #[error(
        "CLUSTERDOWN shard {0} is halted or not initialised: too few of its replicas remember \
         its state. The operator runs `pawl init` on a new cluster, `pawl resume` after a \
         planned stop, or else `pawl salvage` if `pawl status` advises it"
    )]
    Halted(ShardId),
    #[error(
        "CLUSTERDOWN an earlier command on this key found its shard halted, so this was not run"
    )]
    BehindHalt,
    #[error(
        "LOST the current value of a register in shard {0} is not known; nothing \
         was written. Writing the register anew mends it, with a higher version if it has one"
    )]
    Lost(ShardId),
    #[error(
        "OOM too many of the nodes that answer for shard {0} are at their memory quota; nothing was written"
    )]
    OutOfMemory(ShardId),
    #[error(
        "STALE version {0} is in force; only PAWL.SET or PAWL.DEL with a higher one replaces it"
    )]
    Stale(u64),
    #[error("UNCERTAIN the write may or may not take effect: shard {0} did not confirm it")]
    Uncertain(ShardId),
    #[error("UNCERTAIN only some of these keys were deleted; for another, the answer was: {0}")]
    PartlyDeleted(Box<Refusal>),
    #[error("WRONGTYPE Operation against a key holding the wrong kind of value")]
    WrongType,
    #[error(
        "ERR hash too large: the limit is {MAX_HASH_BYTES} bytes, counting the names, the values and \
         {FIELD_OVERHEAD_BYTES} bytes for each field; nothing was written"
    )]
    HashTooLarge,

    #[error("NOAUTH Authentication required.")]
    NotAuthenticated,
    #[error("WRONGPASS invalid username-password pair")]
    WrongPassword,
    #[error(
        "ERR this port takes no password: it is a proxy, or was planned with --insecure-clients"
    )]
    NoPasswords,
    #[error("NOPERM this user may only read")]
    MayNotWrite,
    #[error("NOPERM a key is outside this user's prefixes")]
    OutsidePrefixes,
    #[error("NOPERM this user may not do that, or its password no longer works")]
    Forbidden,

    #[error("ERR key too large: {0} bytes, and the limit is {MAX_KEY_BYTES}")]
    KeyTooLarge(usize),
    #[error(
        "ERR argument too large: {0} bytes, and the limit is {MAX_KEY_BYTES} for a key and \
         {MAX_VALUE_BYTES} for a value"
    )]
    ArgumentTooLarge(usize),
    #[error("ERR request too large: the limit is {0} bytes")]
    RequestTooLarge(usize),
    #[error("ERR request too large: the limit is {0} bytes until this connection has logged in")]
    TooLargeBeforeLogin(usize),
    #[error(
        "ERR too many arguments: a command takes up to {MAX_KEYS} keys, or the fields of one hash"
    )]
    TooManyKeys,
    #[error("ERR the version must be a whole number from 1 to {MAX_VERSION}")]
    BadVersion,
    #[error(
        "ERR the timeout must be a whole number of milliseconds from 0 to {MAX_WATCH_TIMEOUT_MS}"
    )]
    BadTimeout,
    #[error("ERR a cursor must be 0, or one that PAWL.WATCH has given")]
    BadCursor,
    #[error("OOM too many watches: one user's may take {} MiB on a server thread, or less if others have many or the node has little memory", MAX_WATCH_BYTES >> 20)]
    TooManyWatches,
    #[error("ERR wrong number of arguments for '{0}' command")]
    Arity(&'static str),
    #[error("ERR syntax error: {0}")]
    Syntax(&'static str),
    #[error("ERR {0}")]
    Invalid(&'static str),
    #[error("NOPROTO unsupported protocol version")]
    Protocol,
    #[error("ERR PAWL.DIRECT needs a node, not a proxy")]
    DirectToProxy,
    #[error("ERR only a proxy answers {0}, since it shows other clients' keys")]
    OnlyAtAProxy(&'static str),
    #[error(
        "ERR this node speaks only format {DIRECT_FORMAT} of the library's protocol: use the proxy of \
         the node's release, or rebuild the program with its library"
    )]
    DirectFormat,
    #[error("ERR DB index is out of range: there is only 0")]
    Database,
    #[error(
        "ERR a node gives no DBSIZE, since a cluster client would add up counts that are each of the whole \
         cluster. Ask a proxy for DBSIZE, or add up the keys in every node's INFO keyspace"
    )]
    CountMayBeSummed,

    #[error(
        "ERR unknown command '{0}'. Pawl keeps strings and hashes, with no expiry, counters or \
         scripts. COMMAND LIST names its commands"
    )]
    Unknown(String),
    #[error("ERR unknown subcommand or wrong number of arguments for '{0}'")]
    UnknownSubcommand(String),
    #[error("ERR SET takes no options but NX, XX, IFEQ value, GET and VERSION n. Nothing expires")]
    SetOptions,
    #[error("ERR unknown command 'MULTI'. Pawl has no transactions: send a plain pipeline")]
    Multi,
    #[error("ERR not run, since it follows MULTI and Pawl has no transactions; send DISCARD")]
    InsideMulti,
    #[error("ERR not run, since an earlier command on this key failed; send them again in order")]
    OutOfOrder,
    #[error(
        "ERR the value was discarded for want of memory while it waited for earlier replies, and later \
         commands on this key go ahead; nothing was written"
    )]
    Discarded,
    #[error("EXECABORT Pawl has no transactions; nothing that followed MULTI was written")]
    AfterMulti,
}

impl Refusal {
    /// `None` if the operation succeeded.
    pub fn of(outcome: &Outcome, shard: ShardId) -> Option<Refusal> {
        match *outcome {
            Outcome::Failed(failure) => Some(Refusal::of_failure(failure, shard)),
            Outcome::Stale { version } => Some(Refusal::Stale(version)),
            Outcome::Read(_)
            | Outcome::Written { .. }
            | Outcome::Changed { .. }
            | Outcome::Inspected { .. }
            | Outcome::Listed(_)
            | Outcome::Followed(_)
            | Outcome::Epoch(_)
            | Outcome::Offer(_)
            | Outcome::Resolved(_) => None,
        }
    }

    /// Whether the command may yet take effect, by itself or because it is sent again.
    pub(crate) fn is_open(&self) -> bool {
        use Refusal::{
            Halted, NoQuorum, Outdated, Overloaded, PartlyDeleted, Uncertain, Withdrawn,
        };
        matches!(self, NoQuorum(_) | Outdated | Overloaded | Withdrawn | Halted(_) | Uncertain(_))
            || matches!(self, Refusal::HeldUp | Refusal::HungUp)
            || matches!(self, PartlyDeleted(rest) if rest.is_open())
    }

    pub fn of_unconnected(cause: String) -> Refusal {
        if cause.starts_with("CLUSTERDOWN ") {
            Refusal::NotLetIn(cause)
        } else {
            Refusal::NotConnected(cause)
        }
    }

    pub(crate) fn of_failure(failure: Failure, shard: ShardId) -> Refusal {
        match failure {
            Failure::NoQuorum => Refusal::NoQuorum(shard),
            Failure::Overloaded => Refusal::Overloaded,
            Failure::Halted => Refusal::Halted(shard),
            Failure::Lost => Refusal::Lost(shard),
            Failure::OutOfMemory | Failure::NoRoomInReach => Refusal::OutOfMemory(shard),
            Failure::Withdrawn => Refusal::Withdrawn,
            Failure::Forbidden => Refusal::Forbidden,
            Failure::Uncertain => Refusal::Uncertain(shard),
            Failure::WrongType => Refusal::WrongType,
            Failure::HashTooLarge => Refusal::HashTooLarge,
        }
    }

    pub(crate) fn unknown(name: &[u8]) -> Refusal {
        Refusal::Unknown(escaped(name))
    }

    pub(crate) fn unknown_subcommand(name: &[u8]) -> Refusal {
        Refusal::UnknownSubcommand(escaped(name))
    }
}

/// A line break in a client's word would forge a second reply.
fn escaped(word: &[u8]) -> String {
    word[..word.len().min(64)].escape_ascii().to_string()
}
