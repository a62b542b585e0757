//! `pawl export`

use std::fs::File;
use std::io::{Write, stdout};
use std::mem::replace;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::Receiver;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use pawl_client::{Blocking, Client};
use pawl_core::{BUCKETS, Key, MAX_KEY_BYTES, NO_BUCKET, Operation, Outcome, ShardId};
use pawl_operator::output::eprintln;
use pawl_resp::{Refusal, shards_of_prefix};
use rustix::fs::{Stat, fstat, stat};
use tokio::time::timeout;

use super::draft::Draft;
use super::lanes::{LARGE_JOB, in_lanes};
use super::line::Register;
use super::lines::{Batch, Writer};
use super::target::{Target, check, locate, run_once};
use super::window::{REGISTERS_AT_ONCE, RETRY_PAUSE, Window};

const LISTINGS_AT_ONCE: u16 = 64;

#[derive(clap::Args)]
pub struct Args {
    /// Appears only once it is complete, readable by you alone [default: standard output]
    file: Option<PathBuf>,
    /// Export only the keys that begin with this text, such as 'm:{acme}:'. It is not a pattern
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Leave out lost registers, and name any other that cannot be read though its shard can. Without
    /// this they fail the export, so that it does not replace an earlier one that may hold their last values
    #[arg(long)]
    skip_lost: bool,
    #[command(flatten)]
    target: Target,
}

struct Counts {
    saved: u64,
    lost: usize,
}

impl Args {
    fn prefix(&self) -> &[u8] {
        self.prefix.as_deref().unwrap_or_default().as_bytes()
    }
}

pub fn run(args: Args) -> Result<()> {
    let started = Instant::now();
    let Counts { saved, lost } = match &args.file {
        None => export(&args, stdout())?,
        // As /dev/stdout is. The file behind it may be open for appending, or have no name.
        Some(path) if path.is_symlink() && is_standard_output(path) => export(&args, stdout())?,
        // A pipe or a device must not be replaced by a file.
        Some(path) if path.metadata().is_ok_and(|it| !it.is_file()) => {
            let writing = || format!("writing {}", path.display());
            export(&args, File::options().write(true).open(path).with_context(writing)?)?
        }
        Some(path) => {
            let writing = || format!("writing {}", path.display());
            let draft = Draft::of(path).with_context(writing)?;
            let counts = export(&args, &draft.file)?;
            ensure!(
                counts.saved > 0 || args.prefix.is_none(),
                "no register to save begins with `{}`, so {} was not written",
                args.prefix().escape_ascii(),
                path.display()
            );
            draft.publish().with_context(writing)?;
            counts
        }
    };
    eprintln!("Exported {saved} registers in {:.1?}.", started.elapsed());
    if lost > 0 {
        eprintln!("Left out {lost} that are lost. `pawl lost` lists them.");
    }
    Ok(())
}

fn is_standard_output(path: &Path) -> bool {
    let id = |it: Stat| (it.st_dev, it.st_ino);
    stat(path).is_ok_and(|named| fstat(stdout()).map(id) == Ok(id(named)))
}

fn export(args: &Args, output: impl Write + Send) -> Result<Counts> {
    let client = args.target.connect_patiently()?;
    require_access(&client, args.prefix())?;
    let (output, lost) = (Mutex::new(Writer::new(output)), AtomicUsize::new(0));
    let style = ProgressStyle::with_template("exporting {wide_bar} {percent}%, {eta} left")?;
    let shards = shards_of_prefix(args.prefix(), client.shard_count());
    let progress = ProgressBar::new(shards.len() as u64 * u64::from(BUCKETS)).with_style(style);
    let work = |client: &Blocking, parts| {
        let mut batch = Batch::to(&output);
        lost.fetch_add(read_all(client, parts, args, &progress, &mut batch)?, Relaxed);
        Ok(batch.flush()?)
    };
    let read = in_lanes(&args.target, &client, 1, work, |lanes| {
        let size = run_once(&client, shards.start, Operation::List { bucket: NO_BUCKET });
        if matches!(size, Ok(Outcome::Listed(it)) if it.size.registers * shards.len() as u64 >= LARGE_JOB)
        {
            lanes.widen()?;
        }
        let firsts = (0..BUCKETS).step_by(LISTINGS_AT_ONCE.into());
        let parts = firsts.flat_map(|first| shards.clone().map(move |shard| (shard, first)));
        (0..).zip(parts).try_for_each(|(choice, part)| lanes.send(choice, part))
    });
    // The user's prefixes may have been narrowed meanwhile.
    read.and_then(|()| require_access(&client, args.prefix()))
        .context("the export is incomplete")?;
    let output = output.into_inner();
    ensure!(
        !(output.is_empty() && args.prefix().contains(&b'*')),
        "no key begins with that prefix. It takes no wildcard: leave out the *"
    );
    Ok(Counts { saved: output.finish()?, lost: lost.into_inner() })
}

