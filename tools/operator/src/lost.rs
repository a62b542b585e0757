//! `pawl lost`.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anstream::{eprintln, println};
use anyhow::ensure;
use pawl_core::{Key, NodeId, ShardId};

use crate::caller::Caller;
use crate::fleet::Fleet;
use crate::survey::{Contact, Survey};
use crate::words;

/// Print the keys of the registers whose current value is on no serving replica
///
/// Each key has a line. In it, a backslash is written as \\, and a byte that is not printable
/// UTF-8 as \xNN. Remarks go to standard error. It fails only if some shard cannot be judged.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's or the observer's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
}

/// What one shard's serving replicas lack.
#[derive(Default)]
struct Lists {
    replicas: Vec<NodeId>,
    /// For each key, how many of those replicas have only its bare tag.
    lacking: BTreeMap<Key, usize>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let fleet = Fleet::look(&args.dir)?;
    let caller = |node| Caller::new(fleet.credential(), node);
    let mut callers: Vec<_> = fleet.survey.roster.manifest.node_ids().map(caller).collect();
    let mut survey = fleet.survey;
    let mut output = BufWriter::new(io::stdout().lock());
    let (mut unjudged, mut incomplete, mut changing) = (Vec::new(), Vec::new(), Vec::new());
    for shard in survey.roster.manifest.shard_ids() {
        let lists = Lists::fetch(&mut survey, &mut callers, shard);
        if lists.replicas.is_empty() || !survey.has_witnesses(shard) {
            unjudged.push(shard);
            continue;
        }
        let lost: Vec<_> = lists.lacked_by_all().collect();
        for key in &lost {
            writeln!(output, "{}", escape(key))?;
        }
        let is_whole = lists.replicas.len() == survey.membership(shard).replicas().len();
        incomplete.extend((!lost.is_empty() && !is_whole).then_some(shard));
        changing.extend((lost.len() < lists.lacking.len()).then_some(shard));
    }
    output.flush()?;

    if !incomplete.is_empty() {
        eprintln!(
            "A replica of {} is away or recovering, and its disk may yet hold the values.",
            words::list("shard", incomplete)
        );
    }
    if !changing.is_empty() {
        eprintln!(
            "The replicas of {} are still comparing what they lack, so the list may change in a \
             few seconds.",
            words::list("shard", changing)
        );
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
            "No serving replica has the value of {}. `{}` lists the keys.",
            words::registers(count),
            words::command("lost", &survey.roster.dir)
        );
    }
}

impl Lists {
    fn fetch(survey: &mut Survey, callers: &mut [Caller], shard: ShardId) -> Lists {
        let mut lists = Lists::default();
        for node in survey.serving_replicas(shard) {
            let keys = match survey.report(node, shard) {
                Some(report) if report.lost == 0 => Ok(Some(Vec::new())),
                _ => callers[usize::from(node)].lost_keys(shard),
            };
            match keys {
                Ok(Some(keys)) => {
                    lists.replicas.push(node);
                    keys.into_iter().for_each(|key| *lists.lacking.entry(key).or_default() += 1);
                }
                Ok(None) => {}
                // Its other shards need not wait for it again.
                Err(error) => survey.record(node, Contact::Failed(error.to_string())),
            }
        }
        lists
    }

    fn lacked_by_all(&self) -> impl Iterator<Item = &Key> {
        let lost = self.lacking.iter().filter(|&(_, &count)| count == self.replicas.len());
        lost.map(|(key, _)| key)
    }
}

/// One line of text, and a different one for each key.
fn escape(key: &[u8]) -> String {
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

    #[test]
    fn a_register_is_not_lost_while_one_replica_has_its_value() {
        let lacking = [(Key::new(b"found"), 2), (Key::new(b"lost"), 3)].into();
        let lists = Lists { replicas: vec![0, 1, 4], lacking };
        assert!(lists.lacked_by_all().eq([&Key::new(b"lost")]));
    }
}
