//! Folders that are behind on keys or certificates: the operator's copies, and the nodes' own.

use std::fs;

use pawl_chaos::cluster::{Cluster, Disk};
use pawl_plan::{Certifier, OperatorFolder};
use pawl_trust::{NodeFolder, PrivateKey, Roster};
use tempfile::TempDir;

use crate::key_procedures::*;
use crate::logins::launch_secure;
use crate::rotation::{BEGIN, FINISH, copy_node_files, copy_of, operate_in};
use crate::support::*;

#[test]
fn a_copy_from_the_middle_of_a_rotation_hands_out_nothing_until_it_has_taken_over() {
    let cluster = launch_secure();
    succeeds(&cluster, BEGIN);
    let second = copy_of(&cluster.dir());
    succeeds(&cluster, FINISH);
    let reissue = "certificate --node 0 --host 127.0.0.1";
    for command in ["add", "retire --node 0 --yes", "observer", reissue] {
        assert_says(&exits(1, second.path(), command), "is behind");
    }

    // A dead node keeps it from finishing, but not from making that node's successor.
    cluster.kill(&[4]);
    assert_says(&exits(1, second.path(), FINISH), "is behind");
    exits(0, second.path(), TAKE_OVER);
    assert_says(&exits(1, second.path(), FINISH), "has not heard from node 4");
    exits(0, second.path(), "add");
    let newest = OperatorFolder::open(&cluster.dir()).unwrap().authority;
    for node in ["node-4", "node-5"] {
        assert_eq!(NodeFolder::open(&second.path().join(node)).unwrap().authority, newest);
    }
    assert_says(&fails(&cluster, "add"), "is behind");
}

#[test]
fn of_two_equal_copies_only_the_first_to_take_a_step_goes_on() {
    let cluster = launch_secure();
    succeeds(&cluster, BEGIN);
    for step in [BEGIN, "certificate --name pawl.example", "add"] {
        let second = copy_of(&cluster.dir());
        succeeds(&cluster, step);
        assert_says(&exits(1, second.path(), FINISH), "a later step of a rotation");
    }
}

#[test]
fn a_backup_from_before_a_rotation_takes_over_if_the_new_keys_are_not_yet_in_use() {
    let cluster = launch_secure();
    let [lost, backup] = [(); 2].map(|()| copy_of(&cluster.dir()));
    exits(3, lost.path(), BEGIN);
    copy_node_files(lost.path(), &cluster.dir(), 0, None);
    eventually("the next keys", || cluster.log(0).contains("took up new keys"));
    assert_says(&exits(1, backup.path(), BEGIN), "is behind");
    for command in [TAKE_OVER, BEGIN, FINISH] {
        see_through(&cluster, backup.path(), command).unwrap();
    }
    ALL.iter().for_each(|&node| drop(shown_by(backup.path(), node)));
}

#[test]
fn a_leftover_next_certificate_does_not_replace_a_renewal() {
    let (cluster, company) = (launch_secure(), Company::new());
    company.begin_rotation(&cluster, &cluster.dir()).unwrap();
    let backup = copy_of(&cluster.dir());
    succeeds(&cluster, FINISH);
    company.renew(&cluster, &cluster.dir(), 0, 200);
    copy_node_files(&cluster.dir(), backup.path(), 0, None);
    [TAKE_OVER, FINISH].iter().for_each(|it| drop(exits(0, backup.path(), it)));
    let file = "node-0/certificate.pem";
    assert_eq!(read(backup.path(), file), read(&cluster.dir(), file));
}

#[test]
fn a_copy_hands_out_no_keys_once_its_last_step_has_been_undone() {
    let cluster = launch_secure();
    for step in [BEGIN, BEGIN, FINISH] {
        let before = OperatorFolder::open(&cluster.dir()).unwrap().manifest.rotation_step;
        succeeds(&cluster, step);
        // As it would learn from nodes that were restored.
        let lost = copy_of(&cluster.dir());
        let restore = |manifest: &mut pawl_trust::Manifest| {
            manifest.rotation_step = before;
            Ok(())
        };
        OperatorFolder::open(lost.path()).unwrap().change_manifest(restore).unwrap();
        let said = String::from_utf8(operate_in(lost.path(), "status").stdout).unwrap();
        assert_says(&said, "restored an earlier one");
        assert_says(&exits(1, lost.path(), "rotate-keys --dry-run"), "restored an earlier one");
    }
}

