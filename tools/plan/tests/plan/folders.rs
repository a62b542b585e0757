use std::{fs, os::unix::fs::PermissionsExt};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_client::folder::ClientSettings;
use pawl_plan::node_dir;
use pawl_trust::{
    Addresses, Authority, BadSignature, Error, Manifest, Member, NodeFolder, Signable, Signed,
};
use serde_json::{Value, json};

use crate::{Cluster, use_racks};

/// Why node 0 will not start with this text in one of its files.
fn refusal(cluster: &Cluster, file: &str, text: &str) -> Error {
    let file = format!("node-0/{file}");
    let original = cluster.read(&file);
    cluster.write(&file, text);
    let outcome = NodeFolder::open(&node_dir(cluster.dir(), 0));
    cluster.write(&file, &original);
    outcome.err().unwrap_or_else(|| panic!("{file} was accepted:\n{text}"))
}

pub fn refusal_of_edit(cluster: &Cluster, file: &str, pointer: &str, value: Value) -> Error {
    let mut json: Value = serde_json::from_str(&cluster.read(&format!("node-0/{file}"))).unwrap();
    *json.pointer_mut(pointer).unwrap() = value;
    refusal(cluster, file, &json.to_string())
}

#[test]
fn the_host_cannot_edit_the_manifest_or_the_users() {
    let cluster = Cluster::planned_with(|args| use_racks(args, "aaabbbcc"));
    let manifest: Value = serde_json::from_str(&cluster.read("manifest.json")).unwrap();
    let reversed = |list: &str| {
        manifest["body"]["shards"][0][list].as_array().unwrap().iter().rev().cloned().collect()
    };
    for (file, pointer, value) in [
        ("manifest.json", "/body/insecure_clients", json!(true)),
        ("manifest.json", "/body/shards/0/rule", json!({"counted": {"write": 3}})),
        ("manifest.json", "/body/shards/0/notaries", reversed("notaries")),
        ("manifest.json", "/body/nodes/0/rack", json!("d")),
        ("manifest.json", "/body/shards/0/replicas", reversed("replicas")),
        ("manifest.json", "/body/nodes/1/key", json!("ab".repeat(32))),
        ("access.json", "/body/users/0/role", json!("writer")),
        ("access.json", "/body/serial", json!(99)),
    ] {
        let error = refusal_of_edit(&cluster, file, pointer, value);
        assert!(matches!(error, Error::Untrusted { cause: BadSignature::Forged, .. }), "{error}");
    }
}

#[test]
fn an_unsound_membership_does_not_load() {
    let cluster = Cluster::new();
    for (pointer, value, reason) in [
        ("/body/shards/7/rule", json!("by-rack"), "shard 7: quorums by rack need"),
        ("/body/shards/0/rule/counted/write", json!(2), "need not overlap"),
        ("/body/shards/0/replicas/0", json!(5), "names node 5"),
        ("/body/nodes/0/notary_only", json!(true), "cannot hold a replica"),
    ] {
        let error = refusal_of_edit(&cluster, "manifest.json", pointer, value);
        assert!(error.to_string().contains(reason), "{error}");
    }
}

#[test]
fn adding_a_node_changes_no_membership() {
    let manifest =
        Cluster::planned_with(|args| use_racks(args, "bbbcccdd")).node(0).manifest.clone();
    let mut grown = manifest.clone().into_body();
    grown.nodes.push(Member { rack: "a".into(), ..grown.nodes[0].clone() });
    let active = grown.active_node_ids().collect();
    grown.cells.as_mut().unwrap().seat(&active, |_, _| 0);
    let grown: Manifest = serde_json::from_value(json!(grown)).unwrap();
    assert_eq!(grown.memberships(), manifest.memberships());
}

#[test]
fn another_clusters_files_are_refused() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    for file in ["manifest.json", "access.json", "enclave.json"] {
        let error = refusal(&ours, file, &theirs.read(&format!("node-0/{file}")));
        assert!(error.to_string().contains("it belongs to cluster"), "{error}");
    }
    assert_ne!(*ours.node(0).manifest, *theirs.node(0).manifest);
}

#[test]
fn a_node_cannot_pose_as_another() {
    let cluster = Cluster::new();
    let renumbered = refusal_of_edit(&cluster, "enclave.json", "/node", json!(1));
    assert!(renumbered.to_string().contains("not the one that the manifest gives node 1"));
    let borrowed = refusal(&cluster, "certificate.pem", &cluster.read("node-1/certificate.pem"));
    assert!(borrowed.to_string().contains("not this node's"));
}

