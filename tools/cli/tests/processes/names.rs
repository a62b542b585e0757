//! No command takes from a certificate a name that clients may be using.

use std::fs;
use std::path::Path;

use pawl_plan::OperatorFolder;

use crate::company_authority::openssl;
use crate::key_procedures::*;
use crate::logins::launch_secure;
use crate::rotation::{BEGIN, FINISH, copy_of};
use crate::support::*;

const BALANCER: &str = "pawl.example";

#[test]
fn a_balancers_name_outlasts_a_rebuild_an_addition_and_a_rotation() {
    let cluster = launch_secure();
    let dir = &cluster.dir();
    succeeds(&cluster, &format!("certificate --name {BALANCER}"));
    succeeds(&cluster, "certificate --node 1 --name one.example");
    let added = cluster.add(&[]).unwrap();
    cluster.start(added).unwrap();
    [BEGIN, FINISH].iter().for_each(|it| drop(succeeds(&cluster, it)));
    assert!(names(dir, 1).contains("one.example") && !names(dir, added).contains("one.example"));

    cluster.kill(&[4]);
    let mistake = format!("certificate --node 4 --host {BALANCER}");
    assert_says(&fails(&cluster, &mistake), "give it with --name");
    for host in ["first.example", "second.example"] {
        succeeds(&cluster, &format!("certificate --node 4 --host {host}"));
    }
    assert!(names(dir, 4).contains("second.example") && !names(dir, 4).contains("first.example"));
    (0..=added).for_each(|node| assert_says(&names(dir, node), BALANCER));

    assert_says(&fails(&cluster, "certificate --drop-name second.example"), "cannot be dropped");
    succeeds(&cluster, &format!("certificate --drop-name {BALANCER}"));
    assert!((0..=added).all(|node| !names(dir, node).contains(BALANCER)));
}

#[test]
fn a_node_that_stays_keeps_its_host_and_no_renewal_loses_a_name() {
    let (cluster, company) = (launch_secure(), Company::new());
    let dir = &cluster.dir();
    company.rotate(&cluster, dir).unwrap();
    let earlier = dir.join("earlier.pem");
    fs::copy(company.sign(dir, 0, "certificate.csr", 90), &earlier).unwrap();
    succeeds(&cluster, &format!("certificate --node 0 --host {BALANCER}"));
    company.renew(&cluster, dir, 0, 90);
    assert_says(&names(dir, 0), BALANCER);
    assert_eq!(OperatorFolder::open(dir).unwrap().addresses[0].client.host, "127.0.0.1");

    let install = format!("certificate --install {}", earlier.display());
    assert_says(&fails(&cluster, &install), &format!("it lacks {BALANCER}"));
    succeeds(&cluster, &format!("certificate --node 0 --drop-name {BALANCER}"));
    succeeds(&cluster, &install);
}

#[test]
fn the_end_of_a_rotation_loses_no_name_that_was_added_during_it() {
    let (cluster, company) = (launch_secure(), Company::new());
    company.begin_rotation(&cluster, &cluster.dir()).unwrap();
    succeeds(&cluster, &format!("certificate --node 0 --name {BALANCER}"));
    assert_says(&fails(&cluster, FINISH), "no valid certificate for the new key of node 0");
    company.install(&cluster.dir(), 0, "next-certificate.csr", 90);
    succeeds(&cluster, FINISH);
    assert_says(&names(&cluster.dir(), 0), BALANCER);
}

#[test]
fn a_node_that_an_old_copy_rebuilds_has_the_name_that_the_others_show() {
    let cluster = launch_secure();
    let old = copy_of(&cluster.dir());
    succeeds(&cluster, &format!("certificate --name {BALANCER}"));
    (0..4).for_each(|node| deliver_certificate(&cluster, &cluster.dir(), node));
    cluster.kill(&[4]);
    let rebuild = "certificate --node 4 --host 127.0.0.1";
    eventually("the nodes to report it", || {
        exits(0, old.path(), rebuild);
        names(old.path(), 4).contains(BALANCER)
    });
}

fn names(dir: &Path, node: usize) -> String {
    openssl(dir, &format!("x509 -in node-{node}/certificate.pem -noout -ext subjectAltName"))
}
