use pawl_client::folder::ClientSettings;
use pawl_trust::{MAX_ACCESS_BYTES, Role, VerifiedAccess};

use crate::Cluster;

#[test]
fn a_node_saves_no_list_and_no_manifest_over_a_newer_one() {
    let cluster = Cluster::new();
    let (node, mut operator) = (cluster.node(0), cluster.operator());
    operator.add_user("later", Role::Reader, Vec::new()).unwrap();
    let operator = operator.change_manifest(|_| Ok(())).unwrap();
    node.remember_access(&operator.access).unwrap();
    node.remember_manifest(&operator.manifest).unwrap();
    let saved =
        || ["access", "manifest"].map(|it| cluster.read(&format!("node-0/state/{it}.json")));
    let newer = saved();
    node.remember_access(&node.access).unwrap();
    node.remember_manifest(&node.manifest).unwrap();
    assert_eq!(saved(), newer);
}

#[test]
fn a_fifo_in_place_of_a_saved_list_or_manifest_holds_nothing_up() {
    let (done, finished) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let cluster = Cluster::new();
        let dir = cluster.dir().join("node-0");
        std::fs::create_dir_all(dir.join("state")).unwrap();
        let fifos = ["state/access.json", "state/manifest.json"].map(|name| dir.join(name));
        assert!(std::process::Command::new("mkfifo").args(&fifos).status().unwrap().success());
        pawl_trust::NodeFolder::flush(&dir);
        let node = cluster.node(0);
        node.saved_access_version();
        node.remember_access(&node.access).unwrap();
        node.remember_manifest(&node.manifest).unwrap();
        done.send(fifos.iter().all(|path| path.is_file())).unwrap();
    });
    assert_eq!(finished.recv_timeout(std::time::Duration::from_secs(60)), Ok(true));
}

#[test]
fn the_planned_users_have_their_roles() {
    let cluster = Cluster::new();
    let access = cluster.node(0).access;
    for (user, other, writes) in [("reader", "writer", false), ("writer", "reader", true)] {
        let password = ClientSettings::load_as(cluster.dir(), user).unwrap().password.unwrap();
        for name in [Some(user), Some("default"), None] {
            let grant = access.authenticate(name.map(str::as_bytes), password.as_bytes()).unwrap();
            assert_eq!(
                (grant.user(), grant.may_read(b"k"), grant.may_write(b"k")),
                (user, true, writes)
            );
        }
        assert_eq!(access.authenticate(Some(other.as_bytes()), password.as_bytes()), None);
        assert_eq!(access.authenticate(Some(user.as_bytes()), &password.as_bytes()[1..]), None);
    }
    assert_eq!(access.authenticate(None, b""), None);
}

#[test]
fn prefixes_limit_reads_and_writes() {
    let cluster = Cluster::new();
    let prefixes = vec!["m:{1}:".into(), "m:{2}:".into()];
    let password = cluster.operator().add_user("shop", Role::Writer, prefixes).unwrap();
    let grant = cluster.node(3).access.authenticate(None, password.as_bytes()).unwrap();
    assert!(grant.may_read(b"m:{1}:fence") && grant.may_write(b"m:{2}:fence"));
    assert!(!grant.may_read(b"m:{3}:fence") && !grant.may_write(b"m:{1}"));
}

#[test]
fn rotation_has_no_gap_and_then_ends_the_old_password() {
    let cluster = Cluster::new();
    let mut operator = cluster.operator();
    let old = cluster.read("clients/writer.password");
    let old = operator.access.authenticate(None, old.as_bytes()).unwrap();

    let new = operator.rotate_user("writer").unwrap();
    operator.deliver_password("writer").unwrap();
    assert_eq!(cluster.read("clients/writer.password"), new);
    let new = operator.access.authenticate(None, new.as_bytes()).unwrap();
    assert!(operator.access.revalidate(&old).is_some());

    operator.finish_rotation("writer").unwrap();
    assert!(operator.access.revalidate(&old).is_none());
    assert!(operator.access.revalidate(&new).is_some());

    operator.remove_user("writer").unwrap();
    operator.add_user("writer", Role::Writer, Vec::new()).unwrap();
    assert!(operator.access.revalidate(&new).is_none(), "a namesake inherits no connection");
}

