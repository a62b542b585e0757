//! Why a shard does not serve, and what would bring it back.

use pawl_core::{Ledger, ShardId, ShardState, Standing, serving_peers};
use serde::Serialize;

use crate::survey::Survey;
use crate::words;

#[derive(PartialEq, Serialize)]
pub(super) struct Diagnosis {
    pub reason: String,
    pub remedy: String,
}

/// `None` for a shard that serves reads and writes.
pub(super) fn of(survey: &Survey, shard: ShardId, ledger: &Ledger) -> Option<Diagnosis> {
    let (quorums, reports) = (survey.folder.manifest.quorums, survey.reports(shard));
    let (replicas, read, write) = (quorums.replicas(), quorums.read(), quorums.write());
    let serving = serving_peers(&reports).1.len();
    let frozen = reports
        .iter()
        .filter(|(_, report)| matches!(report.standing, Standing::Fenced { intact: Some(_), .. }));

    let run = |name| {
        let command = words::command(name, &survey.folder.dir);
        if survey.has_write_quorum(shard) {
            format!("Run `{command}`.")
        } else {
            format!("Start the unreachable nodes, then run `{command}`.")
        }
    };
    let wait = || {
        if survey.has_write_quorum(shard) {
            "Replicas are recovering; there is nothing to do.".to_owned()
        } else {
            "Start or reconnect the unreachable nodes.".to_owned()
        }
    };
    let (reason, remedy) = match survey.state(shard) {
        ShardState::Serving => return None,
        ShardState::ReadOnly if serving >= write => (
            format!("fewer than {write} replicas have a disk that keeps up with writes"),
            "Free or mend the disks, or lighten the load.".to_owned(),
        ),
        ShardState::ReadOnly => {
            let edge = if serving == read { "; one more restart halts it" } else { "" };
            (
                format!("{serving} of {replicas} replicas serve, and writes need {write}{edge}"),
                wait(),
            )
        }
        _ if !ledger.is_initialised() => ("it has not been initialised".to_owned(), run("init")),
        _ if ledger.stopped().is_some() => ("it was stopped as planned".to_owned(), run("resume")),
        _ if frozen.count() >= read => {
            ("a stop has frozen it, and has not finished".to_owned(), run("resume"))
        }
        ShardState::Halted => (
            format!(
                "too many replicas restarted at once: {serving} of {replicas} can witness a \
                 recovery, and it takes {}",
                quorums.witnesses()
            ),
            run("salvage"),
        ),
        ShardState::Unavailable => {
            (format!("{serving} of {replicas} replicas serve, and reads need {read}"), wait())
        }
    };
    Some(Diagnosis { reason, remedy })
}
