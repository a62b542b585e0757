//! Hosts and racks as people type them give the clean result, or a message that names the line and the cause.

use pawl_plan::{NewNode, OperatorFolder, PlanArgs, plan};
use tempfile::TempDir;

use crate::{Cluster, use_hosts};

const CLEAN: &str = "db0.example.net rack-a\ndb1.example.net rack-b\ndb2.example.net rack-c\n\
                     db3.example.net rack-a\ndb4.example.net rack-b\ndb5.example.net rack-c\n\
                     db6.example.net rack-a\ndb7.example.net rack-b\ndb8.example.net rack-c notary\n";

/// Each node's host and rack, and whether it is a notary only.
fn understood(adjust: impl FnOnce(&mut PlanArgs)) -> Result<Vec<(String, String, bool)>, String> {
    let dir = TempDir::new().unwrap();
    let mut args = PlanArgs::loopback(dir.path(), 5, 1, 7000);
    adjust(&mut args);
    let nodes = plan(&args).map_err(|error| error.to_string())?.manifest.nodes;
    let hosts = OperatorFolder::open(dir.path()).unwrap().addresses.clone();
    Ok(hosts
        .into_iter()
        .zip(nodes)
        .map(|(at, it)| (at.peer.host, it.rack, it.notary_only))
        .collect())
}

fn read(text: &str) -> Result<Vec<(String, String, bool)>, String> {
    understood(|args| use_hosts(args, text))
}

fn swapped(text: &str) -> String {
    text.lines().map(|line| line.rsplit(' ').collect::<Vec<_>>().join(" ") + "\n").collect()
}

#[test]
fn the_way_that_a_file_is_saved_makes_no_difference() {
    let clean = read(CLEAN).unwrap();
    for text in [
        format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")),
        format!("# host rack\n\n{}", CLEAN.replace('\n', "  # Bob's, for now\n\n")),
        CLEAN.replace('\n', " # a comment\r"),
        CLEAN.replace(' ', "\t"),
        CLEAN.replace(' ', "\u{a0}"),
        CLEAN.replace("db", "DB").replace("notary", "Notary"),
        CLEAN.trim_end().to_owned(),
    ] {
        assert_eq!(read(&text).as_ref(), Ok(&clean), "{text}");
    }
}

#[test]
fn a_slip_is_refused_by_its_line_and_cause() {
    let fourth = |line| CLEAN.replace("db3.example.net rack-a", line);
    let short = CLEAN.replace(".example.net", "").replace(" notary", "");
    let own_racks = "10.0.0.1 r1\n10.0.0.2 r2\n10.0.0.3 r3\n10.0.0.4 r4\n10.0.0.5 r5\n";
    for (text, line, cause) in [
        (fourth("db3.example.net Rack-A"), 4, "line 1 has \"rack-a\""),
        (fourth("db3.example.net rack_a"), 4, "spell them alike"),
        (fourth("db3.example.net racka"), 4, "spell them alike"),
        (fourth("db3.example.net rack\u{2013}a"), 4, "spell them alike"),
        (fourth("db3.example.net rack-a\u{200b}"), 4, "spell them alike"),
        (own_racks.replace("r4", "r01"), 4, "spell them alike"),
        (fourth("db3.example.net"), 4, "names no rack"),
        (fourth("db3.example.net notary"), 4, "names no rack"),
        (fourth("db3.example.net -"), 4, "needs a letter or a digit"),
        (fourth("db3.example.net rack a"), 4, "no space in a name"),
        (fourth("db3.example.net rack#1"), 4, "cannot have a #"),
        (fourth("db3.example.net rack-a,notary"), 4, "no commas"),
        (fourth("DB1.example.net rack-a"), 4, "line 2 puts it in \"rack-b\""),
        (format!("fd00::1 r1\nfd00:0::01 r2\n{own_racks}"), 2, "a host is in one rack"),
        (fourth("rack-a db3.example.net"), 4, "HOST and then RACK"),
        (short.replace("db3 rack-a", "rack-a db3"), 4, "HOST and then RACK"),
        (swapped(&CLEAN.replace(" notary", "")), 1, "HOST and then RACK"),
        (swapped(&short.replace("rack-", "r1")), 4, "a host is in one rack"),
        (swapped(own_racks), 1, "HOST and then RACK"),
        (own_racks.replace('\n', ".example.net\n"), 1, "looks like a host"),
        (format!("host rack\n{CLEAN}"), 1, "heading"),
        (format!("Production cluster\n\n{short}"), 1, "heading"),
        ("Hostname\nash\nbeech\ncedar\nelm\nfir\n".to_owned(), 1, "heading"),
        (format!("{CLEAN}Total 9\n"), 10, "heading"),
        (CLEAN.replace(' ', ","), 1, "no commas"),
    ] {
        let message = read(&text).expect_err(&text);
        assert!(
            message.contains(&format!(": line {line} ")) && message.contains(cause),
            "{message}"
        );
    }
}

