//! Asks the nodes which keys they use, so that an old copy of the operator's folder hands out no others.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;

use anyhow::bail;
use pawl_core::NodeId;
use pawl_plan::{Missed, OperatorFolder};
use pawl_trust::KeyReport;

use crate::caller::Caller;
use crate::fleet::Fleet;
use crate::output::println;
use crate::words;

/// What spoils the keys that a folder makes, and the `clients` folder that it writes.
pub(crate) const ROTATIONS: &[Missed] =
    &[Missed::BeginningOfRotation, Missed::ChangeOfAuthority, Missed::EndOfRotation];

/// What spoils the files in a folder's `node-I`, in the order in which a copy can catch up.
const OLD_FILES: &[Missed] = &[
    Missed::ChangeOfAuthority,
    Missed::EndOfRotation,
    Missed::ForgottenDiskKeys,
    Missed::NewCertificate,
];

/// A node is left out until it has answered.
pub(crate) type Reports = BTreeMap<NodeId, KeyReport>;

#[derive(Default)]
pub(crate) struct KeyCallers(BTreeMap<NodeId, Caller>);

impl KeyCallers {
    /// Asks each of them once.
    pub fn ask(&mut self, fleet: &Fleet, nodes: impl Iterator<Item = NodeId>) -> Reports {
        let credential = fleet.credential();
        let asked = thread::scope(|scope| {
            let asking = Vec::from_iter(nodes.map(|node| {
                let mut caller =
                    self.0.remove(&node).unwrap_or_else(|| Caller::new(credential, node));
                caller.credential = credential.clone();
                scope.spawn(move || (node, caller.keys().ok().flatten(), caller))
            }));
            Vec::from_iter(asking.into_iter().map(|it| it.join().expect("no caller panics")))
        });
        let mut reports = Reports::new();
        for (node, report, caller) in asked {
            self.0.insert(node, caller);
            reports.extend(report.map(|it| (node, it)));
        }
        reports
    }
}

/// Of the nodes that have answered the fleet's survey.
pub(crate) fn of_present_nodes(fleet: &Fleet) -> Reports {
    KeyCallers::default().ask(fleet, fleet.survey.present().map(|(node, _)| node))
}

/// For a command that needs no node. Those that have shut this folder out give it no report.
pub(crate) fn of_running_nodes(dir: &Path) -> anyhow::Result<Reports> {
    let mut fleet = Fleet::look(dir)?;
    fleet.refuse_if_shut_out(|survey| survey.present().count())?;
    Ok(of_present_nodes(&fleet))
}

/// For a command that makes a key, or writes the `clients` folder.
pub(crate) fn check_rotations(fleet: &Fleet) -> anyhow::Result<()> {
    check_rotations_by(fleet.folder(), &of_present_nodes(fleet))
}

pub(crate) fn check_rotations_by(folder: &OperatorFolder, reports: &Reports) -> anyhow::Result<()> {
    refuse_if_behind(folder, reports, ROTATIONS)?;
    Ok(folder.learn_client_keys(reports)?)
}

pub(crate) fn refuse_if_behind(
    folder: &OperatorFolder,
    reports: &Reports,
    changes: &[Missed],
) -> anyhow::Result<()> {
    for &missed in changes {
        let witnesses = folder.witnesses_of(missed, reports);
        if witnesses.is_empty() {
            continue;
        }
        if missed == Missed::BeginningOfRotation {
            // Its remedy hands out this folder's files, so nothing else in them may be old.
            refuse_if_behind(folder, reports, OLD_FILES)?;
        }
        if missed == Missed::NewCertificate {
            for request in folder.learn_hosts(reports)? {
                println!("Added the hosts of the node's certificate to {}.", request.display());
            }
        }
        let run = |step| format!("first run `{}`", words::command(step, &folder.dir));
        // The next one was issued with the present one, and the end of the rotation hands it out.
        let certificates = if folder.rotation().is_some() && !folder.is_finishing_rotation() {
            "certificate.pem and any next-certificate.pem"
        } else {
            "certificate.pem"
        };
        let (sign, remedy) = match missed {
            Missed::BeginningOfRotation => (
                "another copy has begun a rotation, whose keys have reached",
                "if that is lost, first give those nodes the files in this one's node-I".into(),
            ),
            Missed::ChangeOfAuthority => (
                "its rotation has ended under another authority at",
                run("rotate-keys") + " with that one's --authority FILE, or --cluster-authority",
            ),
            Missed::EndOfRotation => {
                ("it still has keys that a rotation has shut out at", run("rotate-keys --finish"))
            }
            Missed::ForgottenDiskKeys => (
                "it still has disk keys that were dropped at",
                run("rotate-keys --forget-disk-keys"),
            ),
            Missed::NewCertificate => (
                "its certificate is older, or names fewer hosts, than the one shown by",
                format!(
                    "first copy {certificates} from each of those nodes into this one's node-I"
                ),
            ),
        };
        bail!(
            "this copy of the operator's folder is behind: {sign} {}. No key was changed.\n  \
             Use the newest copy, or {remedy}.",
            words::list("node", witnesses)
        );
    }
    Ok(())
}
