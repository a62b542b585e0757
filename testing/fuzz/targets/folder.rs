//! A host's edits to one file of a plan, which is then opened by whoever reads that file. What is
//! signed must come out as it was signed, or not at all.

#![no_main]

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use pawl_client::folder::ClientSettings;
use pawl_fuzz::samples::PLAN;
use pawl_fuzz::{Edit, edited};
use pawl_plan::{OperatorFolder, open_observer};
use pawl_trust::{Manifest, NodeFolder};

/// A copy of the manifest of `OLD_PLAN`, which is in the first format.
const OLD_MANIFEST: &str = "old-manifest.json";
const OLD_PLAN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/plan/tests/format-1");

const FILES: [(&str, fn()); 15] = [
    (OLD_MANIFEST, open_old_manifest),
    ("node-0/manifest.json", open_as_node),
    ("node-0/access.json", open_as_node),
    ("node-0/addresses.toml", open_as_node),
    ("node-0/certificate.pem", open_as_node),
    ("node-0/enclave.json", open_as_node),
    ("node-0/state/manifest.json", restart),
    ("node-0/state/access.json", restart),
    ("clients/cluster.json", open_as_client),
    ("clients/ca.pem", open_as_client),
    ("clients/writer.password", open_as_client),
    ("addresses.toml", open_as_client),
    ("operator/keys.json", || drop(OperatorFolder::open(&PLAN.dir))),
    ("observer/observer-key.json", || drop(open_observer(&PLAN.dir.join("observer")))),
    ("observer/manifest.json", || drop(open_observer(&PLAN.dir.join("observer")))),
];

libfuzzer_sys::fuzz_target!(init: copy_old_manifest(), |input: (u8, Vec<Edit>)| {
    let (name, open) = FILES[usize::from(input.0) % FILES.len()];
    // What a node saves in its state folder is a copy of what it was given.
    let genuine = fs::read(PLAN.dir.join(name.replace("state/", ""))).unwrap();
    let file = edited(&genuine, input.1);
    if file.len() < 1 << 16 {
        fs::write(PLAN.dir.join(name), file).unwrap();
        open();
        fs::write(PLAN.dir.join(name), genuine).unwrap();
    }
});

fn copy_old_manifest() {
    fs::copy(Path::new(OLD_PLAN).join("manifest.json"), PLAN.dir.join(OLD_MANIFEST)).unwrap();
}

fn open_old_manifest() {
    static OLD: LazyLock<OperatorFolder> =
        LazyLock::new(|| OperatorFolder::open(Path::new(OLD_PLAN)).unwrap());
    if let Ok(manifest) = Manifest::load(&PLAN.dir.join(OLD_MANIFEST), &OLD.authority) {
        assert!(*manifest == *OLD.manifest);
    }
}

fn open_as_node() {
    if let Ok(node) = NodeFolder::open(&PLAN.dir.join("node-0")) {
        assert_genuine(&node);
    }
}

fn restart() {
    assert_genuine(&NodeFolder::open(&PLAN.dir.join("node-0")).expect("damage stops no start"));
}

fn assert_genuine(node: &NodeFolder) {
    assert!(*node.manifest == *PLAN.manifest && *node.access == *PLAN.access);
    assert!(node.node == 0 && node.client_tls.is_some());
}

fn open_as_client() {
    if let Ok(settings) = ClientSettings::load(&PLAN.dir) {
        settings.addresses.iter().for_each(|address| drop(settings.start_tls(address)));
    }
}

/// Opening a node's folder leaks its source of random numbers, on purpose: a node does it once.
#[unsafe(no_mangle)]
extern "C" fn __lsan_is_turned_off() -> i32 {
    1
}
