//! Keeping the `clients` folder from trusting the nodes that have been retired.

use std::collections::BTreeSet;

use anyhow::ensure;
use pawl_core::NodeId;
use pawl_plan::OperatorFolder;

use crate::output::println;
use crate::{behind, words};

/// Release 0.2 wrote nothing there at a retirement, and an old copy of the folder has missed some.
pub(crate) fn renew(folder: &OperatorFolder) -> anyhow::Result<()> {
    let manifest = &folder.manifest;
    let retired = Vec::from_iter(manifest.node_ids().filter(|&node| manifest.is_retired(node)));
    let fleet = behind::look_with_keys(&folder.dir);
    if let Err(behind) = fleet.and_then(|it| behind::refuse_old_keys(&it, &[])) {
        println!("Do not hand out this folder's clients/ca.pem, since {behind}");
    } else if !retired.is_empty() {
        folder.publish_addresses()?;
        explain(folder, &words::list("node", retired), &BTreeSet::new())?;
    }
    Ok(())
}

/// Says what the clients need, now that the folder shuts these nodes out.
/// Fails if it cannot shut out one of those that are `leaving` now.
pub(crate) fn explain(
    folder: &OperatorFolder,
    nodes: &str,
    leaving: &BTreeSet<NodeId>,
) -> anyhow::Result<()> {
    if folder.manifest.insecure_clients {
        return Ok(());
    }
    println!(
        "Give every client the new clients/ca.pem and clients/cluster.json. Until it has them, it \
         trusts the certificate of {nodes}.\nA client in Java also needs the settings in docs/clients.md."
    );
    if folder.has_company_authority() {
        println!(
            "Stock clients go on trusting it until your own authority's revocation reaches them."
        );
    }
    if folder.may_have_nameless_certificates()? {
        println!(
            "Only the library and the proxy can refuse a certificate that release 0.2 issued."
        );
    }
    let unknown = folder.unrefusable_nodes()?;
    ensure!(
        !folder.has_company_authority() || unknown.iter().all(|it| !leaving.contains(it)),
        "the library and the proxy still trust {}, whose key this folder lacks.\n  Put back its \
         node-I/enclave.json and run this again, or change the authority with `pawl rotate-keys`.",
        words::list("node", unknown)
    );
    if !unknown.is_empty() {
        println!(
            "The library and the proxy cannot refuse {}, whose key this folder lacks. Put back its node-I/enclave.json, and run \
             `pawl retire` for it again.",
            words::list("node", unknown)
        );
    }
    Ok(())
}
