//! `pawl get`

use std::ffi::OsString;
use std::io::{Write, stdout};

use anyhow::{Context, Result, bail};
use pawl_core::{Operation, Outcome, Value};
use pawl_resp::Refusal;

use super::fields;
use super::line::{Line, Register};
use super::target::{Target, locate, run_once};

#[derive(clap::Args)]
pub struct Args {
    /// The register's name
    key: OsString,
    /// Print only this field of a hash. A whole hash is printed as a JSON object
    #[arg(long, value_name = "NAME", conflicts_with = "json")]
    field: Option<OsString>,
    /// Print a line for `pawl import`, which is safe for any bytes. It also shows the version, the
    /// user who wrote it, and when, in milliseconds since 1970
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

/// The read succeeded, and there is nothing to print.
#[derive(Debug, thiserror::Error)]
pub enum NoValue {
    #[error("that register holds no value")]
    Register,
    #[error("that hash has no such field")]
    Field,
}

pub fn run(args: Args) -> Result<()> {
    let client = args.target.connect()?;
    let name = args.key.as_encoded_bytes();
    let (shard, key) = locate(&client, name)?;
    let read = if args.json { Operation::Inspect { key } } else { Operation::Read { key } };
    let output = match run_once(&client, shard, read)? {
        Outcome::Inspected { record, user } => {
            let register = Some(Register::of(name, record.as_ref()));
            let time = record.and_then(|record| record.authorship().unix_millis());
            Line { register, user, time, ..Line::default() }.to_json().into_bytes()
        }
        read => {
            let value = Register::from_read(name, read).value;
            [show(value.ok_or(NoValue::Register)?, args.field)?, b"\n".into()].concat()
        }
    };
    Ok(stdout().write_all(&output)?)
}

fn show(value: Value, field: Option<OsString>) -> Result<Vec<u8>> {
    Ok(match (value, field) {
        (Value::String(bytes), None) => bytes.into(),
        (Value::String(_), Some(_)) => bail!(Refusal::WrongType),
        (Value::Hash(hash), Some(name)) => {
            hash.get(name.as_encoded_bytes()).ok_or(NoValue::Field)?.into()
        }
        (Value::Hash(hash), None) => {
            let text = fields::encode(&hash).0;
            serde_json::to_vec(&text.context("that hash is not all text: use --json or --field")?)?
        }
    })
}
