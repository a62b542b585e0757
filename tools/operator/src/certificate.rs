//! `pawl certificate`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pawl_core::{NodeId, Subject};
use pawl_plan::{KeyReports, NEXT_REQUEST, OperatorFolder, REQUEST};
use time::OffsetDateTime;

use crate::fleet::Fleet;
use crate::output::println;
use crate::{behind, key_reports, words};

/// Reissue the certificates that nodes show to clients, for a node's new host name or a load balancer's name,
/// or install those that your own authority has issued
///
/// A certificate keeps the names that it has, but for the host that its node has left.
///
/// If the node does not answer at its old host, and that is not given with --host, the first --host
/// becomes its address, and the other nodes are told. Make sure that the old machine is off
/// before the new one starts: two running copies of one node can give stale reads.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// The node's number [default: every node]
    #[arg(long, value_name = "I")]
    node: Option<NodeId>,
    /// The name or address of the node's new machine; may be repeated
    #[arg(long = "host", value_name = "HOST", group = "change", requires = "node")]
    hosts: Vec<String>,
    /// Add a name by which clients connect, such as a load balancer's. No node moves; may be repeated
    #[arg(long = "name", value_name = "NAME", group = "change")]
    names: Vec<String>,
    /// Take a name off, which cuts off the clients that use it; may be repeated
    #[arg(long = "drop-name", value_name = "NAME", group = "change")]
    dropped: Vec<String>,
    /// Check certificates from your own authority, and put each in its node's folder. A file has one
    /// node's certificate, and any intermediate ones
    #[arg(long, value_name = "FILE", num_args = 1.., group = "change")]
    #[arg(conflicts_with_all = ["node", "hosts", "names", "dropped"])]
    install: Vec<PathBuf>,
    /// Go on though too few nodes answer to show that this is the newest copy of the operator's folder
    #[arg(long)]
    accept_old_folder: bool,
}

const COPY: &str =
    "Copy it into the node's own folder, if that is elsewhere. No node needs a restart.";

/// A node's move from one host to another.
struct Journey {
    old: String,
    new: String,
}

/// A certificate may be needed to bring a cluster back, so this goes on with too few nodes to sign anything.
struct Command {
    fleet: Fleet,
    can_sign: anyhow::Result<()>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let folder = OperatorFolder::open(&args.dir)?;
    let only_writes = !args.install.is_empty() && folder.rotation().is_none();
    let command = match (!only_writes).then(|| Fleet::connect_to_sign(&args.dir, Subject::Cluster))
    {
        Some(Ok(mut fleet)) => {
            behind::refuse_if_shut_out(&mut fleet)?;
            fleet.is_taken_for_newest = args.accept_old_folder;
            Command { fleet, can_sign: Ok(()) }
        }
        other => Command {
            fleet: behind::look_with_keys(&args.dir)?,
            can_sign: other.transpose().map(drop),
        },
    };
    if !args.accept_old_folder {
        behind::refuse_if_unchecked(&command.fleet)?;
    }
    if args.install.is_empty() { command.reissue(args) } else { command.install(&args.install) }
}

impl Command {
    /// Installs none unless all are sound.
    fn install(mut self, files: &[PathBuf]) -> anyhow::Result<()> {
        let (folder, reports) =
            (self.fleet.folder().clone(), key_reports::of_present_nodes(&self.fleet));
        behind::refuse_by(&self.fleet, &reports, &[])?;
        let checked = files.iter().map(|it| folder.check_certificate(it));
        let checked = checked.collect::<Result<Vec<_>, _>>()?;
        // A node may have been given its file first.
        let new =
            checked.iter().filter(|it| !reports.get(&it.node).is_some_and(|at| it.is_shown_in(at)));
        behind::refuse_by(&self.fleet, &reports, &Vec::from_iter(new.map(|it| it.node)))?;
        self.claim_any_rotation()?;
        for certificate in checked {
            folder.install_certificate(&certificate)?;
            let expiry =
                OffsetDateTime::from_unix_timestamp(certificate.expiry.try_into()?)?.date();
            println!("Wrote {}, which expires on {expiry}.", certificate.path.display());
        }
        println!(
            "Copy each into its node's own folder, if that is elsewhere. No node needs a restart."
        );
        Ok(())
    }

