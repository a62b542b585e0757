//! `pawl import`

use std::cell::RefCell;
use std::fs::File;
use std::io::{Seek, SeekFrom, stdin};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::Mutex;
use pawl_client::Blocking;
use pawl_core::{Key, MAX_VERSION, Operation, Outcome};
use pawl_operator::output::{eprintln, println};
use pawl_resp::Refusal;
use xxhash_rust::xxh3::xxh3_64;

use super::lanes::{LARGE_JOB, Lanes, in_lanes};
use super::line::Register;
use super::lines::each_register;
use super::restore::{Keys, Restore};
use super::runs::{Prompt, Runs};
use super::target::{Target, locate};
use super::window::{PATIENCE, REGISTERS_AT_ONCE, Window};

#[derive(clap::Args)]
pub struct Args {
    /// A file is checked to its end before anything is written. A pipe is imported up to its first
    /// flaw [default: standard input]
    file: Option<PathBuf>,
    /// Take an export that is not whole, because you have picked, added or changed lines
    #[arg(long)]
    edited: bool,
    /// Put the file's values back over mistakes. A register that is past the file's version gets its next one
    #[arg(long, value_name = "WHICH")]
    restore: Option<Restore>,
    /// With --restore: list the registers that would be written, and change nothing
    #[arg(long, requires = "restore")]
    dry_run: bool,
    #[command(flatten)]
    target: Target,
}

/// Any old export has registers that have moved on, so only the first few are named.
const SUPERSEDED_TO_NAME: u64 = 20;

/// What became of the lines.
#[derive(Default)]
struct Counts {
    written: u64,
    superseded: u64,
    conflicting: u64,
    lost: u64,
    failed: u64,
    /// Those of the failed that may have been written.
    uncertain: u64,
}

pub fn run(mut args: Args) -> Result<()> {
    args.target.time_in_doubt = PATIENCE;
    let started = Instant::now();
    let file = match &args.file {
        None => stdin().as_fd().try_clone_to_owned()?.into(),
        Some(path) => File::open(path).with_context(|| format!("opening {}", path.display()))?,
    };
    let size = check(&file, &args).context("nothing was imported")?;

    let client = args.target.connect_patiently()?;
    let (counts, chosen) = (Mutex::default(), Mutex::default());
    let work = |client: &Blocking, registers| write_all(client, registers, &args, &counts, &chosen);
    let imported = in_lanes(&args.target, &client, REGISTERS_AT_ONCE, work, |lanes| {
        feed(lanes, &file, size, client.shard_count(), &args)
    });
    let (mut counts, chosen): (Counts, Chosen) = (counts.into_inner(), chosen.into_inner());
    let written = counts.written;
    imported.with_context(|| match counts.uncertain {
        0 => format!("stopped after importing {written} registers"),
        more => format!(
            "stopped after importing {written} registers, and perhaps the {more} in doubt above"
        ),
    })?;

    let Chosen { wanted, raised, spared, failed } = chosen;
    if args.dry_run {
        eprintln!("Nothing was changed. {wanted} registers would be written.");
    } else {
        eprintln!("Imported {written} registers in {:.1?}.", started.elapsed());
    }
    if args.restore.is_some() {
        eprintln!(
            "{raised} needed a higher version than the file's, and {spared} were left alone."
        );
    }
    counts.failed += failed;
    counts.conclude()
}

/// Gives the lines to the lanes. Those before a bad one are imported all the same.
fn feed(
    lanes: &mut Lanes<Register>,
    file: &File,
    size_bytes: Option<u64>,
    shards: usize,
    args: &Args,
) -> Result<()> {
    let (lanes, runs) = (RefCell::new(lanes), RefCell::new(Runs::new(shards)));
    let send = |register: Register| lanes.borrow_mut().send(xxh3_64(&register.key), register);
    let release = || runs.borrow_mut().take().try_for_each(send);
    let input = progress("importing", size_bytes).wrap_read(Prompt::new(file, release));
    let (mut keys, mut count) = (args.restore.map(|_| Keys::default()), 0);
    let read = each_register(input, args.edited, |register| {
        keys.as_mut().map_or(Ok(()), |keys| keys.add(&register.key))?;
        count += 1;
        if count < LARGE_JOB {
            return send(register);
        } else if count == LARGE_JOB {
            lanes.borrow_mut().widen()?;
        }
        runs.borrow_mut().push(register);
        if runs.borrow().is_full() { release() } else { Ok(()) }
    });
    release().and(read)
}

/// The work of one lane. A restore first reads each register.
fn write_all(
    client: &Blocking,
    registers: Receiver<Register>,
    args: &Args,
    counts: &Mutex<Counts>,
    chosen: &Mutex<Chosen>,
) -> Result<()> {
    let mut writes = Window::new(client, REGISTERS_AT_ONCE, |(key, version), result| {
        counts.lock().note(&key, version, result)
    });
    let mut write = |register: Register| {
        let note = (Key::new(&register.key), register.version);
        let (shard, write) = register.into_write(client)?;
        if args.dry_run { Ok(()) } else { writes.push(shard, write, note) }
    };
    let pushed = match args.restore {
        None => registers.into_iter().try_for_each(write),
        Some(restore) => {
            let mut reads = Window::new(client, REGISTERS_AT_ONCE, |saved, now| {
                let register = chosen.lock().choose(restore, saved, now, args.dry_run)?;
                register.map_or(Ok(()), &mut write)
            });
            let pushed = registers.into_iter().try_for_each(|saved| {
                let (shard, key) = locate(client, &saved.key)?;
                reads.push(shard, Operation::Read { key }, saved)
            });
            reads.finish().and(pushed)
        }
    };
    writes.finish().and(pushed)
}

