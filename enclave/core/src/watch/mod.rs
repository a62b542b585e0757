//! Watches: a program is told soon that a register has changed, or else that nobody can say.
//!
//! Every value comes from an ordinary read. The rest only decides which registers to read again:
//!
//! - A member keeps a [`feed`] of the keys that have lately settled, but nothing for each watch.
//! - A [`Follow`] asks a read quorum what their feeds have gained. It misses no complete write.
//! - Between two of those, [`Listeners`] are sent [`Hints`], which may be lost.
//! - The [`tracker`] turns both into reads, and [`Watches`] turns reads into answers.
//!
//! `Watches` only begins operations and takes their outcomes. So it runs unchanged on a node's
//! coordinator and on a direct client.

mod accounts;
mod cursor;
pub(crate) mod feed;
mod follow;
mod hints;
mod links;
mod listeners;
mod tracker;
mod watchers;
mod window;

pub use self::accounts::MAX_WATCH_BYTES;
pub use self::cursor::Cursor;
pub use self::feed::{Excerpt, FeedPosition};
pub use self::follow::{Bookmark, Follow, Followed, Interest};
pub use self::hints::Hints;
pub use self::listeners::Listeners;
pub use self::watchers::{Change, LastAnswer, WatchAnswer, WatcherId, Watches};
