//! `pawl import`

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, stdin};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pawl_operator::output::eprintln;
use pawl_resp::Refusal;

use super::line::Register;
use super::target::Target;
use super::window::{REGISTERS_AT_ONCE, Window};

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

    let client = args.target.connect_patiently()?;
    let [mut written, mut stale, mut lost, mut failed] = [0_usize; 4];
    let mut writes = Window::new(&client, REGISTERS_AT_ONCE, |key, result| {
        match result {
            Ok(_) => written += 1,
            Err(Refusal::Stale(_)) => stale += 1,
            Err(Refusal::Lost(_)) => lost += 1,
            Err(refusal @ (Refusal::OutOfMemory(_) | Refusal::Forbidden)) => {
                return Err(refusal.into());
            }
            Err(refusal) => {
                failed += 1;
                eprintln!(
                    "Gave up on {}: {refusal}",
                    key.expect("a write has a key").escape_ascii()
                );
            }
        }
        Ok(())
    });
    let read = each_register(progress("importing", size).wrap_read(input), |register| {
        let (shard, write) = register.into_write(&client)?;
        writes.push(shard, write)
    });
    // The lines before a bad one are imported all the same.
    let finished = writes.finish();
    finished.and(read).with_context(|| format!("stopped after importing {written} registers"))?;

    eprintln!("Imported {written} registers in {:.1?}.", started.elapsed());
    if stale > 0 {
        eprintln!("Left {stale} as they were: a higher version, or this one, is in force.");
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