#[test]
fn a_rotation_that_an_earlier_release_began_goes_on_only_when_a_copy_is_said_to_be_the_newest() {
    let cluster = launch_secure();
    OperatorFolder::open(&cluster.dir()).unwrap().begin_rotation(&Certifier::AsBefore).unwrap();
    let second = copy_of(&cluster.dir());
    assert_says(&fails(&cluster, BEGIN), "may be behind");
    [TAKE_OVER, BEGIN].iter().for_each(|it| drop(succeeds(&cluster, it)));
    assert_says(&exits(1, second.path(), BEGIN), "is behind");
    succeeds(&cluster, FINISH);
}

#[test]
fn a_copy_from_before_a_rotation_is_told_that_it_is_shut_out() {
    let cluster = launch_secure();
    let second = copy_of(&cluster.dir());
    [BEGIN, FINISH].iter().for_each(|it| drop(succeeds(&cluster, it)));
    for command in ["certificate --node 0 --host 127.0.0.1", "user remove reader", "stop", "resume"]
    {
        assert_says(&exits(1, second.path(), command), "is shut out");
    }
    let status = String::from_utf8(operate_in(second.path(), "status").stdout).unwrap();
    assert!(status.contains("use the newest copy") && !status.contains("Start"), "{status}");
}

#[test]
fn a_copy_that_has_missed_the_end_of_a_rotation_installs_certificates_only_for_the_new_keys() {
    let (cluster, company) = (launch_secure(), Company::new());
    company.rotate(&cluster, &cluster.dir()).unwrap();
    company.begin_rotation(&cluster, &cluster.dir()).unwrap();
    let second = copy_of(&cluster.dir());
    succeeds(&cluster, FINISH);
    let dropped = company.sign(second.path(), 0, "certificate.csr", 200);
    let install = format!("certificate --install {dropped}");
    assert_says(&exits(1, second.path(), &install), "is behind");
    exits(0, second.path(), TAKE_OVER);
    assert_says(&exits(1, second.path(), &install), "it is for no key");
    company.install(second.path(), 0, "certificate.csr", 200);
}

#[test]
fn a_copy_from_the_middle_of_a_rotation_does_not_offer_its_clients_folder() {
    let cluster = launch_secure();
    let retire = format!("retire --node {} --yes", cluster.add(&[]).unwrap());
    [&retire, BEGIN].iter().for_each(|it| drop(succeeds(&cluster, it)));
    let second = copy_of(&cluster.dir());
    succeeds(&cluster, FINISH);
    let newest = read(&cluster.dir(), "clients/ca.pem");
    fs::write(second.path().join("clients/ca.pem"), &newest).unwrap();
    let said = operate_in(second.path(), "resume --accept-old-folder").stdout;
    assert_eq!(read(second.path(), "clients/ca.pem"), newest);
    assert_says(&String::from_utf8(said).unwrap(), "Do not hand out");
}

#[test]
fn a_forgotten_disk_key_is_neither_handed_out_nor_taken_back() {
    let cluster = launch();
    [BEGIN, FINISH].iter().for_each(|it| drop(succeeds(&cluster, it)));
    let second = copy_of(&cluster.dir());
    see_through(&cluster, &cluster.dir(), FORGET).unwrap();
    assert_says(&exits(1, second.path(), BEGIN), "is behind");
    copy_node_files(second.path(), &cluster.dir(), 0, None);
    eventually("a refusal", || cluster.log(0).contains("a disk key that this node has dropped"));
    exits(0, second.path(), TAKE_OVER);
    see_through(&cluster, second.path(), BEGIN).unwrap();
}

