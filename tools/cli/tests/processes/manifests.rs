//! Nodes and clients that follow a changing manifest. The tests play the operator themselves, so
//! that they can stop at any stage and tell only some of the nodes.

use std::io::Write;
use std::sync::Mutex;
use std::{fs, thread};

use pawl_chaos::cluster::{Cluster, Disk, Members, PATIENCE, Plan};
use pawl_client::{Client, Config};
use pawl_core::{Log, NodeId, ShardId, Standing};
use pawl_disk::Folder;
use pawl_operator_core::{MoveStep, Mover};
use pawl_plan::{OBSERVER, OperatorFolder};
use pawl_trust::{Amendment, Manifest, NodeFolder, Roster, SignedAccess, UserList};
use pawl_wire::{Channel, FORMAT_VERSION, Frame, Orders, Status};
use tokio::sync::oneshot;

use crate::support::*;

const SHARDS: [ShardId; 2] = [0, 1];
/// The node that holds nothing at first.
const SPARE: usize = 5;
/// [`ALL`], with the spare in place of node 0.
const WITH_SPARE: [NodeId; 5] = [5, 1, 2, 3, 4];

struct Operator {
    folder: OperatorFolder,
    ledgers: Ledgers,
}

/// Both shards are on [`ALL`], and any other nodes hold nothing.
fn launch_nodes(nodes: usize) -> (Cluster, Operator) {
    let placement = Some(vec![Members { replicas: ALL.into(), notaries: Vec::new() }; 2]);
    let cluster = Cluster::launch(&Plan { nodes, shards: 2, placement, ..plan(&[]) }).unwrap();
    let folder = OperatorFolder::open(&cluster.dir()).unwrap();
    let ledgers = Ledgers::read(&folder);
    (cluster, Operator { folder, ledgers })
}

impl Operator {
    /// Tells node 1 alone. The others must hear from their peers.
    fn change(&mut self, change: impl FnOnce(&mut Manifest)) {
        let change = |manifest: &mut Manifest| {
            change(manifest);
            Ok(())
        };
        self.folder = self.folder.change_manifest(change).unwrap();
        self.tell(1);
    }

    /// These clusters trust single copies, so their voters hand nothing over.
    fn retire(&mut self, node: usize) {
        self.change(|manifest| {
            let cells = manifest.cells.as_ref().unwrap();
            let mut next = cells.cells().to_vec();
            next[0].voters.retain(|voter| usize::from(voter.node) != node);
            manifest.set_cells(cells.changing_to(next).changed(&[]).unwrap());
            manifest.nodes[node].retired = true;
        });
    }

    fn tell(&self, node: NodeId) {
        let mut channel = link_to(&self.folder, node).unwrap();
        channel.send(&Frame::Manifest(Box::new(self.folder.manifest.signed().clone()))).unwrap();
        // The node may exit before it answers.
        channel.send(&Frame::Survey).and_then(|()| channel.receive::<Frame>()).ok();
    }

    fn status(&self, node: usize) -> Option<Box<Status>> {
        Some(survey(&mut link_to(&self.folder, node as NodeId).ok()?))
    }

    fn await_adoption(&self, node: usize) {
        let serial = self.folder.manifest.serial;
        eventually("adoption", || self.status(node).is_some_and(|it| it.manifest_serial == serial));
    }

    fn standing(&self, node: usize) -> Option<Standing> {
        Some(self.status(node)?.report(0)?.standing)
    }

    fn prepare(&mut self, replicas: &[NodeId]) {
        self.change(|manifest| {
            for shard in SHARDS {
                let old = manifest.membership(shard);
                let new = manifest.side(replicas, &[], old.rule()).unwrap();
                manifest.set_membership(shard, old.preparing_for(&new).unwrap());
            }
        });
    }

    fn finish_moves(&mut self) {
        for shard in SHARDS {
            let mut mover = Mover::new(shard);
            eventually("the move", || self.step(shard, &mut mover));
        }
    }

