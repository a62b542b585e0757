//! Folders that are behind on keys or certificates: the operator's copies, and the nodes' own.

use std::fs;
use std::path::Path;
use std::process::Output;

use pawl_chaos::cluster::{Cluster, Disk};
use pawl_client::folder::ClusterFile;
use pawl_client::{Blocking, Config};
use pawl_plan::OperatorFolder;
use pawl_trust::{NodeFolder, PrivateKey, Roster};
use rand::prelude::*;
use rand::rngs::StdRng;
use tempfile::TempDir;

use crate::company_authority::{NEW_KEY, SIGNS, openssl};
use crate::logins::launch_secure;
use crate::rotation::{BEGIN, FINISH, copy_node_files, copy_of, operate_in};
use crate::support::*;

const FORGET: &str = "rotate-keys --forget-disk-keys --yes";

#[test]
fn a_copy_from_the_middle_of_a_rotation_hands_out_nothing_until_it_has_finished_too() {
    let cluster = launch_secure();
    succeeds(&cluster, BEGIN);
    let second = copy_of(&cluster.dir());
    succeeds(&cluster, FINISH);
    let reissue = "certificate --node 0 --host 127.0.0.1";
    for command in ["add", "retire --node 0 --yes", "observer", reissue] {
        assert_says(&exits(1, second.path(), command), "rotate-keys --finish");
    }

    // A dead node keeps it from finishing, but not from making that node's successor.
    cluster.kill(&[4]);
    assert_says(&exits(1, second.path(), FINISH), "has not heard from node 4");
    exits(0, second.path(), "add");
    let added = NodeFolder::open(&second.path().join("node-5")).unwrap();
    assert_eq!(added.authority, OperatorFolder::open(&cluster.dir()).unwrap().authority);
}

#[test]
fn a_copy_from_the_middle_of_a_rotation_does_not_offer_its_clients_folder() {
    let cluster = launch_secure();
    let retire = format!("retire --node {} --yes", cluster.add(&[]).unwrap());
    [&retire, BEGIN].iter().for_each(|it| drop(succeeds(&cluster, it)));
    let second = copy_of(&cluster.dir());
    succeeds(&cluster, FINISH);
    let said = operate_in(second.path(), "resume --accept-old-folder").stdout;
    assert_says(&String::from_utf8(said).unwrap(), "rotate-keys --finish");
}

#[test]
fn a_forgotten_disk_key_is_neither_handed_out_nor_taken_back() {
    let cluster = launch();
    [BEGIN, FINISH].iter().for_each(|it| drop(succeeds(&cluster, it)));
    let second = copy_of(&cluster.dir());
    see_through(&cluster, &cluster.dir(), FORGET).unwrap();
    assert_says(&exits(1, second.path(), BEGIN), "rotate-keys --forget-disk-keys");
    copy_node_files(second.path(), &cluster.dir(), 0, None);
    eventually("a refusal", || cluster.log(0).contains("a disk key that this node has dropped"));
    exits(0, second.path(), FORGET);
    see_through(&cluster, second.path(), BEGIN).unwrap();
}

#[test]
fn no_key_is_dropped_while_it_seals_a_disk() {
    let cluster = launch();
    succeeds(&cluster, BEGIN);
    let halfway = copy_of(&cluster.dir());
    succeeds(&cluster, FINISH);
    let desk = copy_of(&cluster.dir());
    cluster.kill(&[0]);
    copy_node_files(halfway.path(), &cluster.dir(), 0, None);
    cluster.restart(0, &Disk::Honest).unwrap();
    cluster.wait_until_whole().unwrap();
    exits(3, desk.path(), FORGET);
    assert_says(&read(desk.path(), "node-0/enclave.json"), "former_sealing_keys");

    OperatorFolder::open(desk.path()).unwrap().forget_disk_keys().unwrap();
    copy_node_files(desk.path(), &cluster.dir(), 0, None);
    eventually("a refusal", || cluster.log(0).contains("a key that still seals its disk"));
}

