//! `pawl certificate`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pawl_core::{NodeId, Subject};
use pawl_plan::{Missed, NEXT_REQUEST, OperatorFolder, REQUEST};
use time::OffsetDateTime;

use crate::fleet::Fleet;
use crate::output::println;
use crate::{key_reports, words};

/// Reissue the certificate that a node shows to clients, after it has moved to another machine,
/// or install those that your own authority has issued
///
/// If the node does not answer at its old host, and that is not among the names given, the first name
/// becomes its address, and the other nodes are told. Make sure that the old machine is off
/// before the new one starts: two running copies of one node can give stale reads.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// The node's number
    #[arg(long, value_name = "I", required_unless_present = "install")]
    node: Option<NodeId>,
    /// A name or address that clients reach it by; may be repeated
    #[arg(long = "host", value_name = "HOST", required_unless_present = "install")]
    hosts: Vec<String>,
    /// Check certificates from your own authority, and put each in its node's folder. A file has one
    /// node's certificate, and any intermediate ones
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["node", "hosts"])]
    install: Vec<PathBuf>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    match args.node {
        Some(node) => reissue(&args.dir, node, &args.hosts),
        None => install(&OperatorFolder::open(&args.dir)?, &args.install),
    }
}

/// Installs none unless all are sound.
fn install(folder: &OperatorFolder, files: &[PathBuf]) -> anyhow::Result<()> {
    let checked: Result<Vec<_>, _> = files.iter().map(|it| folder.check_certificate(it)).collect();
    let (checked, mut changes) = (checked?, vec![Missed::BeginningOfRotation]);
    // A copy that has missed the end of a rotation needs the new keys' certificates to finish it too.
    changes.extend(checked.iter().any(|it| it.is_outgoing).then_some(Missed::EndOfRotation));
    let reports = key_reports::of_running_nodes(&folder.dir)?;
    key_reports::refuse_if_behind(folder, &reports, &changes)?;
    for (certificate, report) in checked.iter().filter_map(|it| Some((it, reports.get(&it.node)?)))
    {
        let node = certificate.node;
        let dropped = &folder.missed_hosts(node, report) - &certificate.hosts;
        ensure!(
            dropped.is_empty(),
            "this copy of the operator's folder is behind: node {node} shows a certificate for {}, which \
             the new one lacks. Nothing was installed.\n  Use the newest copy, or make a new request with \
             `{} --node {node}` and a --host for each name.\n  If this copy took the name off, first \
             give the node its certificate.pem.",
            Vec::from_iter(dropped).join(", "),
            words::command("certificate", &folder.dir)
        );
    }
    for certificate in checked {
        certificate.install()?;
        let expiry = OffsetDateTime::from_unix_timestamp(certificate.expiry.try_into()?)?.date();
        println!("Wrote {}, which expires on {expiry}.", certificate.path.display());
    }
    println!(
        "Copy each into its node's own folder, if that is elsewhere. No node needs a restart."
    );
    Ok(())
}

fn reissue(dir: &Path, node: NodeId, hosts: &[String]) -> anyhow::Result<()> {
    let (folder, hosts) =
        (OperatorFolder::open(dir)?, Vec::from_iter(hosts.iter().map(String::as_str)));
    // The node's whole folder may be about to go to a new machine.
    let changes = [key_reports::ROTATIONS, &[Missed::ForgottenDiskKeys]].concat();
    key_reports::refuse_if_behind(&folder, &key_reports::of_running_nodes(dir)?, &changes)?;
    let written = folder.reissue_certificate(node, &hosts)?;
    folder.restore_node_folder(node)?;
    for path in written {
        let advice = if path.ends_with(REQUEST) || path.ends_with(NEXT_REQUEST) {
            how_to_install(dir)
        } else {
            "Copy it into the node's folder before the node starts.".into()
        };
        println!("Wrote {}. {advice}", path.display());
    }

    let listed = folder.addresses[usize::from(node)].client.host.as_str();
    if folder.manifest.is_retired(node) {
        return Ok(());
    }
    let connect = || Fleet::connect_to_sign(dir, Subject::Cluster);
    if !hosts.contains(&listed) {
        let fleet = connect().context(
            "the node's new address cannot be signed now, so correct addresses.toml here and on every node",
        )?;
        if fleet.survey.status(node).is_err() {
            return relocate(fleet, node, listed, hosts[0]);
        }
        println!("Node {node} still answers at {listed}, so its address was not changed.");
    } else if let Some(old) = folder.published_host(node).filter(|it| !hosts.contains(&it.as_str()))
    {
        match connect() {
            Ok(fleet) => return relocate(fleet, node, &old, listed),
            Err(cause) => println!(
                "The other nodes were not told of {listed}, so each needs it in its addresses.toml: {cause:#}"
            ),
        }
    }
    Ok(())
}

fn relocate(mut fleet: Fleet, node: NodeId, old: &str, new: &str) -> anyhow::Result<()> {
    fleet.sign_unconfirmed(|folder| folder.relocate(node, new))?;
    println!(
        "Node {node} has moved from {old} to {new}. The other nodes need no edit and no restart.\n\
         Back up the operator's folder, and give the proxies the new clients/cluster.json."
    );
    Ok(())
}

/// For a request that has just been written.
pub(crate) fn how_to_install(dir: &Path) -> String {
    format!(
        "Have your authority sign it, and run `{} --install FILE`.",
        words::command("certificate", dir)
    )
}