#[test]
fn a_copy_that_has_forgotten_disk_keys_can_drop_them_while_a_node_is_dead() {
    let cluster = launch_secure();
    [BEGIN, FINISH].iter().for_each(|it| drop(succeeds(&cluster, it)));
    let second = copy_of(&cluster.dir());
    see_through(&cluster, &cluster.dir(), FORGET).unwrap();
    cluster.kill(&[4]);
    let rebuild = "certificate --node 4 --host 127.0.0.1";
    assert_says(&exits(1, second.path(), rebuild), "is behind");
    exits(0, second.path(), TAKE_OVER);
    exits(0, second.path(), rebuild);
    assert!(!read(second.path(), "node-4/enclave.json").contains("former_sealing_keys"));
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
    company.rotate(&cluster, &cluster.dir()).unwrap();
    let second = copy_of(&cluster.dir());
    company.renew(&cluster, &cluster.dir(), 0, 200);
    assert_says(&exits(1, second.path(), BEGIN), "never had the certificate of node 0");

    let expired = company.sign(&cluster.dir(), 0, "certificate.csr", 0);
    std::thread::sleep(std::time::Duration::from_secs(1));
    fs::copy(expired, cluster.node_dir(0).join("certificate.pem")).unwrap();
    eventually("a refusal", || cluster.log(0).contains("their certificate has expired"));
    shown_by(&cluster.dir(), 0);
    await_alarm(&cluster, "refused-files", 0);
    company.renew(&cluster, &cluster.dir(), 0, 300);
    eventually("the alarm to end", || {
        !succeeds(&cluster, "status --json").contains("refused-files")
    });
}

#[test]
fn a_copy_bans_the_right_keys_of_nodes_that_another_has_added() {
    let (cluster, company) = (launch_secure(), Company::new());
    company.rotate(&cluster, &cluster.dir()).unwrap();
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
    company.rotate(&cluster, second.path()).unwrap();
    assert_eq!([&before[0], &client_key(&cluster, kept)].map(is_banned), [true, false]);
}

#[test]
fn a_copy_bans_the_keys_of_retired_nodes_that_it_has_never_heard_from() {
    let (cluster, company) = (launch_secure(), Company::new());
    company.rotate(&cluster, &cluster.dir()).unwrap();
    let second = copy_of(&cluster.dir());
    let added = [(); 2].map(|()| cluster.add(&[]).unwrap());
    added.iter().for_each(|&node| company.install(&cluster.dir(), node, "certificate.csr", 90));
    let keys = added.map(|node| client_key(&cluster, node));
    succeeds(&cluster, &format!("retire --node {} --yes", added[0]));
    exits(0, second.path(), &format!("retire --node {} --yes", added[1]));
    assert_eq!(keys.map(|key| banned_keys(second.path()).contains(&key)), [true; 2]);
}

/// An open bug. Release 0.4.1 recorded an added node's key only in the copy that added it.
#[test]
#[should_panic(expected = "whose key this folder lacks")]
fn even_if_no_manifest_has_them() {
    let (cluster, company) = (launch_secure(), Company::new());
    company.rotate(&cluster, &cluster.dir()).unwrap();
    let second = copy_of(&cluster.dir());
    let added = cluster.add(&[]).unwrap();
    unlist_client_keys(&cluster);
    exits(0, second.path(), &format!("retire --node {added} --yes"));
}

#[test]
fn a_backup_bans_the_replaced_key_of_a_node_that_an_earlier_release_added_in_the_rotation() {
    take_over_an_unlisted_node(false);
}

/// An open bug. No manifest and no node then has the key.
#[test]
#[should_panic(expected = "the replaced key is trusted")]
fn even_if_that_release_has_finished_the_rotation() {
    take_over_an_unlisted_node(true);
}