#[test]
fn a_node_with_files_from_the_middle_of_a_rotation_serves_only_once_it_shuts_out_the_old_operator()
{
    let cluster = launch();
    let old: serde_json::Value =
        serde_json::from_str(&read(&cluster.dir(), "operator/keys.json")).unwrap();
    let old: PrivateKey = serde_json::from_value(old["signing_key"].clone()).unwrap();
    succeeds(&cluster, BEGIN);
    let halfway = copy_of(&cluster.dir());
    succeeds(&cluster, FINISH);
    let desk = copy_of(&cluster.dir());
    cluster.kill(&[0]);

    let stale = NodeFolder::open(&halfway.path().join("node-0")).unwrap();
    let first_frame = link_to(&stale, 1).map(|mut link| link.receive::<pawl_wire::Frame>());
    assert!(!matches!(first_frame, Ok(Ok(_))), "a peer lets it in");

    copy_node_files(halfway.path(), &cluster.dir(), 0, None);
    cluster.restart(0, &Disk::Empty).unwrap();
    cluster.wait_until_whole().unwrap();
    let (manifest, addresses) = (stale.manifest.clone(), stale.addresses.clone());
    let (key, tls) = (old.for_tls().unwrap(), pawl_trust::tls::PROVIDER.clone());
    let thief = Roster::new(&stale.dir, stale.authority, manifest, addresses, key, tls).unwrap();
    assert!(link_to(&thief, 0).is_err());
    await_alarm(&cluster, "old-keys", 0);
    copy_node_files(desk.path(), &cluster.dir(), 0, None);
    eventually("the alarm to end", || !succeeds(&cluster, "status --json").contains("old-keys"));
}

#[test]
fn a_renewal_is_undone_neither_by_another_copy_nor_by_an_expired_file() {
    let (cluster, company) = (launch_secure(), Company::new());
    company.rotate(&cluster, &cluster.dir(), &ALL).unwrap();
    let second = copy_of(&cluster.dir());
    company.renew(&cluster, &cluster.dir(), 0, 200);
    assert_says(&exits(1, second.path(), BEGIN), "first copy certificate.pem");

    let expired = company.sign(&cluster.dir(), 0, "certificate.csr", 0);
    std::thread::sleep(std::time::Duration::from_secs(1));
    fs::copy(expired, cluster.node_dir(0).join("certificate.pem")).unwrap();
    eventually("a refusal", || cluster.log(0).contains("their certificate has expired"));
    shown_by(&cluster.dir(), 0);
}

#[test]
fn a_copy_bans_the_right_keys_of_nodes_that_another_has_added() {
    let (cluster, company) = (launch_secure(), Company::new());
    company.rotate(&cluster, &cluster.dir(), &ALL).unwrap();
    let second = copy_of(&cluster.dir());
    let [kept, retired] = [(); 2].map(|()| {
        let node = cluster.add(&[]).unwrap();
        company.install(&cluster.dir(), node, "certificate.csr", 90);
        cluster.start(node).unwrap();
        node
    });
    let is_banned = |key: &String| banned_keys(second.path()).contains(key);
    let before = [kept, retired].map(|node| client_key(&cluster, node));
    eventually("both to answer", || operate_in(&cluster.dir(), FINISH).status.success());
    exits(0, second.path(), &format!("retire --node {retired} --yes"));
    assert_eq!(before.each_ref().map(is_banned), [false, true]);

    fs::create_dir_all(second.path().join(format!("node-{kept}"))).unwrap();
    copy_node_files(&cluster.dir(), second.path(), kept, None);
    company.rotate(&cluster, second.path(), &[0, 1, 2, 3, 4, kept]).unwrap();
    assert_eq!([&before[0], &client_key(&cluster, kept)].map(is_banned), [true, false]);
}

#[test]
fn a_copy_bans_the_keys_of_retired_nodes_that_it_has_never_heard_from() {
    let (cluster, company) = (launch_secure(), Company::new());
    company.rotate(&cluster, &cluster.dir(), &ALL).unwrap();
    let second = copy_of(&cluster.dir());
    let added = [(); 2].map(|()| cluster.add(&[]).unwrap());
    added.iter().for_each(|&node| company.install(&cluster.dir(), node, "certificate.csr", 90));
    let keys = added.map(|node| client_key(&cluster, node));
    succeeds(&cluster, &format!("retire --node {} --yes", added[0]));
    exits(0, second.path(), &format!("retire --node {} --yes", added[1]));
    assert_eq!(keys.map(|key| banned_keys(second.path()).contains(&key)), [true; 2]);
}

#[test]
fn a_rotation_finishes_though_every_node_has_lost_its_manifest_before_the_last_files_came() {
    let cluster = launch();
    let desk = copy_of(&cluster.dir());
    see_through(&cluster, desk.path(), BEGIN).unwrap();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key value"), "OK");
    exits(3, desk.path(), FINISH);
    exits(0, desk.path(), "stop");
    for node in ALL {
        cluster.wait_for_exit(node).unwrap();
        fs::remove_file(cluster.node_dir(node).join("state/manifest.json")).unwrap();
    }
    start(&cluster, &ALL);
    exits(0, desk.path(), "resume");
    see_through(&cluster, desk.path(), FINISH).unwrap();
    heals(&mut connect(&cluster, 0), "GET key", "value");
}

