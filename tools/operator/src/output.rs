//! Printing that cannot end a command.
//!
//! The usual macros panic if their stream is a file on a full disk, or a terminal that has gone. A command
//! may then have shards fenced, or nodes to stop. These carry on, and remember that something was lost.

use std::fmt::Arguments;
use std::io::{ErrorKind, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::ensure;

pub use crate::{__eprintln as eprintln, __println as println};

static HAS_LOST_SOME: AtomicBool = AtomicBool::new(false);

#[doc(hidden)]
#[macro_export]
macro_rules! __println {
    () => { $crate::output::print(format_args!("\n")) };
    ($($part:tt)*) => { $crate::output::print(format_args!("{}\n", format_args!($($part)*))) };
}

#[doc(hidden)]
#[macro_export]
macro_rules! __eprintln {
    ($($part:tt)*) => { $crate::output::eprint(format_args!("{}\n", format_args!($($part)*))) };
}

/// A pipe that is closed has a reader who wants no more, so nothing is lost there.
pub fn print(text: Arguments) {
    let written = anstream::stdout().write_all(text.to_string().as_bytes());
    HAS_LOST_SOME.fetch_or(written.is_err_and(|it| it.kind() != ErrorKind::BrokenPipe), Relaxed);
}

/// For progress and errors, which no result depends on.
pub fn eprint(text: Arguments) {
    anstream::stderr().write_all(text.to_string().as_bytes()).ok();
}

/// Fails if the standard output lacks something that was printed. `outcome` says how far the command got.
pub fn require_whole(outcome: &str) -> anyhow::Result<()> {
    ensure!(!HAS_LOST_SOME.load(Relaxed), "the standard output could not be written. {outcome}");
    Ok(())
}