    /// True once the move has ended.
    fn step(&mut self, shard: ShardId, mover: &mut Mover) -> bool {
        let membership = self.folder.manifest.membership(shard).clone();
        let report = |&node: &NodeId| Some((node, *self.status(node.into())?.report(shard)?));
        let reports: Vec<_> = membership.members().iter().filter_map(report).collect();
        let ledger = &mut self.ledgers.shards[usize::from(shard)];
        let step = mover.step(ledger, &membership, &reports);
        self.ledgers.write(&self.folder);
        match step {
            MoveStep::Done => return true,
            MoveStep::Issue(next) => self.change(|manifest| manifest.set_membership(shard, next)),
            MoveStep::Send(orders) => {
                for (node, order) in orders {
                    let orders = self.folder.sign(Orders { replicas: vec![order] });
                    let mut channel = link_to(&self.folder, node).unwrap();
                    channel.send(&Frame::Orders(Box::new(orders))).unwrap();
                    survey(&mut channel);
                }
            }
        }
        false
    }

    fn move_to(&mut self, replicas: &[NodeId]) {
        self.prepare(replicas);
        self.finish_moves();
    }
}

fn is_in_slot_map(cluster: &Cluster, asked: usize, node: usize) -> bool {
    let map = ask(&mut connect(cluster, asked), "CLUSTER NODES");
    let address = format!("{}@", cluster.client_address(node));
    map.lines().any(|line| line.contains(&address) && !line.ends_with("connected"))
}