#[test]
fn a_rotation_that_fails_part_of_the_way_does_not_lose_the_new_password() {
    let cluster = Cluster::new();
    let obstacle = cluster.dir().join("node-0/access.json");
    std::fs::remove_file(&obstacle).and_then(|()| std::fs::create_dir(&obstacle)).unwrap();
    assert!(cluster.operator().rotate_user("writer").is_err());
    std::fs::remove_dir(&obstacle).unwrap();

    let mut operator = cluster.operator();
    let listed = operator.access.users.clone();
    assert!(operator.finish_rotation("writer").unwrap_err().to_string().contains("cut short"));
    operator.rotate_user("writer").unwrap();
    assert_eq!(operator.access.users, listed);
    operator.deliver_password("writer").unwrap();
    assert!(operator.rotate_user("writer").unwrap_err().to_string().contains("--finish"));
    operator.finish_rotation("writer").unwrap();
    let password = cluster.read("clients/writer.password");
    assert!(operator.access.authenticate(None, password.as_bytes()).is_some());
}

#[test]
fn only_a_newer_genuine_list_is_adopted() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let (first_file, node) = (ours.read("node-0/access.json"), ours.node(0));
    let authority = node.enclave.authority();
    let [newer, foreign] = [&ours, &theirs].map(|cluster| {
        let mut operator = cluster.operator();
        operator.remove_user("reader").unwrap();
        operator.access.into_signed()
    });
    assert!(node.access.successor(foreign, &authority).is_err());
    let adopted = node.access.successor(newer, &authority).unwrap().unwrap();
    assert!(adopted.successor(node.access.signed().clone(), &authority).unwrap().is_none());

    ours.write("node-0/access.json", &first_file);
    node.remember_access(&adopted).unwrap();
    assert_eq!(ours.node(0).access.serial, adopted.serial);
    for unusable in ["torn", &theirs.read("access.json")] {
        ours.write("node-0/state/access.json", unusable);
        assert_eq!(ours.node(0).access.serial, 1);
    }
}

/// Two copies of one folder. The first removes `writer`. The second removes `reader`, and has the higher serial.
fn diverged(cluster: &Cluster) -> [VerifiedAccess; 2] {
    let files = ["access.json", "node-0/access.json"].map(|it| (it, cluster.read(it)));
    [("writer", 1_000_000), ("reader", 2_000_000)].map(|(name, date)| {
        let mut operator = cluster.operator().dated(date);
        operator.remove_user(name).unwrap();
        files.iter().for_each(|(file, text)| cluster.write(file, text));
        operator.access
    })
}

#[test]
fn revocations_accumulate_in_either_order_and_each_raises_the_version() {
    let cluster = Cluster::new();
    let ([lower, higher], authority) = (diverged(&cluster), cluster.operator().authority);
    for (known, offered) in [(&lower, &higher), (&higher, &lower)] {
        let merged = known.successor(offered.signed().clone(), &authority).unwrap().unwrap();
        assert_eq!((merged.serial, &merged.users[..]), (higher.serial, &[][..]));
        assert!(merged.version > known.version);
        assert!(merged.successor(offered.signed().clone(), &authority).unwrap().is_none());
    }
}

#[test]
fn a_node_keeps_the_revocations_of_both_its_files_and_of_one_that_it_replaces() {
    let cluster = Cluster::new();
    let ([lower, higher], node) = (diverged(&cluster), cluster.node(0));
    let planned = cluster.read("node-0/access.json");
    node.remember_access(&lower).unwrap();
    cluster.write("node-0/access.json", &higher.to_json());
    assert_eq!(cluster.node(0).access.users, []);

    cluster.write("node-0/access.json", &planned);
    node.remember_access(&higher).unwrap();
    assert_eq!(cluster.node(0).access.users, []);
}

#[test]
fn the_next_change_puts_diverged_revocations_under_one_signature() {
    let cluster = Cluster::new();
    let (both, mut operator) = (diverged(&cluster), cluster.operator());
    let password = operator.access.users[1].password.id();
    assert!(operator.take_up_access(both.map(VerifiedAccess::into_signed)).unwrap());
    let merged = operator.access.clone();
    operator.add_user("writer", Role::Writer, Vec::new()).unwrap();
    let next =
        merged.successor(operator.access.signed().clone(), &operator.authority).unwrap().unwrap();
    assert_eq!([&merged, &next].map(|it| it.signed().revocations.len()), [2, 1]);
    assert_eq!((next.users.len(), next.user_of(password)), (1, Some("writer")));
}

#[test]
fn a_revocation_that_the_operator_did_not_sign_is_not_taken() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let ([foreign, _], node) = (diverged(&theirs), ours.node(0));
    let mut offered = node.access.signed().clone();
    offered.revocations = foreign.into_signed().revocations;
    assert!(node.access.successor(offered.clone(), &node.authority).is_err());
    assert!(offered.verify(&node.authority).is_err());
}

#[test]
fn two_operators_never_reuse_a_serial() {
    let cluster = Cluster::new();
    let (mut first, mut second) = (cluster.operator(), cluster.operator());
    first.remove_user("reader").unwrap();
    second.remove_user("writer").unwrap();
    assert!(second.access.serial > first.access.serial && second.access.users.is_empty());
}