#[test]
fn damaged_and_later_files_get_a_clear_error() {
    let cluster = Cluster::new();
    for file in ["manifest.json", "access.json", "enclave.json", "addresses.toml"] {
        let text = cluster.read(&format!("node-0/{file}"));
        assert!(matches!(
            refusal(&cluster, file, &text[..text.len() / 2]),
            Error::Malformed { .. }
        ));
        let later = if file.ends_with("toml") { "format = 9" } else { r#"{"format": 9}"# };
        assert!(matches!(refusal(&cluster, file, later), Error::Format { found: 9, .. }));
    }
}

#[test]
fn a_signature_holds_for_one_purpose_cluster_and_operator() {
    #[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
    struct Stop(u64);
    #[derive(Debug, BorshSerialize, BorshDeserialize)]
    struct Erase(u64);
    impl Signable for Stop {
        const PURPOSE: &'static str = "stop";
    }
    impl Signable for Erase {
        const PURPOSE: &'static str = "erase";
    }
    let (ours, theirs) = (Cluster::new().operator(), Cluster::new().operator());
    let mut wire = borsh::to_vec(&ours.sign(Stop(7))).unwrap();
    let stop: Signed<Stop> = borsh::from_slice(&wire).unwrap();
    assert_eq!(stop.clone().verify(&ours.authority).unwrap().into_body().0, 7);

    let erase: Signed<Erase> = borsh::from_slice(&wire).unwrap();
    assert_eq!(erase.verify(&ours.authority).unwrap_err(), BadSignature::Forged);
    let other_operator = Authority { operator: theirs.authority.operator, ..ours.authority };
    assert_eq!(stop.verify(&other_operator).unwrap_err(), BadSignature::Forged);

    let other_cluster = Authority { cluster: theirs.authority.cluster, ..ours.authority };
    wire[..16].copy_from_slice(&other_cluster.cluster.0);
    let relabelled: Signed<Stop> = borsh::from_slice(&wire).unwrap();
    assert_eq!(relabelled.verify(&other_cluster).unwrap_err(), BadSignature::Forged);
}

#[test]
fn nodes_share_a_manifest_and_a_digest_key_but_no_sealing_key() {
    let cluster = Cluster::new();
    let (a, b) = (cluster.node(0), cluster.node(1));
    assert_eq!(*a.manifest, *b.manifest);
    assert_eq!(a.enclave.digest_key(), b.enclave.digest_key());
    assert_ne!(a.enclave.sealing_key(), b.enclave.sealing_key());
}

#[test]
fn secrets_are_for_their_owner_alone() {
    let cluster = Cluster::new();
    for file in ["node-0/enclave.json", "operator/keys.json", "clients/writer.password"] {
        let mode = fs::metadata(cluster.dir().join(file)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{file}");
    }
}

#[test]
fn addresses_may_be_rewritten() {
    let cluster = Cluster::new();
    let dir = node_dir(cluster.dir(), 0);
    let mut addresses = Addresses::load(&dir).unwrap();
    addresses.nodes[1].peer = "not-built-yet.example:9".parse().unwrap();
    addresses.nodes[2].peer = "[::1]:9".parse().unwrap();
    addresses.save(&dir).unwrap();
    assert_eq!(cluster.node(0).addresses, addresses.nodes);
    assert_eq!(addresses.nodes[2].peer.resolve().unwrap()[0].to_string(), "[::1]:9");
}

#[test]
fn a_clients_folder_names_its_cluster_even_if_release_0_5_wrote_it() {
    let cluster = Cluster::planned_with(|args| args.insecure_clients = true);
    let (dir, id) = (cluster.dir(), Some(cluster.operator().authority.cluster));
    let file = pawl_client::folder::ClusterFile::load(dir).unwrap();
    assert_eq!(file.cluster, id);
    pawl_client::folder::ClusterFile { cluster: None, ..file }.save(dir).unwrap();
    assert_eq!(ClientSettings::load(dir).unwrap().cluster, id);
}

#[test]
fn insecure_clients_need_no_tls_or_password() {
    let cluster = Cluster::planned_with(|args| args.insecure_clients = true);
    let client = ClientSettings::load(cluster.dir()).unwrap();
    assert!(client.tls.is_none() && client.password.is_none());
    assert!(cluster.node(0).client_tls.is_none());
}
