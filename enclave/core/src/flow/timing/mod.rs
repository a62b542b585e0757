//! When to ask, whom, and how much. The coordinator and the client both use this, and nothing else
//! in them judges time. The host may lie about the clock, so nothing here bears on safety.
//!
//! The programs' timeouts derive from the first nine figures below.
//!
//! | Question | Answer |
//! |---|---|
//! | When is a reply late, and a node silent? | [`Peers`], by RFC 6298 |
//! | May another node be asked as well? | [`Budget`] |
//! | How much may be under way at once? | [`Admission`], by Little's law |
//! | Has a write the time to store? | `StoreTimes` |
//! | When does a cell's next check leave? | `Pacing` |
//! | Which nodes are gone, and which are busy? | [`Heartbeat`], whose findings are [`Advice`] |
//! | How busy is this node? | `Pressure`, by CoDel's test for a standing queue |
//! | How many connections may a client keep? | [`Room`] |

mod admission;
mod advice;

mod budget;
mod heartbeat;
mod pacing;
mod peers;
mod pressure;
mod room;
mod round_trip;
mod store_times;

pub use self::admission::{Admission, FEW_WRITES};
pub use self::advice::{Advice, Condition};
pub use self::advice::{Draw, Welcome};

pub use self::budget::Budget;
pub use self::heartbeat::{Beat, Heartbeat, Probe};
pub use self::pacing::pace_of_writes;
pub(crate) use self::pacing::{Pacing, Path};
pub use self::peers::Peers;
pub use self::pressure::{Load, hot_shard};
pub use self::room::{Breadth, Room};
pub(crate) use self::store_times::StoreTimes;

/// A reading of the host's clock.
pub type Micros = u64;

/// Every request has an outcome by then, which is before the shortest timeout of any stock client.
/// A cluster whose sites are far apart has a longer one: see [`deadline_for`].
pub const DEADLINE: Micros = 1_800_000;
/// Anything shorter is a hiccup. It takes this long to tell that a queue stands, or that a node is
/// silent.
pub const INTERVAL: Micros = 100_000;
/// A queue that never drains below this within an [`INTERVAL`] is a standing one.
pub const TARGET: Micros = 5_000;
/// No timer is finer.
pub const GRANULE: Micros = 1_000;
/// How often a node does its chores, such as telling its peers of its status.
pub const TICK: Micros = 500_000;
/// A fault within the bounds heals by itself in this time. Whatever takes longer is not just slow.
pub const HEALING: Micros = 10_000_000;
/// For a machine to answer a dial. It is short, because the kernel resends a lost SYN ever more slowly, and a
/// healed network must be noticed within seconds.
pub const CONNECT_WAIT: Micros = 1_500_000;
/// What a process that is stopping gives to each thing that it has to finish.
pub const EXIT_WAIT: Micros = 2_000_000;
/// The scale of whatever waits for a person, or is shown to one.
pub const MINUTE: Micros = 60_000_000;

/// How often a node looks at its peers and its queue.
pub const BEAT: Micros = INTERVAL / 4;
/// A round that waits for a disk, or for another write, is sent again no sooner.
pub const SLOW_ROUND: Micros = INTERVAL / 4;
/// The heartbeat has found a fault by then. A request waits this long for members that are gone.
pub const BRIEF_WAIT: Micros = 4 * INTERVAL;
/// How long a node is held to something that it did.
pub const MEMORY: Micros = 10 * INTERVAL;
/// After a partition TCP may take minutes to try again, so a connection that has owed a reply for this
/// long is replaced. Every request on it has ended by then.
pub const DEAD_CONNECTION: Micros = DEADLINE + MEMORY;
/// A Redis client's write that may have waited this long to be read is refused. Any other ends before
/// the timeout that writers are told to set, and so before they can have gone on to write something else.
pub const LONGEST_UNREAD: Micros = MEMORY;

const _: () = assert!(GRANULE < TARGET && TARGET < SLOW_ROUND && 4 * BRIEF_WAIT < DEADLINE);

/// Between any two nodes or clients. Beyond it, admissions and status polls would run out of time.
pub const LONGEST_ROUND_TRIP_MS: u16 = 600;

/// The time that a request has, where a round takes this long. A versioned write through the library
/// takes up to seven of those, and five more if a link must first be dialled.
pub fn deadline_for(round_trip_ms: u16) -> Micros {
    DEADLINE + 12_000 * Micros::from(round_trip_ms.min(2 * LONGEST_ROUND_TRIP_MS))
}

/// Whether a deadline that was set at most `longest_wait` ahead has come. One that is far further
/// off than that shows that the clock has gone back, and waiting for it could take for ever.
pub fn is_due(deadline: Micros, longest_wait: Micros, now: Micros) -> bool {
    now >= deadline || deadline - now > 2 * longest_wait
}
