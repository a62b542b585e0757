//! `pawl lost`.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::ensure;
use pawl_core::{Key, Record, ShardId};

use crate::caller::Caller;
use crate::fleet::Fleet;
use crate::histories::Histories;
use crate::output::{eprintln, println};
use crate::survey::{Contact, Survey};
use crate::{behind, words};

/// Print the keys of the registers whose current value is not known
///
/// Each key has a line. In it, a backslash is written as \\, and a byte that is not printable
/// UTF-8 as \xNN. Remarks go to standard error. It fails only if some shard cannot be judged.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's or the observer's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// Print what a history had of these registers before `pawl salvage --redo`, as lines for `pawl import`.
    /// 1 is the history that was being served, 2 is the latest that disagreed with it, and so on.
    /// It needs the folder that made that salvage
    #[arg(long, value_name = "HISTORY")]
    export: Option<NonZeroUsize>,
}

/// `as_json` gives a record's line of an export.
pub fn run(args: &Args, as_json: impl Fn(&Record) -> String) -> anyhow::Result<()> {
    let export = args
        .export
        .map(|it| Histories::read(&args.dir).map(|all| (all, it.get() - 1)))
        .transpose()?;
    let mut unknown = 0;
    let fleet = Fleet::look(&args.dir)?;
    behind::mention(&fleet)?;
    let mut survey = fleet.survey.clone();
    let nodes = survey.roster.manifest.node_ids();
    let mut callers = Vec::from_iter(nodes.map(|node| Caller::new(fleet.credential(), node)));
    let (mut output, mut unjudged) = (BufWriter::new(io::stdout().lock()), Vec::new());
    for shard in fleet.survey.roster.manifest.shard_ids() {
        let keys = lost_keys(&mut survey, &mut callers, shard);
        unjudged.extend(keys.is_none().then_some(shard));
        for key in keys.iter().flatten() {
            match export.as_ref().map(|(histories, history)| histories.of(key, *history)) {
                None => writeln!(output, "{}", escape(key))?,
                Some(Some(record)) => write!(output, "{}", as_json(record))?,
                Some(None) => unknown += 1,
            }
        }
    }
    output.flush()?;
    if unknown > 0 {
        eprintln!("This folder has no such history of {}.", words::registers(unknown));
    }
    ensure!(
        unjudged.is_empty(),
        "could not judge {}, for want of a read quorum that serves. See `{}`",
        words::list("shard", unjudged),
        words::command("status", &args.dir)
    );
    Ok(())
}

/// For the commands that leave shards serving, so that their success does not hide a loss.
pub(crate) fn mention(survey: &Survey) {
    let count = survey.roster.manifest.shard_ids().map(|shard| survey.lost_registers(shard)).sum();
    if count > 0 {
        println!(
            "No serving replica has the value of {}. `{}` lists the keys. After --redo, its --export gives their values.",
            words::registers(count),
            words::command("lost", &survey.roster.dir)
        );
    }
}

/// The registers of which every serving replica has only the bare tag. `None` if too few members answer.
fn lost_keys(survey: &mut Survey, callers: &mut [Caller], shard: ShardId) -> Option<BTreeSet<Key>> {
    let lists = survey.serving_replicas(shard).into_iter().filter_map(|node| {
        if survey.report(node, shard)?.lost == 0 {
            return Some(Vec::new());
        }
        callers[usize::from(node)].lost_keys(shard).unwrap_or_else(|error| {
            // Its other shards need not wait for it again.
            survey.record(node, Contact::Failed(error.to_string()));
            None
        })
    });
    let common = lists.map(BTreeSet::from_iter).reduce(|one, other| &one & &other);
    common.filter(|_| survey.has_witnesses(shard))
}

/// One line of text, and a different one for each key.
pub(crate) fn escape(key: &[u8]) -> String {
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("\\x{byte:02x}")));
    let character = |character: char| match character {
        '\\' => "\\\\".to_owned(),
        // Some readers take Unicode's own separators for the end of a line.
        _ if character.is_control() || matches!(character, '\u{2028}' | '\u{2029}') => {
            hex(character.to_string().as_bytes())
        }
        _ => character.to_string(),
    };
    let chunks = key.utf8_chunks();
    chunks
        .flat_map(|chunk| chunk.valid().chars().map(character).chain([hex(chunk.invalid())]))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_one_line_whatever_its_bytes() {
        assert_eq!(escape("m:{caf\u{e9}}:\"a b\"".as_bytes()), "m:{caf\u{e9}}:\"a b\"");
        assert_eq!(escape(b"a\r\n\x1b\xff\\x0a"), r"a\x0d\x0a\x1b\xff\\x0a");
        assert_eq!(escape("\u{2028}".as_bytes()), r"\xe2\x80\xa8");
    }
}
