//! The commands that read and write registers. They are ordinary clients, and need no operator key.

mod del;
mod draft;
mod export;
mod fields;
mod get;
mod import;
mod lanes;
mod line;
mod lines;
mod restore;
mod runs;
mod set;
mod tally;
mod target;
mod watch;
mod window;

use pawl_operator::output::require_whole;

pub use self::get::NoValue;

/// As a line of an export.
pub fn as_json(record: &pawl_core::Record) -> String {
    let register = Some(line::Register::of(record.key(), Some(record)));
    line::Line { register, ..Default::default() }.to_json()
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a register's value
    Get(get::Args),
    /// Write a register, or fields of a hash
    #[command(disable_version_flag = true)]
    Set(set::Args),
    /// Delete a register, or fields of a hash
    #[command(disable_version_flag = true)]
    Del(del::Args),
    /// Print registers now, and again whenever they change
    ///
    /// Each line is JSON, as from `pawl get --json`. Values may be skipped, but the last one is
    /// printed within 2 s, or a warning is. The watch goes on after a warning, and misses nothing.
    Watch(watch::Args),
    /// Write registers from JSON lines
    ///
    /// Each line is like {"key": "m:{42}:fence", "version": 7, "value": "on"}. Without "version"
    /// it is a plain write. For bytes that are not text, use "key_base64" or "value_base64"; for
    /// a delete, "deleted": true; for a hash, "fields": {"name": "value"}.
    ///
    /// Importing an old export IS A ROLLBACK of every register that has no version. A versioned
    /// register is left alone if it has moved on, even to a version that is now lost. To undo
    /// mistaken deletes, use --restore.
    Import(import::Args),
    /// Save every register as JSON lines
    ///
    /// Each register is read by itself, so the export is no snapshot. Versions are kept, and so
    /// are the deletes of versioned registers. The last line lets `pawl import` see that none is
    /// missing. The output is not encrypted.
    Export(export::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Get(args) => get::run(args),
            // Their exit code says what became of the write, even if the `OK` could not be printed.
            Command::Set(args) => set::run(args),
            Command::Del(args) => del::run(args),
            Command::Watch(args) => watch::run(args),
            Command::Import(args) => {
                import::run(args).and_then(|()| require_whole("All else was done"))
            }
            Command::Export(args) => export::run(args),
        }
    }
}
