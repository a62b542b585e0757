//! `pawl import`

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, stdin};
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pawl_resp::client::Reply;

use super::connection::{Connection, Target, is_lost};
use super::lanes::{self, Lanes};
use super::line::{Register, write_reply};

#[derive(clap::Args)]
pub struct Args {
    /// A file is checked to its end before anything is written [default: standard input, which
    /// is imported up to its first bad line]
    file: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

/// Above any line that holds a register, even with every byte escaped.
const MAX_LINE_BYTES: u64 = 64 << 10;

pub fn run(args: Args) -> Result<()> {
    let started = Instant::now();
    let (input, size): (Box<dyn Read>, _) = match &args.file {
        None => (Box::new(stdin()), None),
        Some(path) => {
            let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
            let size = check(&file).context("nothing was imported")?;
            (Box::new(file), size)
        }
    };

    let [written, stale, lost] = [0; 3].map(AtomicUsize::new);
    let produce = |lanes: &mut Lanes<_>| {
        each_register(progress("importing", size).wrap_read(input), |register| {
            lanes.push(&register.key, register.write_command())
        })
    };
    let write = |connection: &mut Connection, commands: Vec<Vec<u8>>| {
        let counted = connection.insist(&commands, |reply| {
            let counter = match reply {
                Reply::Error(text) if text.starts_with(b"STALE") => &stale,
                _ if is_lost(&reply) => &lost,
                _ => write_reply(reply).map(|()| &written)?,
            };
            counter.fetch_add(1, Relaxed);
            Ok(())
        });
        counted.map(drop)
    };
    lanes::run(&args.target, produce, write)
        .with_context(|| format!("stopped after importing {} registers", written.load(Relaxed)))?;

    eprintln!("Imported {} registers in {:.1?}.", written.into_inner(), started.elapsed());
    if let stale @ 1.. = stale.into_inner() {
        eprintln!("Left {stale} as they were: a higher version, or this one, is in force.");
    }
    let lost = lost.into_inner();
    ensure!(
        lost == 0,
        "{lost} were refused, and their registers are still lost: it takes a higher version than \
         the lost one to mend them. `pawl lost` lists them"
    );
    Ok(())
}

/// Checks every line and returns the file's size, unless it is a pipe that can be read only once.
fn check(mut file: &File) -> Result<Option<u64>> {
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Ok(None);
    }
    each_register(progress("checking", Some(metadata.len())).wrap_read(file), |_| Ok(()))?;
    file.rewind()?;
    Ok(Some(metadata.len()))
}

fn each_register(input: impl Read, mut each: impl FnMut(Register) -> Result<()>) -> Result<()> {
    let mut input = BufReader::with_capacity(1 << 20, input);
    let mut line = Vec::new();
    for number in 1u64.. {
        line.clear();
        if input.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        let text = line.trim_ascii_end();
        if !text.is_empty() {
            each(Register::from_line(text).with_context(|| format!("line {number}"))?)?;
        }
    }
    Ok(())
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
