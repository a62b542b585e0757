//! A folder that was planned before there were notaries.

use std::{fs, path::Path};

use pawl_client::folder::ClientSettings;
use pawl_core::QuorumRule;
use pawl_plan::{OperatorFolder, node_dir};
use pawl_trust::{BadSignature, Error, NodeFolder};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{Cluster, folders::refusal_of_edit};

pub const OLD_PLAN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1");

#[test]
fn an_old_plan_keeps_its_replicas_and_counted_quorums() {
    let dir = Path::new(OLD_PLAN);
    let manifest = NodeFolder::open(&node_dir(dir, 0)).unwrap().manifest.clone().into_body();
    let file: Value =
        serde_json::from_slice(&fs::read(dir.join("manifest.json")).unwrap()).unwrap();
    let placement: Vec<_> = manifest.memberships().iter().map(|shard| shard.replicas()).collect();
    assert_eq!(json!(placement), file["body"]["placement"]);
    for shard in manifest.memberships() {
        assert_eq!(shard.rule(), QuorumRule::Counted { write: 3 });
        assert!(shard.notaries().is_empty());
    }
    assert_eq!(manifest.nodes[4].rack, "e.example");
    assert!(manifest.nodes.iter().all(|node| !node.notary_only));

    assert_eq!(*OperatorFolder::open(dir).unwrap().manifest, manifest);
    assert_eq!(ClientSettings::load(dir).unwrap().tls.is_none(), manifest.insecure_clients);
}

#[test]
fn an_old_manifest_cannot_be_edited() {
    let copy = Cluster(TempDir::new().unwrap());
    fs::create_dir(node_dir(copy.dir(), 0)).unwrap();
    for file in fs::read_dir(node_dir(Path::new(OLD_PLAN), 0)).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), node_dir(copy.dir(), 0).join(file.file_name())).unwrap();
    }
    copy.node(0);
    for (pointer, value) in [
        ("/body/quorums/write", json!(4)),
        ("/body/placement/0", json!([5, 4, 3, 2, 1])),
        ("/body/nodes/1/rack", json!("r9")),
    ] {
        let error = refusal_of_edit(&copy, "manifest.json", pointer, value);
        assert!(matches!(error, Error::Untrusted { cause: BadSignature::Forged, .. }), "{error}");
    }
}

/// The old release checks this number first, and refuses any but 1 as a format it cannot read.
#[test]
fn a_new_manifest_has_a_later_format() {
    let file: Value = serde_json::from_str(&Cluster::new().read("manifest.json")).unwrap();
    assert_eq!(file["format"], 6);
}
