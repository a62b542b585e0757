//! `pawl export`

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use pawl_core::BUCKETS;
use pawl_resp::client::Reply;
use tempfile::NamedTempFile;

use super::connection::{Connection, Target, command, is_lost, unexpected};
use super::lanes::{self, Lanes};
use super::line::{Register, read_command, read_reply};

#[derive(clap::Args)]
pub struct Args {
    /// Appears only once it is complete, readable by you alone [default: standard output]
    file: Option<PathBuf>,
    /// Leave out lost registers. Without this they fail the export, so that it does not replace an
    /// earlier one that may hold their last values
    #[arg(long)]
    skip_lost: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Default)]
struct Counts {
    saved: AtomicUsize,
    lost: AtomicUsize,
}

pub fn run(args: Args) -> Result<()> {
    let started = Instant::now();
    let Counts { saved, lost } = match &args.file {
        None => export(&args, stdout())?,
        Some(path) => {
            let writing = || format!("writing {}", path.display());
            let folder = path.parent().unwrap_or(Path::new("."));
            let draft = NamedTempFile::new_in(folder).with_context(writing)?;
            let counts = export(&args, draft.as_file())?;
            draft.as_file().sync_all().with_context(writing)?;
            draft.persist(path).with_context(writing)?;
            counts
        }
    };
    eprintln!("Exported {} registers in {:.1?}.", saved.into_inner(), started.elapsed());
    if let lost @ 1.. = lost.into_inner() {
        eprintln!("Left out {lost} that are lost. `pawl lost` lists them.");
    }
    Ok(())
}

fn export(Args { target, skip_lost, .. }: &Args, output: impl Write + Send) -> Result<Counts> {
    let (output, counts) = (Mutex::new(output), Counts::default());
    let read = |reply: Reply| {
        if !is_lost(&reply) {
            return read_reply(reply).map(Some);
        }
        ensure!(
            skip_lost,
            "a register is lost. Mend those that `pawl lost` lists, or use --skip-lost"
        );
        counts.lost.fetch_add(1, Relaxed);
        Ok(None)
    };
    let save = |connection: &mut Connection, keys: Vec<Vec<u8>>| {
        let commands: Vec<_> = keys.iter().map(|key| read_command(key)).collect();
        let lines: Vec<_> = std::iter::zip(keys, connection.insist(&commands, read)?)
            .filter_map(|(key, found)| Some((key, found?)))
            .map(|(key, (version, value))| Register { key, version, value })
            // A versioned delete is kept, since it is what holds back the versions before it.
            .filter(|register| register.value.is_some() || register.version > 0)
            .map(|register| register.to_line())
            .collect();
        counts.saved.fetch_add(lines.len(), Relaxed);
        Ok(output.lock().write_all(lines.concat().as_bytes())?)
    };
    let mut connection = target.connect(0)?;
    lanes::run(target, |lanes| scan(&mut connection, lanes), save)
        .context("the export is incomplete")?;
    Ok(counts)
}

fn scan(connection: &mut Connection, lanes: &mut Lanes<Vec<u8>>) -> Result<()> {
    let shards = connection.call(&command(&[b"INFO", b"pawl"]), shard_count)?;
    let style = ProgressStyle::with_template("exporting {wide_bar} {percent}%, {eta} left")?;
    let progress = ProgressBar::new(shards * u64::from(BUCKETS)).with_style(style);
    let mut cursor = 0;
    loop {
        let scan = command(&[b"PAWL.SCAN", cursor.to_string().as_bytes(), b"COUNT", b"32"]);
        let keys;
        (cursor, keys) = connection.insist(&[scan], page)?.remove(0);
        keys.iter().try_for_each(|key| lanes.push(key, key.clone()))?;
        if cursor == 0 {
            return Ok(());
        }
        progress.set_position(cursor);
    }
}

fn shard_count(reply: Reply) -> Result<u64> {
    let Reply::Bulk(text) = reply else { return Err(unexpected(reply)) };
    let count = str::from_utf8(text)?.lines().find_map(|line| line.strip_prefix("pawl_shards:"));
    Ok(count.ok_or_else(|| unexpected(reply))?.parse()?)
}

/// The next cursor and the keys in a reply to `PAWL.SCAN`.
fn page(reply: Reply) -> Result<(u64, Vec<Vec<u8>>)> {
    let Reply::Array(mut items) = reply.clone() else { return Err(unexpected(reply)) };
    let (Some(Reply::Bulk(cursor)), Some(Reply::Array(keys))) = (items.next(), items.next()) else {
        return Err(unexpected(reply));
    };
    let keys = keys.map(|key| match key {
        Reply::Bulk(key) => Ok(key.to_vec()),
        other => Err(unexpected(other)),
    });
    Ok((str::from_utf8(cursor)?.parse()?, keys.collect::<Result<_>>()?))
}
