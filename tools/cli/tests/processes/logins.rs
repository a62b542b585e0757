//! Clients of a cluster that was not planned with `--insecure-clients`.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use pawl_chaos::cluster::{Cluster, Disk, End, PATIENCE, Plan};
use pawl_client::folder::{CLIENT_CA, ClientSettings};
use pawl_client::{Blocking, Config, ConnectError};
use redis::{Client, Connection, TlsCertificates, Value};

use crate::direct::Direct;
use crate::support::*;

#[test]
fn a_client_needs_tls_a_password_a_role_and_a_prefix() {
    let cluster = launch_secure();
    let (mut plain, mut reply) =
        (TcpStream::connect(cluster.client_address(0)).unwrap(), Vec::new());
    plain.write_all(format!("AUTH {}\r\n", password(&cluster, "writer")).as_bytes()).unwrap();
    plain.read_to_end(&mut reply).ok();
    assert!(!reply.starts_with(b"+OK"));

    let stranger = &mut open(&tls_client(&cluster, 0));
    assert_eq!(ask(stranger, "GET key"), "NOAUTH");
    assert_eq!(ask(stranger, "AUTH writer guess"), "WRONGPASS");
    assert_eq!(ask(stranger, "SET key stranger"), "NOAUTH");

    assert_eq!(ask(&mut log_in(&cluster, 0, "writer"), "SET key value"), "OK");
    let reader = &mut log_in(&cluster, 1, "reader");
    assert_eq!(ask(reader, "SET key reader"), "NOPERM");
    assert_eq!(ask(reader, "GET key"), "value");

    assert_says(&succeeds(&cluster, "user add fraud --role=writer --prefix=rules:"), "Every node");
    assert_says(&succeeds(&cluster, "user list"), "keys that begin with rules:");
    let fraud = &mut log_in(&cluster, 2, "fraud");
    assert_eq!(ask(fraud, "SET rules:1 value"), "OK");
    assert_eq!(ask(fraud, "GET key"), "NOPERM");
    succeeds(&cluster, "user remove fraud");
    assert_eq!(ask(fraud, "GET rules:1"), "NOAUTH");
}

#[test]
fn a_node_that_is_cut_off_calls_no_password_wrong() {
    let plan = Plan { insecure_clients: false, proxied: vec![End::Node(0)], ..plan(&[]) };
    let cluster = Cluster::launch(&plan).unwrap();
    // With no greeting, which the node would refuse once it had lost its peers.
    let info = tls_client(&cluster, 0).get_connection_info().clone();
    let settings = info.redis_settings().clone().set_skip_set_lib_name();
    let client = Client::open(info.set_redis_settings(settings)).unwrap();
    let log_in = |command: &str| ask(&mut open(&client), command);
    cluster.kill(&[0]);
    cluster.network().isolate(End::Node(0));
    let list = cluster.node_dir(0).join("access.json");
    let old_list = fs::read(&list).unwrap();
    succeeds(&cluster, "user add newcomer --role=reader");
    fs::write(&list, old_list).unwrap();
    let good = format!("AUTH newcomer {}", password(&cluster, "newcomer"));

    // It has had no time to lose a peer, but it has met none.
    start(&cluster, &[0]);
    assert_eq!(log_in(&good), "LOADING");
    let library = Config::from_folder(cluster.dir(), "newcomer").unwrap();
    let library = library.only(cluster.client_address(0).into());
    let refusal =
        within(PATIENCE, "the library's refusal", || match Blocking::connect(library.clone()) {
            Err(ConnectError::Refused { reason, .. }) => Some(reason),
            Err(_) => None,
            Ok(_) => panic!("the node cannot know this user"),
        });
    assert!(refusal.starts_with("LOADING"), "the library was told {refusal}");
    assert_eq!(log_in(&format!("AUTH writer {}", password(&cluster, "writer"))), "OK");

    cluster.network().heal();
    eventually("the login", || {
        let reply = log_in(&good);
        assert_ne!(reply, "WRONGPASS");
        reply == "OK"
    });
    eventually("a verdict", || log_in("AUTH newcomer guess") == "WRONGPASS");
    // It can still read, but the three that it has lost would be enough for a new password.
    cluster.kill(&[2, 3, 4]);
    eventually("no verdict", || log_in("AUTH newcomer guess") == "LOADING");
}