#[test]
fn the_operator_reaches_nodes_whose_manifest_is_on_the_other_side_of_a_switch_of_keys() {
    let cluster = launch();
    let desk = copy_of(&cluster.dir());
    see_through(&cluster, desk.path(), BEGIN).unwrap();
    let rebuilt = copy_of(&cluster.node_dir(0));
    fs::create_dir(rebuilt.path().join("operator")).unwrap();
    let keys = |dir: &TempDir| dir.path().join("operator/keys.json");
    fs::copy(keys(&desk), keys(&rebuilt)).unwrap();
    exits(0, rebuilt.path(), "resume --accept-old-folder");

    exits(3, desk.path(), FINISH);
    restart_replicas(&cluster, &ALL.map(|_| Disk::Empty));
    let serial = OperatorFolder::open(desk.path()).unwrap().manifest.serial;
    eventually("status to name the cause", || {
        String::from_utf8_lossy(&operate_in(desk.path(), "status").stdout)
            .contains("before the new keys")
    });
    eventually("the nodes to have the manifest", || {
        operate_in(desk.path(), "resume");
        let folder = OperatorFolder::open(desk.path()).unwrap();
        link_to(&folder, 0).is_ok_and(|mut it| survey(&mut it).manifest_serial == serial)
    });
}

/// A rotation leaves a node's folder so, once its peers have moved.
#[test]
fn a_node_finds_peers_that_only_its_manifest_has_at_their_new_host() {
    let cluster = launch();
    let folder = OperatorFolder::open(&cluster.dir()).unwrap();
    (1..5).for_each(|node| folder.relocate(node, "127.0.0.1").unwrap());
    cluster.kill(&[0]);
    edit_addresses(&cluster, 0, |listed| {
        for old in &mut listed.nodes[1..] {
            (old.client.host, old.peer.host) = ("127.0.0.9".into(), "127.0.0.9".into());
        }
    });
    cluster.restart(0, &Disk::Honest).unwrap();
    let mut client = connect(&cluster, 0);
    heals(&mut client, "SET key value", "OK");
    eventually("a true map", || !ask(&mut client, "CLUSTER NODES").contains("127.0.0.9"));
}

#[test]
fn a_first_chain_of_procedures_cuts_nobody_off() {
    run_chain(1);
}

#[test]
fn a_second_chain_of_procedures_cuts_nobody_off() {
    run_chain(2);
}

/// Two operators follow the manual in turn. One replaces its copy only after a command has refused it.
fn run_chain(seed: u64) {
    let (cluster, company, mut random) =
        (launch_secure(), Company::new(), StdRng::seed_from_u64(seed));
    let mut desks = [(); 2].map(|()| copy_of(&cluster.dir()));
    let (mut newest, mut has_company, mut dropped) = (0, false, Vec::new());
    let mut procedures =
        ["own", "company", "company", "forget", "forget", "renew", "renew", "renew"];
    procedures.shuffle(&mut random);
    for (step, procedure) in (0..).zip(procedures) {
        let (who, node) = (random.random_range(0..2), random.random_range(0..ALL.len()));
        println!("{procedure} from copy {who}");
        let follow = |dir: &Path| match procedure {
            "own" => see_through(&cluster, dir, &format!("{BEGIN} --cluster-authority"))
                .and_then(|()| see_through(&cluster, dir, FINISH)),
            "company" => company.rotate(&cluster, dir, &ALL),
            "forget" => see_through(&cluster, dir, FORGET),
            _ if has_company => {
                company.renew(&cluster, dir, node, 100 + step);
                Ok(())
            }
            _ => see_through(
                &cluster,
                dir,
                &format!("certificate --node {node} --host 127.0.0.1 --host n{step}.example"),
            )
            .map(|()| deliver_certificate(&cluster, dir, node)),
        };
        let before = disk_keys(&cluster);
        if let Err(refusal) = follow(desks[who].path()) {
            assert_says(&refusal, "is behind");
            desks[who] = copy_of(desks[newest].path());
            for node in ALL {
                copy_node_files(&cluster.dir(), desks[who].path(), node, Some("certificate.pem"));
            }
            follow(desks[who].path()).unwrap();
        }
        if procedure != "renew" {
            newest = who;
        }
        if matches!(procedure, "own" | "company") {
            (has_company, desks[1 - who]) = (procedure == "company", copy_of(desks[who].path()));
        }

        let (dir, held) = (desks[who].path(), disk_keys(&cluster));
        dropped.extend(before.into_iter().filter(|it| !held.contains(it)));
        assert!(!held.iter().any(|it| dropped.contains(it)));
        cluster.restart(node, &Disk::Honest).unwrap();
        eventually("every node to serve", || operate_in(dir, "status").status.success());
        for node in ALL {
            shown_by(dir, node);
            NodeFolder::open(&cluster.node_dir(node)).unwrap();
            assert!(!banned_keys(dir).contains(&client_key(&cluster, node)));
        }
        let library = Blocking::connect(Config::from_folder(dir, "reader").unwrap()).unwrap();
        eventually("a read", || library.wait(library.get("key")).is_ok());
    }
}

