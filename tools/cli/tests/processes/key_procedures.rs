//! The procedures of `docs/keys.md`, as an operator follows them from any copy of the folder.

use std::fs;
use std::path::Path;
use std::process::Output;

use pawl_chaos::cluster::Cluster;
use pawl_client::folder::ClusterFile;
use pawl_plan::OperatorFolder;
use pawl_trust::NodeFolder;
use tempfile::TempDir;

use crate::company_authority::{NEW_KEY, SIGNS, openssl};
use crate::rotation::{BEGIN, FINISH, copy_node_files, operate_in};
use crate::support::*;

pub const FORGET: &str = "rotate-keys --forget-disk-keys --yes";

pub const TAKE_OVER: &str = "rotate-keys --accept-old-folder --yes";

pub struct Company(TempDir);

impl Company {
    pub fn new() -> Company {
        let office = tempfile::tempdir().unwrap();
        let files = "-keyout root.key -out root.pem";
        openssl(
            office.path(),
            &format!("req -x509 {NEW_KEY} {SIGNS} -days 900 -subj /CN=root {files}"),
        );
        Company(office)
    }

    pub fn flag(&self) -> String {
        format!("--authority {}/root.pem", self.0.path().display())
    }

    pub fn sign(&self, dir: &Path, node: usize, request: &str, days: u32) -> String {
        let request = format!("{}/node-{node}/{request}", dir.display());
        let words = "-copy_extensions copy -CA root.pem -CAkey root.key -out signed.pem";
        openssl(self.0.path(), &format!("x509 -req -in {request} -days {days} {words}"));
        format!("{}/signed.pem", self.0.path().display())
    }

    pub fn install(&self, dir: &Path, node: usize, request: &str, days: u32) {
        exits(0, dir, &format!("certificate --install {}", self.sign(dir, node, request, days)));
    }

    pub fn renew(&self, cluster: &Cluster, dir: &Path, node: usize, days: u32) {
        self.install(dir, node, "certificate.csr", days);
        deliver_certificate(cluster, dir, node);
    }

    pub fn rotate(&self, cluster: &Cluster, dir: &Path) -> Result<(), String> {
        self.begin_rotation(cluster, dir)?;
        see_through(cluster, dir, FINISH)
    }

    pub fn begin_rotation(&self, cluster: &Cluster, dir: &Path) -> Result<(), String> {
        see_through(cluster, dir, &format!("{BEGIN} {}", self.flag()))?;
        active_nodes(dir)
            .into_iter()
            .for_each(|node| self.install(dir, node, "next-certificate.csr", 90));
        Ok(())
    }
}

/// Runs a command, and gives the nodes their files whenever it waits for that.
pub fn see_through(cluster: &Cluster, dir: &Path, command: &str) -> Result<(), String> {
    for _ in 0..20 {
        let Output { status, stderr, .. } = operate_in(dir, command);
        match status.code() {
            Some(0) => return Ok(()),
            Some(3) if dir == cluster.dir() => {}
            Some(3) => active_nodes(dir)
                .into_iter()
                .for_each(|node| copy_node_files(dir, &cluster.dir(), node, None)),
            _ => return Err(String::from_utf8(stderr).unwrap()),
        }
    }
    panic!("`{command}` never ends");
}

pub fn deliver_certificate(cluster: &Cluster, dir: &Path, node: usize) {
    let chain = read(dir, &format!("node-{node}/certificate.pem"));
    fs::write(cluster.node_dir(node).join("certificate.pem"), &chain).unwrap();
    eventually("the new certificate", || shown_by(dir, node).contains(&chain));
}

/// Fails unless OpenSSL, in its strict mode, accepts the node with this folder's `ca.pem`.
pub fn shown_by(dir: &Path, node: usize) -> String {
    let address = &OperatorFolder::open(dir).unwrap().addresses[node].client;
    let checks = "-CAfile clients/ca.pem -x509_strict -verify_ip 127.0.0.1 -verify_return_error";
    openssl(dir, &format!("s_client -connect {address} {checks}"))
}

pub fn client_key(cluster: &Cluster, node: usize) -> String {
    let key = NodeFolder::open(&cluster.node_dir(node)).unwrap().enclave.client_key();
    key.public_key().unwrap().last_chunk::<65>().unwrap().map(|it| format!("{it:02x}")).concat()
}

pub fn banned_keys(dir: &Path) -> Vec<String> {
    serde_json::from_str::<ClusterFile>(&read(dir, "clients/cluster.json")).unwrap().retired_keys
}

pub fn active_nodes(dir: &Path) -> Vec<usize> {
    OperatorFolder::open(dir).unwrap().manifest.active_node_ids().map(usize::from).collect()
}

pub fn read(dir: &Path, file: &str) -> String {
    fs::read_to_string(dir.join(file)).unwrap()
}

pub fn exits(code: i32, dir: &Path, command: &str) -> String {
    let Output { status, stderr, .. } = operate_in(dir, command);
    let said = String::from_utf8(stderr).unwrap();
    assert_eq!(status.code(), Some(code), "{command}: {said}");
    said
}