    fn reissue(mut self, args: &Args) -> anyhow::Result<()> {
        let (folder, newest) = (self.fleet.folder().clone(), &self.fleet.survey.roster.manifest);
        let named = args.node.map(|it| vec![folder.manifest.node_named(it)]);
        let nodes = named.unwrap_or_else(|| newest.active_node_ids().collect());
        let reports = behind::refuse_old_keys(&self.fleet, &nodes)?;
        let mut drafts = Vec::new();
        for node in nodes {
            folder.check_can_certify(node)?;
            let journey = self.journey(node, &args.hosts, &reports)?;
            drafts.push((node, names(&folder, node, args, &reports)?, journey));
        }
        self.claim_any_rotation()?;
        for (node, mut names, journey) in drafts {
            let write = |names: &[String]| {
                folder.reissue_certificate(node, &Vec::from_iter(names.iter().map(String::as_str)))
            };
            let written = write(&names)?;
            folder.restore_node_folder(node)?;
            for path in written {
                let is_request = path.ends_with(REQUEST) || path.ends_with(NEXT_REQUEST);
                let advice = if is_request { how_to_install(&args.dir) } else { COPY.into() };
                println!("Wrote {}. {advice}", path.display());
            }
            // Until the move is signed, clients may dial either host.
            if let Some(Journey { old, new }) = journey
                && self.relocate(node, &old, &new)?
                && !args.names.contains(&old)
            {
                names.retain(|it| *it != old);
                write(&names)?;
            }
        }
        Ok(())
    }

    fn journey(
        &self,
        node: NodeId,
        hosts: &[String],
        reports: &KeyReports,
    ) -> anyhow::Result<Option<Journey>> {
        let folder = self.fleet.folder();
        let listed = folder.addresses[usize::from(node)].client.host.clone();
        let Some(new) = hosts.first().filter(|_| !folder.manifest.is_retired(node)) else {
            return Ok(None);
        };
        if hosts.contains(&listed) {
            // The operator has put the new host in addresses.toml.
            let old = folder.published_host(node).filter(|it| !hosts.contains(it));
            return Ok(old.map(|old| Journey { old, new: listed }));
        }
        if self.fleet.survey.status(node).is_ok() {
            println!(
                "Node {node} still answers at {listed}, so it keeps that address and that name."
            );
            return Ok(None);
        }
        let mut others = folder.manifest.active_node_ids().filter(|&it| it != node);
        ensure!(
            !others.any(|it| folder.aliases_of(it, reports).contains(new)),
            "{new} is a name of other nodes, so node {node} cannot move there. Nothing was changed.\n  \
             To add it to the certificate, give it with --name."
        );
        Ok(Some(Journey { old: listed, new: new.clone() }))
    }

    /// Says whether the move has been signed.
    fn relocate(&mut self, node: NodeId, old: &str, new: &str) -> anyhow::Result<bool> {
        if let Err(cause) = std::mem::replace(&mut self.can_sign, Ok(())) {
            if self.fleet.folder().addresses[usize::from(node)].client.host != new {
                return Err(cause).context(
                    "the node's new address cannot be signed now, so correct addresses.toml here and on every node",
                );
            }
            println!(
                "The other nodes were not told of {new}, so each needs it in its addresses.toml: {cause:#}"
            );
            return Ok(false);
        }
        self.fleet.sign_unconfirmed(|folder| folder.relocate(node, new))?;
        println!(
            "Node {node} has moved from {old} to {new}. The other nodes need no edit and no restart.\n\
             Back up the operator's folder, and give the proxies the new clients/cluster.json."
        );
        Ok(true)
    }

    /// Without that, another copy may go on with the rotation. This one is then refused, and so misleads nobody.
    fn claim_any_rotation(&mut self) -> anyhow::Result<()> {
        if self.can_sign.is_ok() { behind::claim_any_rotation(&mut self.fleet) } else { Ok(()) }
    }
}

/// The hosts that were given come first, since a request takes its common name from the first.
fn names(
    folder: &OperatorFolder,
    node: NodeId,
    args: &Args,
    reports: &KeyReports,
) -> anyhow::Result<Vec<String>> {
    let own = &folder.addresses[usize::from(node)].client.host;
    let needed = [Some(own.clone()), folder.published_host(node)];
    let needed = Vec::from_iter(args.hosts.iter().cloned().chain(needed.into_iter().flatten()));
    if let Some(name) =
        args.dropped.iter().find(|it| needed.contains(it) || args.names.contains(it))
    {
        anyhow::bail!(
            "{name} cannot be dropped: clients dial node {node} there. Nothing was changed"
        );
    }
    // A node that is away cannot show the names that another copy of the folder has given it.
    let shared = (!reports.contains_key(&node)).then(|| folder.shared_names(reports));
    let kept = &folder.names_of(node) | &shared.unwrap_or_default();
    let all = needed.into_iter().chain(args.names.iter().cloned()).chain(kept);
    let mut seen = BTreeSet::from_iter(args.dropped.iter().cloned());
    Ok(all.filter(|it| seen.insert(it.clone())).collect())
}

/// For a request that has just been written.
pub(crate) fn how_to_install(dir: &Path) -> String {
    format!(
        "Have your authority sign it, and run `{} --install FILE`.",
        words::command("certificate", dir)
    )
}