/// A listing silently leaves out the keys that its user may not read, but a read of one is refused. A user's
/// prefixes are UTF-8, which never has the byte 0xff. So whoever may read this key may read all under `prefix`.
fn require_access(client: &Blocking, prefix: &[u8]) -> Result<()> {
    let end = if prefix.len() < MAX_KEY_BYTES { &b"\xff"[..] } else { b"" };
    let (shard, key) = locate(client, &[prefix, end].concat())?;
    let mut read = Window::new(client, 1, |(), result| match result {
        Ok(_) | Err(Refusal::Lost(_)) => Ok(()),
        Err(Refusal::Forbidden) => bail!(
            "NOPERM this user may not read all the keys that the export must save. Choose another with \
             --user, or give a --prefix that lies within this user's prefixes"
        ),
        Err(refusal) => Err(refusal.into()),
    });
    read.push(shard, Operation::Inspect { key }, ())?;
    read.finish()
}

/// The work of one lane. Each part is a shard and the first of some buckets. Gives how many registers are lost.
fn read_all(
    client: &Blocking,
    parts: Receiver<(ShardId, u16)>,
    args @ Args { skip_lost, .. }: &Args,
    progress: &ProgressBar,
    output: &mut Batch<impl Write>,
) -> Result<usize> {
    let mut lost = 0;
    let mut save = |key: &Key, outcome| {
        let register = Register::from_read(key, outcome);
        // A versioned delete is kept, since it is what holds back the versions before it.
        if register.value.is_some() || register.version > 0 {
            output.push(register)?;
        }
        anyhow::Ok(())
    };
    let mut unread = Vec::new();
    let mut reads = Window::new(client, REGISTERS_AT_ONCE, |key: Key, result| {
        match result {
            Err(Refusal::Lost(_)) if *skip_lost => lost += 1,
            Err(Refusal::Lost(_)) => {
                bail!("a register is lost. Mend those that `pawl lost` lists, or use --skip-lost")
            }
            Err(Refusal::NoQuorum(shard)) if *skip_lost => unread.push((shard, key)),
            result => {
                save(&key, result.with_context(|| format!("reading {}", key.escape_ascii()))?)?
            }
        }
        Ok(())
    });
    let mut listings = Window::new(client, LISTINGS_AT_ONCE.into(), |shard, result| {
        let Outcome::Listed(listing) = result? else {
            unreachable!("a listing ends as one or fails")
        };
        progress.inc(1);
        let mut keys = listing.into_keys().into_iter().filter(|it| it.starts_with(args.prefix()));
        keys.try_for_each(|key| reads.push(shard, Operation::Read { key: key.clone() }, key))
    });
    for (shard, first) in parts {
        for bucket in first..first + LISTINGS_AT_ONCE {
            listings.push(shard, Operation::List { bucket }, shard)?;
        }
    }
    listings.finish()?;
    reads.finish()?;
    // No node says that a register is lost while a member that may have its value is away.
    for (shard, key) in unread {
        match client.wait(read_unless_unreadable(client, shard, &key))? {
            Some(outcome) => save(&key, outcome)?,
            None => eprintln!(
                "Left out {}, which cannot be read though its shard can.",
                key.escape_ascii()
            ),
        }
    }
    Ok(lost)
}

/// A read that times out is refused just as one of an unreadable register is. So the register is to
/// blame only if its shard has answered promptly from the read's start to its end.
async fn read_unless_unreadable(
    client: &Client,
    shard: ShardId,
    key: &Key,
) -> Result<Option<Outcome>, Refusal> {
    let (mut since, mut was_prompt) = (Instant::now(), true);
    let mut read = client.begin(shard, Operation::Read { key: key.clone() });
    loop {
        let result = timeout(RETRY_PAUSE, &mut read).await.map(|it| check(it, shard));
        if let Ok(Ok(outcome)) = result {
            return Ok(Some(outcome));
        }
        if was_prompt {
            let listing = client.begin(shard, Operation::List { bucket: 0 }).await;
            let took = replace(&mut since, Instant::now()).elapsed();
            was_prompt = check(listing, shard).is_ok() && took < client.deadline() / 2;
        }
        match result {
            Ok(Err(Refusal::NoQuorum(_) | Refusal::Lost(_))) if was_prompt => return Ok(None),
            Ok(Err(refusal)) => return Err(refusal),
            _ => {}
        }
    }
}