#[test]
fn a_file_with_no_host_is_refused_as_such() {
    assert!(read("# host rack\n").unwrap_err().ends_with("it names no host"));
}

#[test]
fn sound_files_that_look_a_little_like_slips_are_taken() {
    for text in [
        "a r1-11\nb r11-1\nc r111\nd r10\ne r1",
        "db0 dc1.r1\ndb1 dc1.r2\ndb2 dc2.r1\ndb3 dc2.r2\ndb4 dc2.a",
        "db0 r1\ndb0 r1\ndb1 r2\ndb1 r2\ndb2 db2",
        "localhost a\nlocalhost b\n127.0.0.1 c\n127.0.0.1 d\n::1 e",
    ] {
        assert_eq!(read(text).map(|nodes| nodes.len()), Ok(5), "{text}");
    }
}

#[test]
fn the_racks_of_a_trial_are_checked_too() {
    let racks =
        |list: &str| understood(|args| args.racks = list.split(',').map(Into::into).collect());
    assert_eq!(racks("a, b, c, a, b").unwrap(), racks("a,b,c,a,b").unwrap());
    assert!(racks("a,b,c,A,b").unwrap_err().contains("node 3 has the rack \"A\", and node 0"));
}

#[test]
fn a_node_that_is_added_must_agree_with_the_others() {
    let cluster = Cluster::planned_with(|args| use_hosts(args, CLEAN));
    let add = |host: &str, rack: Option<&str>| {
        let new =
            NewNode { host: Some(host.into()), rack: rack.map(Into::into), ..NewNode::default() };
        let added = cluster.operator().add_node(&new).map_err(|error| error.to_string());
        added.map(|it| (it.manifest.nodes.len(), it.manifest.nodes.last().unwrap().rack.clone()))
    };
    for (host, rack, cause) in [
        ("db9.example.net", Some("Rack-A"), "node 0 has \"rack-a\""),
        ("db9.example.net", None, "with --rack"),
        ("db9.example.net", Some(""), "with --rack"),
        ("DB1.example.net", Some("rack-a"), "node 1 puts it in \"rack-b\""),
    ] {
        let message = add(host, rack).unwrap_err();
        assert!(message.contains(cause), "{message}");
    }
    assert_eq!(add("db9.example.net", Some("rack-a\r")), Ok((10, "rack-a".into())));
    assert_eq!(add("db10.example.net", Some("rack-d")), Ok((11, "rack-d".into())));
}

#[test]
fn ports_are_counted_for_each_host_if_the_plan_asks_and_added_nodes_follow_the_plan() {
    let same = [7000, 7003, 7000, 7000, 7000, 7000, 7003];
    for (same_ports, ports) in [(true, same), (false, [7000, 7003, 7006, 7009, 7012, 7015, 7018])] {
        let cluster = Cluster::planned_with(|args| {
            use_hosts(args, "a.test\na.test\nb.test\nc.test\nd.test\n");
            args.same_ports = same_ports;
        });
        for host in ["e.test", "B.test"] {
            let new = NewNode { host: Some(host.into()), ..NewNode::default() };
            cluster.operator().add_node(&new).unwrap();
        }
        for (node, port) in (0..).zip(ports) {
            let listen = cluster.node(node).listen;
            let bound = [listen.client, listen.peer, listen.http].map(|it| it.port());
            assert_eq!(bound, [port, port + 1, port + 2]);
            assert_eq!(cluster.operator().addresses[usize::from(node)].client.port, port);
        }
    }
}