impl Counts {
    fn note(&mut self, key: &Key, version: u64, result: Result<Outcome, Refusal>) -> Result<()> {
        let name = key.escape_ascii();
        match result {
            Ok(_) => self.written += 1,
            Err(Refusal::Stale(in_force)) if in_force == version => {
                self.conflicting += 1;
                eprintln!("Conflict at {name}: version {version} is in force with another value.");
            }
            Err(Refusal::Stale(in_force)) => {
                self.superseded += 1;
                if self.superseded <= SUPERSEDED_TO_NAME {
                    let has = describe(version);
                    eprintln!(
                        "Left {name}: version {in_force} is in force, and its line has {has}."
                    );
                }
            }
            Err(Refusal::Lost(_)) => self.lost += 1,
            Err(refusal) => {
                self.uncertain += u64::from(matches!(refusal, Refusal::Uncertain(_)));
                give_up(key, refusal, &mut self.failed)?
            }
        }
        Ok(())
    }

    fn conclude(self) -> Result<()> {
        let Counts { superseded, conflicting, lost, failed, .. } = self;
        if superseded > 0 {
            eprintln!(
                "Left {superseded} as they were, since they have been written or deleted at a higher \
                 version. If that was a mistake, see --restore."
            );
        }
        ensure!(
            failed == 0,
            "gave up on the {failed} named above, and {lost} more were refused as lost. To see whether a \
             node is away or a register is lost, try `pawl status`"
        );
        ensure!(
            lost == 0,
            "{lost} were refused, and their registers are still lost: it takes a higher version than \
             the lost one to mend them. `pawl lost` lists them"
        );
        ensure!(
            conflicting == 0,
            "the {conflicting} conflicts named above were not imported: another value needs a higher version"
        );
        Ok(())
    }
}

/// What a restore has made of the lines.
#[derive(Default)]
struct Chosen {
    wanted: u64,
    /// Those of the wanted that need a higher version than the file's.
    raised: u64,
    spared: u64,
    failed: u64,
}

impl Chosen {
    /// What to write for a line, given a read of its register.
    fn choose(
        &mut self,
        restore: Restore,
        saved: Register,
        read: Result<Outcome, Refusal>,
        is_listed: bool,
    ) -> Result<Option<Register>> {
        let (name, had) = (saved.key.escape_ascii(), describe(saved.version));
        let (version, state) = match read.map(|it| Register::from_read(&saved.key, it)) {
            Ok(now) if now.value.is_none() => (restore.version(&saved, &now), "has no value"),
            Ok(now) if saved.value.is_none() => {
                (restore.version(&saved, &now), "has a value, which would be DELETED")
            }
            Ok(now) if saved.has_the_value_of(&now) => {
                (restore.version(&saved, &now), "has the same value")
            }
            Ok(now) => (restore.version(&saved, &now), "differs"),
            // Its version is unknown, so the line's own is all that there is to try.
            Err(Refusal::Lost(_)) => (Some(saved.version), "is lost"),
            Err(refusal) => return give_up(&saved.key, refusal, &mut self.failed).map(|()| None),
        };
        let Some(version) = version else {
            self.spared += 1;
            return Ok(None);
        };
        if version > MAX_VERSION {
            self.failed += 1;
            eprintln!("Gave up on {name}: it has the highest version, and so needs `pawl reset`");
            return Ok(None);
        }
        self.wanted += 1;
        self.raised += u64::from(version > saved.version);
        if is_listed {
            println!(
                "{name} {state}. It has {had} in the file, and would get {}.",
                describe(version)
            );
        }
        Ok(Some(Register { version, ..saved }))
    }
}

/// Names and counts a line that has failed, unless the others would fail in the same way.
fn give_up(key: &[u8], refusal: Refusal, failed: &mut u64) -> Result<()> {
    ensure!(!matches!(refusal, Refusal::OutOfMemory(_) | Refusal::Forbidden), refusal);
    *failed += 1;
    eprintln!("Gave up on {}: {refusal}", key.escape_ascii());
    Ok(())
}

fn describe(version: u64) -> String {
    if version == 0 { "no version".into() } else { format!("version {version}") }
}

/// Checks the rest of the file and returns its size, unless it is a pipe that can be read only once.
fn check(mut file: &File, args: &Args) -> Result<Option<u64>> {
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Ok(None);
    }
    let start = file.stream_position()?;
    let size = Some(metadata.len().saturating_sub(start));
    let mut keys = args.restore.map(|_| Keys::default());
    each_register(progress("checking", size).wrap_read(file), args.edited, |register| {
        keys.as_mut().map_or(Ok(()), |keys| keys.add(&register.key))
    })?;
    file.seek(SeekFrom::Start(start))?;
    Ok(size)
}

fn progress(stage: &'static str, size_bytes: Option<u64>) -> ProgressBar {
    let (bar, template) = match size_bytes {
        Some(size) => {
            (ProgressBar::new(size), "{msg} {wide_bar} {bytes}/{total_bytes}, {eta} left")
        }
        None => (ProgressBar::no_length(), "{msg} {spinner} {bytes}"),
    };
    let style = ProgressStyle::with_template(template).expect("the templates are well formed");
    bar.with_style(style).with_message(stage).with_finish(ProgressFinish::AndClear)
}