fn take_over_an_unlisted_node(has_earlier_release_finished: bool) {
    let (cluster, company) = (launch_secure(), Company::new());
    company.rotate(&cluster, &cluster.dir()).unwrap();
    company.begin_rotation(&cluster, &cluster.dir()).unwrap();
    let second = copy_of(&cluster.dir());
    let added = cluster.add(&[]).unwrap();
    for request in ["certificate.csr", "next-certificate.csr"] {
        company.install(&cluster.dir(), added, request, 90);
    }
    cluster.start(added).unwrap();
    let replaced = client_key(&cluster, added);
    unlist_client_keys(&cluster);
    eventually("the rotation to end", || operate_in(&cluster.dir(), FINISH).status.success());
    if has_earlier_release_finished {
        unlist_client_keys(&cluster);
    }
    fs::create_dir_all(second.path().join(format!("node-{added}"))).unwrap();
    copy_node_files(&cluster.dir(), second.path(), added, None);
    assert_says(&exits(1, second.path(), FINISH), "is behind");
    exits(0, second.path(), TAKE_OVER);
    exits(0, second.path(), FINISH);
    let banned = banned_keys(second.path());
    assert!(!banned.contains(&client_key(&cluster, added)));
    assert!(banned.contains(&replaced), "the replaced key is trusted");
}

/// Leaves the manifest as release 0.4.1 would have.
fn unlist_client_keys(cluster: &Cluster) {
    let forget = |manifest: &mut pawl_trust::Manifest| {
        manifest.client_keys.clear();
        Ok(())
    };
    OperatorFolder::open(&cluster.dir()).unwrap().change_manifest(forget).unwrap();
    succeeds(cluster, "observer");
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
    for node in ALL {
        eventually("its disk", || {
            cluster.log(node).matches("read the disk").count() == 2
                || cluster.log(node).contains("newer manifest")
        });
    }
    let status = String::from_utf8(operate_in(desk.path(), "status").stdout).unwrap();
    assert!(!status.contains("no disk matches"), "{status}");
    exits(0, desk.path(), "resume");
    see_through(&cluster, desk.path(), FINISH).unwrap();
    heals(&mut connect(&cluster, 0), "GET key", "value");
}

#[test]
fn a_node_starts_while_the_last_files_of_a_rotation_are_half_copied() {
    start_half_copied(&Disk::Honest, &FIRST_BY_RSYNC);
}

#[test]
fn so_does_one_with_no_state_folder() {
    start_half_copied(&Disk::Empty, &FIRST_BY_RSYNC);
}

#[test]
fn and_one_that_has_only_its_keys_yet() {
    start_half_copied(&Disk::Empty, &["enclave.json"]);
}

const FIRST_BY_RSYNC: [&str; 3] = ["access.json", "certificate.pem", "enclave.json"];

fn start_half_copied(disk: &Disk, files: &[&str]) {
    let cluster = launch_secure();
    let desk = copy_of(&cluster.dir());
    see_through(&cluster, desk.path(), BEGIN).unwrap();
    exits(3, desk.path(), FINISH);
    let (own, serial) =
        (cluster.node_dir(0), OperatorFolder::open(desk.path()).unwrap().manifest.serial);
    eventually("a saved manifest", || NodeFolder::open(&own).unwrap().manifest.serial == serial);
    cluster.kill(&[0]);
    for file in files {
        copy_node_files(desk.path(), &cluster.dir(), 0, Some(file));
    }
    if matches!(disk, Disk::Empty) {
        fs::remove_dir_all(own.join("state")).unwrap();
    }
    assert!(NodeFolder::open(&own).is_ok(), "it cannot start");
    start(&cluster, &[0]);
    eventually("an alarm", || {
        String::from_utf8_lossy(&operate_in(desk.path(), "status --json").stdout)
            .contains("refused-files")
    });
    eventually("it to serve", || http_get(&cluster, 0, "/readyz") == "ready\n");
    (1..5).for_each(|node| copy_node_files(desk.path(), &cluster.dir(), node, None));
    exits(3, desk.path(), FINISH);
    let edited = read(&own, "manifest.json")
        .replace("\"insecure_clients\": false", "\"insecure_clients\": true");
    fs::write(own.join("manifest.json"), edited).unwrap();
    assert!(NodeFolder::open(&own).is_err(), "an edited manifest must stop a start");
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