#[test]
fn a_retired_password_stays_retired_on_a_node_that_is_rolled_back() {
    let cluster = launch_secure();
    let old_login = format!("AUTH writer {}", password(&cluster, "writer"));
    let list = cluster.node_dir(4).join("access.json");
    let (old_list, old_disk) = (fs::read(&list).unwrap(), cluster.snapshot(4).unwrap());
    let old_client = &mut log_in(&cluster, 0, "writer");

    succeeds(&cluster, "user rotate writer");
    let new_client = &mut log_in(&cluster, 0, "writer");
    assert_eq!(ask(old_client, "SET key old"), "OK");
    cluster.kill(&[4]);
    assert_says(&is_unconcluded(&cluster, "user rotate writer --finish"), "Not reached: node 4");
    assert_eq!(ask(old_client, "SET key old"), "NOAUTH");
    assert_eq!(ask(new_client, "SET key new"), "OK");

    // From here the operator keeps away, so only its peers can tell node 4.
    fs::write(&list, old_list).unwrap();
    cluster.restart(4, &Disk::Old(old_disk)).unwrap();
    let thief = &mut open(&tls_client(&cluster, 4));
    eventually("the refusal", || {
        let (login, read) = (ask(thief, &old_login), ask(thief, "GET key"));
        assert!(matches!(&*read, "NOAUTH" | "TRYAGAIN"), "the old password got {read}");
        login == "WRONGPASS"
    });
    heals(&mut log_in(&cluster, 4, "writer"), "GET key", "new");
}

#[test]
fn a_request_that_waits_for_the_first_link_does_not_outlive_its_password() {
    no_waiting_request_outlives_its_password();
}

pub fn no_waiting_request_outlives_its_password() {
    let cluster = launch_secure();
    let old_login = format!("AUTH writer {}", password(&cluster, "writer"));
    let list = cluster.node_dir(4).join("access.json");
    let old_list = fs::read(&list).unwrap();
    succeeds(&cluster, "user rotate writer");
    succeeds(&cluster, "user rotate writer --finish");
    let owner = &mut log_in(&cluster, 0, "writer");
    assert_eq!(ask(owner, "SET key secret"), "OK");

    // The host keeps node 4 from its peers until the thief's requests are under way.
    fs::write(&list, old_list).unwrap();
    (0..4).for_each(|node| cluster.pause(node));
    cluster.restart(4, &Disk::Empty).unwrap();
    let thief = &mut open(&tls_client(&cluster, 4));
    assert_eq!(ask(thief, &old_login), "OK");
    thief.send_packed_command(b"GET key\r\nSET planted value\r\n").unwrap();
    sleep(Duration::from_millis(50));
    (0..4).for_each(|node| cluster.unpause(node));

    let replies = [(); 2].map(|()| thief.recv_response().and_then(Value::extract_error));
    assert!(replies.iter().all(Result::is_err), "the old password got {replies:?}");
    heals(owner, "GET planted", "nil");
}

#[test]
fn a_direct_client_whose_password_is_revoked_is_dropped() {
    let cluster = launch_secure();
    let login = format!("AUTH writer {}", password(&cluster, "writer"));
    let mut direct = Direct::connect_with_a_digest(&cluster, 0, &login);
    succeeds(&cluster, "user remove writer");
    direct.send_read(4);
    assert!(direct.is_dropped());
}

#[test]
fn a_client_that_never_logs_in_is_dropped_and_an_idle_user_is_not() {
    let cluster = launch_secure();
    let user = &mut log_in(&cluster, 0, "reader");
    let stranger = &mut open(&tls_client(&cluster, 0));
    assert_eq!(ask(stranger, "GET key"), "NOAUTH");
    eventually("the stranger to be dropped", || ask(stranger, "GET key") == "disconnected");
    assert_eq!(ask(user, "GET key"), "nil");
}

#[test]
fn wrong_passwords_are_counted_and_logged_sparingly_and_without_secrets() {
    let cluster = launch_secure();
    log_in(&cluster, 0, "reader");
    for attempt in ["AUTH secret-name secret-guess", "HELLO 2 AUTH writer secret-guess"] {
        let guesser = &mut open(&tls_client(&cluster, 0));
        (0..100).for_each(|_| assert_eq!(ask(guesser, attempt), "WRONGPASS"));
        eventually("a log line", || cluster.log(0).contains("wrong passwords"));
    }
    assert_says(&http_get(&cluster, 0, "/metrics"), "\npawl_wrong_passwords_total 200\n");
    // Time for a line that should not come.
    sleep(Duration::from_secs(1));
    assert_eq!(cluster.log(0).matches("wrong passwords").count(), 1);
    assert!(!cluster.log(0).contains("secret"));
}

#[test]
fn a_list_that_an_earlier_release_saved_in_the_clear_is_obeyed_and_then_sealed() {
    let cluster = launch_secure();
    let (given, saved) =
        (cluster.node_dir(0).join("access.json"), cluster.state_dir(0).join("access.json"));
    let first_list = fs::read(&given).unwrap();
    cluster.kill(&ALL);
    // The command would refuse with every node off, and no node is to be told.
    let mut folder = pawl_plan::OperatorFolder::open(&cluster.dir()).unwrap();
    folder.add_user("shop", pawl_trust::Role::Reader, vec!["tell-tale".to_owned()]).unwrap();
    fs::rename(&given, &saved).and_then(|()| fs::write(&given, first_list)).unwrap();
    cluster.start(0).unwrap();
    log_in(&cluster, 0, "shop");
    eventually("it to be sealed", || !fs::read_to_string(&saved).unwrap().contains("tell-tale"));
}

