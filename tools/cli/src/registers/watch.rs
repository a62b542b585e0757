//! `pawl watch`

use std::ffi::OsString;
use std::io::{ErrorKind, Write, stdout};
use std::time::Instant;

use anyhow::Result;
use pawl_client::{Change, Error};
use pawl_core::Value;

use super::line::{Line, Register};
use super::target::{Target, locate};

#[derive(clap::Args)]
pub struct Args {
    /// The registers' names
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<OsString>,
    /// Exit after this many lines
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let client = args.target.connect_patiently()?;
    let keys = Vec::from_iter(args.keys.iter().map(|key| key.as_encoded_bytes()));
    keys.iter().try_for_each(|key| locate(&client, key).map(drop))?;
    let mut watch = client.watch(keys)?;
    let (mut printed, mut reported) = (0, None);
    while args.count != Some(printed) {
        match client.wait(watch.changed()) {
            Ok(change) => match stdout().write_all(line(&change).as_bytes()) {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
                written => (printed, reported) = (written.map(|()| printed + 1)?, None),
            },
            Err(error @ (Error::Forbidden | Error::TooManyWatches)) => return Err(error.into()),
            Err(error) => {
                if reported.is_none_or(|at: Instant| at.elapsed().as_secs() >= 1) {
                    reported = Some(Instant::now());
                    eprintln!("warning: changes may be late, and the watch goes on: {error}");
                }
            }
        }
    }
    Ok(())
}

fn line(change: &Change) -> String {
    let string = change.value().map(|bytes| Value::String(bytes.into()));
    let value = string.or(change.fields().cloned().map(Value::Hash));
    let register = Register { key: change.key().into(), version: change.version(), value };
    Line { register: Some(register), ..Line::default() }.to_json()
}