#[test]
fn taken_reserved_and_path_like_names_are_refused() {
    let cluster = Cluster::new();
    for name in ["writer", "default", "", "../operator/keys"] {
        assert!(cluster.operator().add_user(name, Role::Reader, Vec::new()).is_err(), "{name}");
    }
    assert_eq!(cluster.operator().access.serial, 1);
}

#[test]
fn a_namesake_inherits_no_unconfirmed_rotation() {
    let cluster = Cluster::new();
    let mut operator = cluster.operator();
    operator.rotate_user("writer").unwrap();
    operator.deliver_password("writer").unwrap();
    operator.finish_rotation("writer").unwrap();
    assert!(operator.add_user("writer", Role::Writer, Vec::new()).is_err());
    operator.finish_rotation("writer").expect("it may be repeated until it is confirmed");

    operator.remove_user("writer").unwrap();
    operator.add_user("writer", Role::Writer, Vec::new()).unwrap();
    assert!(operator.finish_rotation("writer").unwrap_err().to_string().contains("still works"));
}

#[test]
fn a_list_that_nodes_could_not_take_is_never_signed() {
    let cluster = Cluster::new();
    let mut operator = cluster.operator();
    let mut add = |name, bytes| {
        let added = operator.add_user(name, Role::Reader, vec!["p".repeat(1 + bytes)]);
        added.map(|_| operator.access.longest_bytes())
    };
    let before = add("one", 0).unwrap();
    let with_another = add("two", 0).unwrap();
    let room = MAX_ACCESS_BYTES - with_another - (with_another - before);
    assert!(add("six", room + 1).unwrap_err().to_string().contains("fewer or shorter prefixes"));
    assert!(!cluster.dir().join("clients/six.password").exists());
    add("six", room).unwrap();

    for name in ["reader", "writer", "one", "two", "six"] {
        operator.rotate_user(name).unwrap();
    }
    let list = operator.access.signed().list.clone().verify(&operator.authority).unwrap();
    assert_eq!(borsh::object_length(&(list.serial, &list.users)).unwrap(), MAX_ACCESS_BYTES);
}

#[test]
fn a_saved_list_shows_no_prefix_and_still_serves_a_node_or_the_operator() {
    let cluster = Cluster::new();
    let (first_file, mut operator) = (cluster.read("access.json"), cluster.operator());
    operator.add_user("shop", Role::Reader, vec!["tell-tale".into()]).unwrap();
    cluster.node(0).remember_access(&operator.access).unwrap();
    let saved = cluster.read("node-0/state/access.json");
    assert!(!saved.contains("tell-tale") && !saved.contains(&hex::encode("tell-tale")));

    cluster.write("node-0/access.json", &first_file);
    assert_eq!(*cluster.node(0).access, *operator.access);
    cluster.write("access.json", &saved);
    cluster.operator().remove_user("shop").unwrap();
    assert!(cluster.operator().access.serial > operator.access.serial);
}

#[test]
fn the_list_that_a_node_is_installed_with_shows_no_prefix() {
    let cluster = Cluster::new();
    let mut operator = cluster.operator();
    operator.add_user("shop", Role::Reader, vec!["tell-tale".into()]).unwrap();
    operator.add_node(&pawl_plan::NewNode::default()).unwrap();
    for node in [0, 5] {
        let file = format!("node-{node}/access.json");
        let text = cluster.read(&file);
        assert!(!text.contains("tell-tale") && !text.contains(&hex::encode("tell-tale")));
        assert_eq!(*cluster.node(node).access, *operator.access);
    }
}

#[test]
fn a_prefix_that_is_empty_or_ends_in_a_wildcard_adds_no_user() {
    let cluster = Cluster::new();
    for (prefix, fault) in [("", "would allow every key"), ("m:{42}:*", "no wildcard")] {
        for prefixes in [vec![prefix.into()], vec!["m:{acme}:".into(), prefix.into()]] {
            let refusal = cluster.operator().add_user("acme", Role::Writer, prefixes).unwrap_err();
            assert!(refusal.to_string().contains(fault), "{refusal}");
        }
    }
    assert_eq!(cluster.operator().access.users.len(), 2);
}

#[test]
fn a_long_list_of_users_stays_out_of_a_nodes_folder() {
    let cluster = Cluster::new();
    cluster.operator().add_user("many", Role::Reader, vec!["p".repeat(600_000)]).unwrap();
    assert!(cluster.read("node-0/access.json").len() < 1 << 20);
    assert!(cluster.node(0).access.users.is_empty());
    assert_eq!(cluster.operator().access.users.len(), 3);
}