#[test]
fn only_a_reissued_certificate_is_good_for_a_new_host() {
    let cluster = launch_secure();
    let settings = ClientSettings::load(&cluster.dir()).unwrap();
    let shake_hands = || {
        let mut tls = settings.start_tls(&"elsewhere.example:1".parse().unwrap()).unwrap().unwrap();
        tls.complete_io(&mut TcpStream::connect(cluster.client_address(0)).unwrap())
    };
    assert_says(&shake_hands().unwrap_err().to_string(), "not valid for name");
    succeeds(&cluster, "certificate --node=0 --host=elsewhere.example");
    cluster.restart(0, &Disk::Empty).unwrap();
    cluster.wait_until_whole().unwrap();
    shake_hands().unwrap();
}

#[test]
fn no_file_of_an_old_node_or_a_new_one_shows_a_prefix() {
    let cluster = launch_secure();
    succeeds(&cluster, "user add shop --role=reader --prefix=tell-tale");
    let node = cluster.add(&["127.0.0.1"]).unwrap();
    succeeds(&cluster, "user add later --role=reader --prefix=tell-tale-too");
    start(&cluster, &[node]);
    eventually("the newest list", || {
        let serial = |node| cluster.metric(node, "pawl_access_serial").ok();
        serial(node).is_some_and(|it| Some(it) == serial(0))
    });
    eventually("it to be saved", || cluster.state_dir(0).join("access.json").exists());
    cluster.kill(&[0, node]);

    let in_hex = String::from_iter("tell-tale".bytes().map(|byte| format!("{byte:02x}")));
    let mut paths = vec![cluster.node_dir(0), cluster.node_dir(node)];
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            let text = String::from_utf8_lossy(&fs::read(&path).unwrap()).into_owned();
            assert!(!text.contains("tell-tale") && !text.contains(&in_hex), "{path:?}");
        }
    }
}

#[test]
fn a_rotation_that_is_cut_short_leaves_a_password_that_works_and_can_be_run_again() {
    let cluster = launch_secure();
    let old = password(&cluster, "writer");
    // It fails once it has saved the list, and before it has told any node.
    let obstacle = cluster.node_dir(0).join("access.json");
    fs::remove_file(&obstacle).and_then(|()| fs::create_dir(&obstacle)).unwrap();
    fails(&cluster, "user rotate writer");
    fs::remove_dir(&obstacle).unwrap();
    heals(&mut log_in(&cluster, 1, "writer"), "SET key value", "OK");
    assert_says(&fails(&cluster, "user rotate writer --finish"), "cut short");

    succeeds(&cluster, "user rotate writer");
    assert_ne!(password(&cluster, "writer"), old);
    heals(&mut log_in(&cluster, 1, "writer"), "GET key", "value");
}

#[test]
fn a_change_of_users_does_not_miss_a_retired_node() {
    let cluster = Cluster::launch(&Plan { nodes: 6, ..plan(&[]) }).unwrap();
    cluster.kill(&[5]);
    succeeds(&cluster, "retire --node 5 --yes");
    let said = succeeds(&cluster, "user add new --role reader");
    assert!(!said.contains("node 5"), "{said}");
}

pub fn launch_secure() -> Cluster {
    Cluster::launch(&Plan { insecure_clients: false, ..plan(&[]) }).unwrap()
}

pub fn password(cluster: &Cluster, user: &str) -> String {
    fs::read_to_string(cluster.dir().join(format!("clients/{user}.password"))).unwrap()
}

pub fn tls_client(cluster: &Cluster, node: usize) -> Client {
    let root_cert = Some(fs::read(cluster.dir().join(CLIENT_CA)).unwrap());
    let url = format!("rediss://{}", cluster.client_address(node));
    Client::build_with_tls(url, TlsCertificates { client_tls: None, root_cert }).unwrap()
}

#[track_caller]
pub fn log_in(cluster: &Cluster, node: usize, user: &str) -> Connection {
    let mut connection = open(&tls_client(cluster, node));
    assert_eq!(ask(&mut connection, &format!("AUTH {user} {}", password(cluster, user))), "OK");
    connection
}

#[test]
fn no_handshake_is_made_for_a_client_that_gave_up_while_it_waited() {
    let cluster = launch_secure();
    let settings = ClientSettings::load(&cluster.dir()).unwrap();
    let say_hello = || {
        let mut socket = TcpStream::connect(cluster.client_address(0)).unwrap();
        let mut tls = settings.start_tls(&settings.addresses[0]).unwrap().unwrap();
        tls.write_tls(&mut socket).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket
    };
    cluster.pause(0);
    let [mut gone, mut waiting] = [say_hello(), say_hello()];
    gone.shutdown(std::net::Shutdown::Write).unwrap();
    cluster.unpause(0);
    assert_eq!(waiting.read(&mut [0]).unwrap(), 1);
    assert_eq!(gone.read(&mut [0]).unwrap_or(0), 0);
}