fn metric(cluster: &Cluster, node: usize, name: &str) -> u64 {
    let text = http_get(cluster, node, "/metrics");
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

#[test]
fn shards_move_to_a_node_that_held_nothing_and_the_leaver_frees_its_disk() {
    let (cluster, mut operator) = launch_nodes(6);
    let (client, value) = (&mut connect(&cluster, SPARE), "v".repeat(4000));
    (0..1000).for_each(|key| heals(client, &format!("SET k{key} {value}"), "OK"));
    assert!(is_in_slot_map(&cluster, 1, 0) && !is_in_slot_map(&cluster, 1, SPARE));
    eventually("a full disk", || metric(&cluster, 0, "pawl_disk_bytes") > 3_000_000);

    operator.move_to(&WITH_SPARE);
    operator.await_adoption(0);
    assert!(operator.status(0).unwrap().reports.is_empty());
    eventually("the copies", || metric(&cluster, SPARE, "pawl_registers") == 1000);
    eventually("the map", || is_in_slot_map(&cluster, 1, SPARE) && !is_in_slot_map(&cluster, 1, 0));
    eventually("compaction", || metric(&cluster, 0, "pawl_disk_bytes") < 1_500_000);

    // The newcomer is now half of the only read quorum, and the leaver still coordinates.
    cluster.kill(&[2, 3, 4]);
    let leaver = &mut connect(&cluster, 0);
    (0..1000).for_each(|key| heals(leaver, &format!("GET k{key}"), &value));
}

#[test]
fn a_shard_that_returns_to_a_node_brings_the_writes_made_meanwhile() {
    let (cluster, mut operator) = launch_nodes(6);
    let client = &mut connect(&cluster, 1);
    heals(client, "SET key old", "OK");
    operator.move_to(&WITH_SPARE);
    heals(client, "SET key new", "OK");
    operator.move_to(&[0, 1, 2, 3, 4]);
    cluster.kill(&[2, 3, 4, SPARE]);
    heals(&mut connect(&cluster, 0), "GET key", "new");
}

#[test]
fn a_newcomer_waits_until_its_manifest_is_saved_and_stays_ready_meanwhile() {
    let (cluster, mut operator) = launch_nodes(6);
    let obstacle = cluster.state_dir(SPARE).join("manifest.json");
    fs::create_dir(&obstacle).unwrap();
    operator.prepare(&WITH_SPARE);
    eventually("a complaint", || cluster.log(SPARE).contains("cannot save the manifest"));
    heals(&mut connect(&cluster, SPARE), "SET key value", "OK");
    assert_eq!(operator.standing(SPARE), Some(Standing::Loading));
    assert_eq!(http_get(&cluster, SPARE, "/readyz"), "ready\n");

    fs::remove_dir(&obstacle).unwrap();
    eventually("its recovery", || {
        matches!(operator.standing(SPARE), Some(Standing::Serving { .. }))
    });
}

#[test]
fn a_node_starts_from_its_saved_manifest_and_without_one_learns_it_from_its_peers() {
    let (cluster, mut operator) = launch_nodes(6);
    heals(&mut connect(&cluster, 1), "SET key value", "OK");
    let path = cluster.node_dir(SPARE).join("manifest.json");
    let planned = fs::read(&path).unwrap();
    operator.move_to(&WITH_SPARE);
    fs::write(&path, planned).unwrap();
    let starting_serial = || NodeFolder::open(&cluster.node_dir(SPARE)).unwrap().manifest.serial;
    eventually("the saved manifest", || starting_serial() == operator.folder.manifest.serial);

    cluster.kill(&[SPARE]);
    fs::remove_dir_all(cluster.state_dir(SPARE)).unwrap();
    assert_eq!(starting_serial(), 0);
    cluster.start(SPARE).unwrap();
    operator.await_adoption(SPARE);
    eventually("its recovery", || metric(&cluster, SPARE, "pawl_registers") == 1);
}

/// After a planned stop, the spare has the only disk, and the manifest of its installation.
fn stop_with_one_moved_disk() -> (Cluster, Operator) {
    let (cluster, mut operator) = launch_nodes(6);
    heals(&mut connect(&cluster, 1), "SET key value", "OK");
    let path = cluster.node_dir(SPARE).join("manifest.json");
    let planned = fs::read(&path).unwrap();
    operator.move_to(&WITH_SPARE);
    succeeds(&cluster, "stop");
    cluster.nodes().for_each(|node| cluster.wait_for_exit(node).unwrap());
    fs::write(&path, planned).unwrap();
    (cluster, operator)
}

/// Starts the spare, and waits until it has read its disk or has said that it is waiting to.
fn start_spare_alone(cluster: &Cluster) {
    let steps = || {
        let log = cluster.log(SPARE);
        log.matches("under a newer manifest").count() + log.matches("recovering from peers").count()
    };
    let before = steps();
    start(cluster, &[SPARE]);
    eventually("the loader", || steps() > before);
}

fn assert_resumes_from_spare(cluster: &Cluster, operator: &Operator) {
    (0..5).for_each(|node| cluster.restart(node, &Disk::Empty).unwrap());
    cluster.nodes().for_each(|node| drop(http_get(cluster, node, "/healthz")));
    operator.tell(SPARE as NodeId);
    succeeds(cluster, "resume");
    heals(&mut connect(cluster, 1), "GET key", "value");
}

#[test]
fn a_log_that_is_newer_than_its_nodes_manifest_is_kept_for_a_resume() {
    let (cluster, operator) = stop_with_one_moved_disk();
    fs::remove_file(cluster.state_dir(SPARE).join("manifest.json")).unwrap();
    start_spare_alone(&cluster);
    assert_resumes_from_spare(&cluster, &operator);
}

#[test]
fn so_is_a_log_of_release_0_2_which_names_no_manifest() {
    let (cluster, operator) = stop_with_one_moved_disk();
    let enclave = NodeFolder::open(&cluster.node_dir(SPARE)).unwrap().enclave;
    let (state, entries) = (cluster.state_dir(SPARE), Mutex::new(Vec::new()));
    let lock = || {
        let (key, enclave) = (enclave.sealing_key(), enclave.clone());
        Folder::lock(&state, key, move || enclave.random()).unwrap()
    };
    lock()
        .open(|_, _| ())
        .unwrap()
        .1
        .load(|shard, part| entries.lock().unwrap().push((shard, Vec::from_iter(part))), drop);
    cluster.restore(SPARE, &Disk::Empty).unwrap();
    let (log, _) = lock().open(|_, _| ()).unwrap();
    for (shard, part) in entries.into_inner().unwrap() {
        part.into_iter().for_each(|entry| _ = log.append(shard, entry));
    }
    assert!(log.flush(PATIENCE));
    drop(log);

    start_spare_alone(&cluster);
    assert_resumes_from_spare(&cluster, &operator);
}

#[test]
fn a_volume_that_is_mounted_late_raises_an_alarm_and_is_whole_after_a_restart() {
    let (cluster, operator) = stop_with_one_moved_disk();
    let state = cluster.state_dir(SPARE);
    let volume = state.with_extension("volume");
    fs::rename(&state, &volume).unwrap();
    start_spare_alone(&cluster);
    fs::rename(&volume, &state).unwrap();
    operator.tell(SPARE as NodeId);
    eventually("the log to be written afresh", || {
        let is_new = |it: &Status| it.report(0).is_some_and(|it| it.standing != Standing::Loading);
        operator.status(SPARE).is_some_and(|it| is_new(&it))
            && metric(&cluster, SPARE, "pawl_disk_bytes") > 0
            && metric(&cluster, SPARE, "pawl_disk_backlog_bytes") == 0
    });
    await_alarm(&cluster, "disk-failing", SPARE);

    cluster.kill(&[SPARE]);
    start_spare_alone(&cluster);
    assert_resumes_from_spare(&cluster, &operator);
}

#[test]
fn a_node_saves_its_manifest_again_in_a_folder_that_was_emptied() {
    let (cluster, mut operator) = launch_nodes(6);
    heals(&mut connect(&cluster, 1), "SET key value", "OK");
    operator.move_to(&WITH_SPARE);
    operator.await_adoption(SPARE);
    let (state, serial) = (cluster.state_dir(SPARE), operator.folder.manifest.serial);
    let is_saved = || {
        let saved = Manifest::load(&state.join("manifest.json"), &operator.folder.authority);
        saved.is_ok_and(|saved| saved.serial == serial)
    };
    eventually("the saved manifest", is_saved);
    fs::rename(&state, state.with_extension("old")).unwrap();
    eventually("the manifest to be saved again", is_saved);
}

#[test]
fn a_peer_is_sent_only_what_has_changed_and_only_with_its_next_frame() {
    let (cluster, mut operator) = launch_nodes(6);
    cluster.kill(&[SPARE]);
    let mut peer = Roster::clone(&NodeFolder::open(&cluster.node_dir(SPARE)).unwrap());
    let mut link = link_to(&peer, 1).unwrap();
    survey(&mut link);
    operator.prepare(&WITH_SPARE);
    operator.change(|manifest| manifest.nodes[0].rack = "renamed".into());
    link.send(&Frame::Survey).unwrap();
    for _ in 0..2 {
        let Frame::Amendment(step) = link.receive().unwrap() else { panic!("not an amendment") };
        peer = peer.successor(step.apply(&peer.manifest).unwrap()).unwrap().unwrap();
    }
    assert_eq!(*peer.manifest, *operator.folder.manifest);
    assert!(matches!(link.receive().unwrap(), Frame::Status(_)));

    // A change of another kind needs the whole manifest, which makes those before it needless.
    operator.change(|_| {});
    operator.change(|manifest| manifest.lowest_peer_format = 1);
    link.send(&Frame::Survey).unwrap();
    let Frame::Manifest(whole) = link.receive().unwrap() else { panic!("not a manifest") };
    assert_eq!(*whole, *operator.folder.manifest.signed());
}

#[test]
fn an_old_or_a_foreign_manifest_is_ignored() {
    let (_cluster, mut operator) = launch_nodes(5);
    operator.change(|_| {});
    let old = operator.folder.manifest.signed().clone();
    operator.change(|_| {});
    let other = Cluster::plan(&plan(&[])).unwrap();
    let mut forged = operator.folder.manifest.clone().into_body();
    forged.serial += 1;
    let forged = OperatorFolder::open(&other.dir()).unwrap().sign(forged);

    let mut channel = link_to(&operator.folder, 1).unwrap();
    for manifest in [old, forged] {
        channel.send(&Frame::Manifest(Box::new(manifest))).unwrap();
        assert_eq!(survey(&mut channel).manifest_serial, operator.folder.manifest.serial);
    }
}

/// A manifest and a list of users that are newer than the operator's, and signed by another key.
fn forgeries(operator: &Operator) -> [Frame; 2] {
    let other = Cluster::plan(&plan(&[])).unwrap();
    let (forger, genuine) = (OperatorFolder::open(&other.dir()).unwrap(), &operator.folder);
    let mut manifest = genuine.manifest.clone().into_body();
    manifest.serial += 1;
    let list = UserList::new(genuine.access.serial + 1, Vec::new(), &manifest.lineage());
    let access = SignedAccess { list: forger.sign(list), revocations: Vec::new() };
    [Frame::Manifest(Box::new(forger.sign(manifest))), Frame::Access(Box::new(access))]
}

/// Sends the frames in one piece, with a survey behind them.
fn is_answered_after(link: &mut Channel, frames: &[&Frame]) -> bool {
    let mut bytes = Vec::new();
    frames.iter().chain([&&Frame::Survey]).for_each(|it| pawl_wire::encode(it, &mut bytes));
    link.tls.writer().write_all(&bytes).unwrap();
    std::iter::from_fn(|| link.receive().ok()).any(|it| matches!(it, Frame::Status(_)))
}

#[test]
fn what_cannot_be_verified_closes_its_link_alone() {
    let (cluster, operator) = launch_nodes(6);
    cluster.kill(&[SPARE]);
    let (peer, process) =
        (NodeFolder::open(&cluster.node_dir(SPARE)).unwrap(), operator.status(1).unwrap());
    for (forged, name) in forgeries(&operator).iter().zip(["manifest", "list of users"]) {
        let mut link = link_to(&peer, 1).unwrap();
        assert!(is_answered_after(&mut link, &[]) && !is_answered_after(&mut link, &[forged]));
        eventually("the log", || cluster.log(1).contains(&format!("did not take a {name}")));
    }
    heals(&mut connect(&cluster, 1), "SET key value", "OK");
    assert_eq!(operator.status(1).unwrap().incarnation, process.incarnation);
}

#[test]
fn the_operator_is_answered_but_not_obeyed_after_what_cannot_be_verified() {
    let (_cluster, operator) = launch_nodes(5);
    let orders = Frame::Orders(Box::new(operator.folder.sign(Orders::default())));
    for forged in &forgeries(&operator) {
        let mut link = link_to(&operator.folder, 1).unwrap();
        assert!(is_answered_after(&mut link, &[&orders, forged]));
        assert!(!is_answered_after(&mut link, &[&orders]));
    }
}

#[test]
fn an_amendment_that_does_not_fit_closes_its_link_and_the_next_brings_the_whole_manifest() {
    let (cluster, mut operator) = launch_nodes(6);
    cluster.kill(&[SPARE]);
    let peer = NodeFolder::open(&cluster.node_dir(SPARE)).unwrap();
    operator.change(|manifest| manifest.nodes[0].rack = "renamed".into());
    let (mut rival, serial) = (peer.manifest.clone().into_body(), operator.folder.manifest.serial);
    rival.serial = serial + 1;
    let amendment = Amendment::between(&peer.manifest, &operator.folder.sign(rival)).unwrap();

    let mut link = link_to(&peer, 1).unwrap();
    let Frame::Manifest(whole) = link.receive().unwrap() else { panic!("not a manifest") };
    assert_eq!(whole.claimed_serial(), serial);
    assert!(!is_answered_after(&mut link, &[&Frame::Amendment(Box::new(amendment))]));
    eventually("the log", || cluster.log(1).contains("it amends another manifest"));
    assert_eq!(operator.status(1).unwrap().manifest_serial, serial);
}

#[test]
fn a_retired_node_exits_and_its_key_opens_nothing() {
    let (cluster, mut operator) = launch_nodes(6);
    heals(&mut connect(&cluster, 0), "SET key old", "OK");
    let (path, disk) = (cluster.node_dir(0).join("manifest.json"), cluster.snapshot(0).unwrap());
    let (planned, key) =
        (fs::read(&path).unwrap(), NodeFolder::open(&cluster.node_dir(0)).unwrap());
    operator.move_to(&WITH_SPARE);
    operator.retire(0);
    cluster.wait_for_exit(0).unwrap();
    assert_says(&cluster.log(0), "this node has been retired, and exits");
    (1..6).for_each(|node| operator.await_adoption(node));
    assert!(link_to(&key, 1).is_err());

    fs::write(&path, planned).unwrap();
    cluster.start(0).unwrap();
    eventually("a refusal to start", || cluster.failure(0).is_some());
    assert_says(&cluster.log(0), "retired for good");

    // The host can hide the news from it, but then it reaches nobody.
    heals(&mut connect(&cluster, 1), "SET key new", "OK");
    cluster.restart(0, &Disk::Old(disk)).unwrap();
    assert_eq!(ask(&mut connect(&cluster, 0), "GET key"), "TRYAGAIN");
}

#[test]
fn retirement_closes_the_links_that_are_open() {
    let (cluster, mut operator) = launch_nodes(6);
    cluster.kill(&[SPARE]);
    let mut channel = link_to(&NodeFolder::open(&cluster.node_dir(SPARE)).unwrap(), 2).unwrap();
    survey(&mut channel);
    operator.retire(SPARE);
    await_closing(&mut channel);
}

#[test]
fn the_observer_sees_what_the_operator_does_and_can_change_nothing() {
    let (cluster, mut operator) = launch_nodes(6);
    let elsewhere = tempfile::tempdir().unwrap();
    for file in fs::read_dir(cluster.dir().join(OBSERVER)).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), elsewhere.path().join(file.file_name())).unwrap();
    }
    let observe = |command: &str| {
        let mut pawl = std::process::Command::new(PAWL);
        let output = pawl.args(command.split(' ')).arg("--dir").arg(elsewhere.path()).output();
        let output = output.unwrap();
        output.status.success().then_some(output.stdout)
    };
    operator.move_to(&WITH_SPARE);
    let status: serde_json::Value =
        serde_json::from_slice(&observe("status --json").unwrap()).unwrap();
    assert_eq!(status["shards"][0]["replicas"][0]["node"], SPARE);
    assert!(observe("status --can-stop 0").is_some() && observe("lost").is_some());
    assert!(observe("stop").is_none());

    // Even genuine orders count for nothing when the observer brings them.
    let observer = pawl_plan::open_observer(&cluster.dir().join(OBSERVER)).unwrap().unwrap();
    let mut channel = link_to(&observer, 2).unwrap();
    let process = operator.status(2).unwrap().incarnation;
    let dismissal = operator.folder.sign(pawl_wire::Dismissal { process, ballots: Vec::new() });
    channel.send(&Frame::Dismissal(Box::new(dismissal))).unwrap();
    survey(&mut channel);
    eventually("a complaint", || {
        cluster.log(2).contains("ignored a frame that its sender may not send")
    });

    assert_says(&succeeds(&cluster, "observer"), "The new read-only folder is");
    await_closing(&mut channel);
    assert!(link_to(&observer, 2).is_err());
    let successor = pawl_plan::open_observer(&cluster.dir().join(OBSERVER)).unwrap().unwrap();
    survey(&mut link_to(&successor, 2).unwrap());

    cluster.kill(&[1, 2, 3]);
    assert_says(&fails(&cluster, "observer"), "the old folder may still work");
}