struct Company(TempDir);

impl Company {
    fn new() -> Company {
        let office = tempfile::tempdir().unwrap();
        let files = "-keyout root.key -out root.pem";
        openssl(
            office.path(),
            &format!("req -x509 {NEW_KEY} {SIGNS} -days 900 -subj /CN=root {files}"),
        );
        Company(office)
    }

    fn sign(&self, dir: &Path, node: usize, request: &str, days: u32) -> String {
        let request = format!("{}/node-{node}/{request}", dir.display());
        let words = "-copy_extensions copy -CA root.pem -CAkey root.key -out signed.pem";
        openssl(self.0.path(), &format!("x509 -req -in {request} -days {days} {words}"));
        format!("{}/signed.pem", self.0.path().display())
    }

    fn install(&self, dir: &Path, node: usize, request: &str, days: u32) {
        exits(0, dir, &format!("certificate --install {}", self.sign(dir, node, request, days)));
    }

    fn renew(&self, cluster: &Cluster, dir: &Path, node: usize, days: u32) {
        self.install(dir, node, "certificate.csr", days);
        deliver_certificate(cluster, dir, node);
    }

    fn rotate(&self, cluster: &Cluster, dir: &Path, nodes: &[usize]) -> Result<(), String> {
        see_through(
            cluster,
            dir,
            &format!("{BEGIN} --authority {}/root.pem", self.0.path().display()),
        )?;
        nodes.iter().for_each(|&node| self.install(dir, node, "next-certificate.csr", 90));
        see_through(cluster, dir, FINISH)
    }
}

/// Runs a command, and gives the nodes their files whenever it waits for that.
fn see_through(cluster: &Cluster, dir: &Path, command: &str) -> Result<(), String> {
    for _ in 0..20 {
        let Output { status, stderr, .. } = operate_in(dir, command);
        match status.code() {
            Some(0) => return Ok(()),
            Some(3) if dir == cluster.dir() => {}
            Some(3) => (0..)
                .take_while(|node| dir.join(format!("node-{node}")).exists())
                .for_each(|node| copy_node_files(dir, &cluster.dir(), node, None)),
            _ => return Err(String::from_utf8(stderr).unwrap()),
        }
    }
    panic!("`{command}` never ends");
}

fn deliver_certificate(cluster: &Cluster, dir: &Path, node: usize) {
    let chain = read(dir, &format!("node-{node}/certificate.pem"));
    fs::write(cluster.node_dir(node).join("certificate.pem"), &chain).unwrap();
    eventually("the new certificate", || shown_by(dir, node).contains(&chain));
}

/// Fails unless OpenSSL, in its strict mode, accepts the node with this folder's `ca.pem`.
fn shown_by(dir: &Path, node: usize) -> String {
    let address = &OperatorFolder::open(dir).unwrap().addresses[node].client;
    let checks = "-CAfile clients/ca.pem -x509_strict -verify_ip 127.0.0.1 -verify_return_error";
    openssl(dir, &format!("s_client -connect {address} {checks}"))
}

fn client_key(cluster: &Cluster, node: usize) -> String {
    let key = NodeFolder::open(&cluster.node_dir(node)).unwrap().enclave.client_key();
    key.public_key().unwrap().last_chunk::<65>().unwrap().map(|it| format!("{it:02x}")).concat()
}

fn banned_keys(dir: &Path) -> Vec<String> {
    serde_json::from_str::<ClusterFile>(&read(dir, "clients/cluster.json")).unwrap().retired_keys
}

fn disk_keys(cluster: &Cluster) -> Vec<[u8; 32]> {
    NodeFolder::open(&cluster.node_dir(0)).unwrap().enclave.disk_keys()
}

fn read(dir: &Path, file: &str) -> String {
    fs::read_to_string(dir.join(file)).unwrap()
}

fn exits(code: i32, dir: &Path, command: &str) -> String {
    let Output { status, stderr, .. } = operate_in(dir, command);
    let said = String::from_utf8(stderr).unwrap();
    assert_eq!(status.code(), Some(code), "{command}: {said}");
    said
}
