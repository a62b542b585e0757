//! A host that edits files, redirects links, replays orders, copies nodes and listens in.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::{fs, io, thread};

use pawl_chaos::cluster::{Cluster, Ports, ReplicaState};
use pawl_core::{Action, Order};
use pawl_plan::OperatorFolder;
use pawl_trust::{Addresses, Listen, Manifest, NodeFolder, Signed};
use pawl_wire::{Channel, FORMAT_VERSION, Frame, Hello, Lane, Orders};

use crate::support::*;

#[test]
fn a_node_will_not_start_from_an_edited_or_a_foreign_manifest() {
    let secure = pawl_chaos::cluster::Plan { insecure_clients: false, ..plan(&[]) };
    let [ours, theirs] = [(); 2].map(|()| Cluster::plan(&secure).unwrap());
    let genuine = fs::read_to_string(ours.dir().join("manifest.json")).unwrap();
    let forgeries = [
        (genuine.replace(r#""write": 4"#, r#""write": 3"#), "it was edited"),
        (genuine.replace(r#"clients": false"#, r#"clients": true"#), "it was edited"),
        (fs::read_to_string(theirs.dir().join("manifest.json")).unwrap(), "belongs to cluster"),
    ];
    for (node, (forgery, complaint)) in forgeries.iter().enumerate() {
        fs::write(ours.node_dir(node).join("manifest.json"), forgery).unwrap();
        ours.start(node).unwrap();
        ours.wait_for_exit(node).unwrap();
        assert_says(&ours.log(node), complaint);
    }
    assert_eq!(ours.crashed(), [0, 1, 2]);
}

#[test]
fn peers_of_another_cluster_make_up_no_quorum() {
    let [ours, theirs] = [(); 2].map(|()| launch());
    assert_eq!(ask(&mut connect(&theirs, 0), "SET key theirs"), "OK");
    assert_gets_nowhere_by(&ours, |peer| theirs.peer_address(peer));
}

#[test]
fn several_addresses_of_one_node_count_once() {
    let cluster = launch();
    assert_gets_nowhere_by(&cluster, |_| cluster.peer_address(1));
}

#[test]
fn a_host_can_hand_over_only_a_manifest_that_the_operator_signed() {
    let cluster = launch();
    let operator = OperatorFolder::open(&cluster.dir()).unwrap();
    let hand_over = |manifest: &Signed<Manifest>| {
        let mut bytes =
            [b"K", &operator.peer_tls.knock.0[..], &u64::MAX.to_le_bytes()[..]].concat();
        pawl_wire::encode(manifest, &mut bytes);
        let mut socket = TcpStream::connect(cluster.peer_address(0)).unwrap();
        socket.write_all(&bytes).unwrap();
        let mut reply = Vec::new();
        socket.read_to_end(&mut reply).unwrap();
        assert_eq!(reply, b"", "a stranger is told nothing");
        let hello = Hello {
            manifest_serial: 0,
            incarnation: 0,
            lane: Lane::Status,
            access: None,
            outlook: Default::default(),
        };
        Channel::dial(&operator, 0, &hello).unwrap().1.manifest_serial > 0
    };
    let mut next = Manifest::clone(&operator.manifest);
    next.serial = 1;
    let forged = Signed::from_parts(operator.authority.cluster, next.clone(), [7; 64]);
    assert!(!hand_over(&forged));
    assert!(hand_over(&operator.sign(next)));
}

#[test]
fn an_order_works_once_and_only_if_the_operator_signed_it() {
    let (cluster, foreign) = (launch(), Cluster::plan(&plan(&[])).unwrap());
    let [operator, impostor] =
        [&cluster, &foreign].map(|it| OperatorFolder::open(&it.dir()).unwrap());
    let assert_is_ignored = |frame: &Frame| {
        let mut channel = dial(&operator);
        channel.send(frame).unwrap();
        assert!(
            survey(&mut channel).reports.iter().all(|it| it.standing.serving_epoch().is_some())
        );
        assert_eq!(ask(&mut connect(&cluster, 0), "SET key value"), "OK");
    };
    let status = survey(&mut dial(&operator));
    let fence = |report: &pawl_core::Report| Order {
        shard: report.shard,
        incarnation: report.incarnation,
        ballot: 99,
        action: Action::Fence { opened: 0, abandoned: Default::default() },
    };
    let replicas = status.reports.iter().map(fence).collect();
    let orders = Orders { replicas };
    let dismissal = pawl_wire::Dismissal {
        process: status.incarnation,
        ballots: vec![99; status.reports.len()],
    };
    let signed_by = |it: &OperatorFolder| {
        [
            Frame::Orders(Box::new(it.sign(orders.clone()))),
            Frame::Dismissal(Box::new(it.sign(dismissal.clone()))),
        ]
    };
    signed_by(&impostor).iter().for_each(assert_is_ignored);

    let genuine = signed_by(&operator);
    let mut channel = dial(&operator);
    genuine.iter().for_each(|frame| channel.send(frame).unwrap());
    cluster.wait_for_exit(0).unwrap();
    cluster.start(0).unwrap();
    cluster.wait_until_whole().unwrap();
    genuine.iter().for_each(assert_is_ignored);
}

#[test]
fn a_second_copy_is_locked_out_of_the_folder_and_elsewhere_raises_an_alarm() {
    let cluster = launch();
    let node = |dir| {
        let mut command = Command::new(PAWL);
        command.args(["node", "--tethered", "--workers=1", "--dir"]).arg(dir).stdin(Stdio::piped());
        command.stderr(Stdio::piped()).spawn().unwrap()
    };
    let mut squatter = node(cluster.node_dir(4));
    assert_says(&io::read_to_string(squatter.stderr.take().unwrap()).unwrap(), "another");
    assert!(!squatter.wait().unwrap().success());

    let (copy, ports) = (tempfile::tempdir().unwrap(), Ports::find(3).unwrap());
    for file in ["manifest.json", "access.json", "enclave.json"] {
        fs::copy(cluster.node_dir(4).join(file), copy.path().join(file)).unwrap();
    }
    let [client, peer, http] = [0, 1, 2].map(|offset| ports.address(offset));
    let addresses = Addresses::load(&cluster.node_dir(4)).unwrap();
    Addresses { listen: Some(Listen { client, peer, http }), ..addresses }
        .save(copy.path())
        .unwrap();
    let mut clone = node(copy.path().to_owned());
    await_alarm(&cluster, "cloned", 4);
    assert_says(&succeeds(&cluster, "status"), "ALARM, node 4: two copies");
    clone.wait().unwrap();
}

#[test]
fn no_key_or_value_can_be_read_on_a_disk_in_a_log_or_between_peers() {
    const SECRET: &str = "tell-tale";
    let (cluster, overheard) =
        (Cluster::plan(&plan(&["--log-level=trace"])).unwrap(), Arc::default());
    edit_addresses(&cluster, 0, |addresses| {
        (1..5).for_each(|peer| {
            addresses.nodes[peer].peer = tap(cluster.peer_address(peer), &overheard).into()
        });
    });
    start(&cluster, &ALL);
    succeeds(&cluster, "init");
    let (value, client) = (SECRET.repeat(400), &mut connect(&cluster, 0));
    (0..50).for_each(|key| heals(client, &format!("SET {SECRET}{key} {value}"), "OK"));
    cluster.kill(&ALL);

    let files = ALL.iter().flat_map(|&node| fs::read_dir(cluster.state_dir(node)).unwrap());
    let disks: Vec<u8> = files.flat_map(|file| fs::read(file.unwrap().path()).unwrap()).collect();
    for bytes in [&disks, &overheard.lock().unwrap()] {
        assert!(bytes.len() > 3 * 50 * value.len(), "the values did not pass this way");
        assert!(!bytes.windows(SECRET.len()).any(|window| window == SECRET.as_bytes()));
    }
    assert!(ALL.iter().all(|&node| !cluster.log(node).contains(SECRET)));
}

/// Greets a node with these formats, the newest first, and waits for it to log the complaint.
fn assert_greeting_is_refused(formats: &[u32], complaint: &str) {
    let cluster = launch();
    let tls = OperatorFolder::open(&cluster.dir()).unwrap().peer_tls.dial(0).unwrap();
    let socket = TcpStream::connect(cluster.peer_address(0)).unwrap();
    let (mut stream, mut greeting) = (rustls::StreamOwned::new(tls, socket), Vec::new());
    for format in formats {
        pawl_wire::encode(format, &mut greeting);
    }
    stream.write_all(&greeting).unwrap();
    eventually("the refusal", || cluster.log(0).contains(complaint));
}

#[test]
fn a_peer_of_a_later_format_is_refused_with_both_numbers() {
    let next = FORMAT_VERSION + 1;
    let complaint = format!(
        "it needs at least peer format {next}, and this build speaks none above {FORMAT_VERSION}"
    );
    assert_greeting_is_refused(&[next + 1, next], &complaint);
}

#[test]
fn a_peer_of_an_earlier_release_is_refused_with_both_numbers() {
    for formats in [&[3][..], &[9, 8], &[10], &[11], &[12], &[13]] {
        let complaint = format!(
            "it speaks no peer format above {}, and this build and its manifest need at least 14",
            formats[0]
        );
        assert_greeting_is_refused(formats, &complaint);
    }
}

/// Restarts node 0 with these addresses for its peers. It must neither recover nor answer.
fn assert_gets_nowhere_by(cluster: &Cluster, address_of: impl Fn(usize) -> SocketAddr) {
    cluster.kill(&[0]);
    edit_addresses(cluster, 0, |addresses| {
        (1..5).for_each(|peer| addresses.nodes[peer].peer = address_of(peer).into());
    });
    cluster.start(0).unwrap();
    eventually("a refusal", || cluster.log(0).contains("refused a peer"));
    let client = &mut connect(cluster, 0);
    assert_eq!(ask(client, "SET key value"), "TRYAGAIN");
    assert_eq!(ask(client, "GET key"), "TRYAGAIN");
    let status = cluster.status().unwrap();
    assert!(status.replicas().all(|it| (it.node == 0) == (it.state == ReplicaState::Recovering)));
}

#[test]
fn only_the_operator_is_told_the_keys_of_lost_registers() {
    let cluster = launch();
    let request = Frame::ListLost { shard: 0, after: None };
    let operator = OperatorFolder::open(&cluster.dir()).unwrap();
    let mut channel = dial(&operator);
    channel.send(&request).unwrap();
    assert!(matches!(channel.receive().unwrap(), Frame::LostKeys(Some(_))));

    cluster.kill(&[1]);
    let peer = NodeFolder::open(&cluster.node_dir(1)).unwrap();
    let mut channel = link_to(&peer, 0).unwrap();
    channel.send(&request).unwrap();
    // Frames are answered in order, so this fails if the request was answered.
    survey(&mut channel);
}

/// Connects to node 0 as the operator.
fn dial(operator: &OperatorFolder) -> Channel {
    link_to(operator, 0).unwrap()
}

/// Opens a proxy to `target` that keeps a copy of all that passes, either way.
fn tap(target: SocketAddr, overheard: &Arc<Mutex<Vec<u8>>>) -> SocketAddr {
    let (listener, overheard) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::clone(overheard));
    let relay = move |from: &TcpStream, to: &TcpStream| -> io::Result<()> {
        let (mut from, mut to, overheard) = (from.try_clone()?, to.try_clone()?, overheard.clone());
        to.set_nodelay(true)?;
        thread::spawn(move || {
            let mut buffer = [0; 16384];
            while let Ok(length @ 1..) = from.read(&mut buffer) {
                overheard.lock().unwrap().extend(&buffer[..length]);
                to.write_all(&buffer[..length]).ok();
            }
        });
        Ok(())
    };
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            TcpStream::connect(target)
                .and_then(|far| relay(&near, &far).and(relay(&far, &near)))
                .ok();
        }
    });
    address
}