#[test]
fn a_build_below_the_lowest_format_exits_and_does_not_start_again() {
    let (cluster, mut operator) = launch_nodes(5);
    let status = operator.status(1).unwrap();
    assert_eq!((&*status.release, status.format), (env!("CARGO_PKG_VERSION"), FORMAT_VERSION));
    let (path, channel) = (cluster.node_dir(1).join("manifest.json"), link_to(&operator.folder, 1));
    let planned = fs::read(&path).unwrap();
    let raise = |manifest: &mut Manifest| {
        manifest.lowest_peer_format = FORMAT_VERSION + 1;
        Ok(())
    };
    operator.folder = operator.folder.change_manifest(raise).unwrap();
    let mut channel = channel.unwrap();
    channel.send(&Frame::Manifest(Box::new(operator.folder.manifest.signed().clone()))).unwrap();

    let complaint = format!("the manifest needs at least peer format {}", FORMAT_VERSION + 1);
    eventually("an exit", || cluster.failure(1).is_some());
    fs::write(&path, planned).unwrap();
    cluster.start(1).unwrap();
    eventually("a refusal to start", || cluster.log(1).matches(&complaint).count() == 2);
    assert_eq!(cluster.log(1).matches("starting").count(), 1);
}

#[test]
fn the_library_follows_shards_to_nodes_that_it_has_never_dialled() {
    let (cluster, mut operator) = launch_nodes(9);
    let driver = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (runtime, (_running, ended)) = (driver.handle().clone(), oneshot::channel::<()>());
    thread::spawn(move || driver.block_on(ended));
    let connect = || Client::connect(Config::insecure(vec![cluster.client_address(0).into()]));
    let [busy, idle] = [(); 2].map(|()| runtime.block_on(connect()).unwrap());
    let read = |client: &Client| {
        let register = runtime.block_on(client.get("key")).ok()?;
        Some(register.value()?.to_vec())
    };
    eventually("a write", || runtime.block_on(busy.rotate("key", 1, "value")).is_ok());

    operator.prepare(&[1, 5, 6, 7, 8]);
    eventually("a read during the move", || read(&busy).is_some());
    operator.finish_moves();

    // The idle one has asked for nothing, and so must find out by losing its connections.
    cluster.kill(&[0, 2, 3, 4]);
    for client in [&busy, &idle] {
        eventually("the new side", || (client.stats().nodes, client.stats().connected) == (5, 5));
        let before = client.stats().counts.direct;
        eventually("a direct read", || {
            read(client).is_some_and(|value| value == b"value")
                && client.stats().counts.direct > before
        });
    }
}
