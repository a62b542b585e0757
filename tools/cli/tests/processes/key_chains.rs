//! Seeded chains of the manual's procedures. Two operators each have a copy of the folder. They replace the
//! other's at most once in a rotation, and otherwise do just what a command that refuses tells them to:
//! fetch the other's copy, or, in the chain where that is never to be had, take over.
//!
//! `PAWL_SEED=N` gives other chains than CI's.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use pawl_chaos::cluster::{Cluster, Disk};
use pawl_client::{Blocking, Config};
use pawl_trust::NodeFolder;
use rand::prelude::*;
use rand::rngs::StdRng;
use tempfile::TempDir;

use crate::key_procedures::*;
use crate::logins::launch_secure;
use crate::rotation::{BEGIN, FINISH, copy_node_files, copy_of, operate_in};
use crate::support::*;

#[derive(Clone, Copy, Debug)]
enum Procedure {
    Rotate { to_company: bool },
    ForgetDiskKeys,
    Renew,
    ReplaceMachine,
    ReplaceObserver,
    StopAndResume,
}

/// When a rotation's operator replaces the other's copy.
#[derive(Clone, Copy, PartialEq)]
enum Handover {
    AtTheEnd,
    Midway,
    Never,
}

struct Chain {
    cluster: Cluster,
    company: Company,
    copies: [TempDir; 2],
    has_company: bool,
    handover: Handover,
    takes_over: bool,
    /// During the present procedure.
    has_fetched: bool,
}

#[test]
fn a_chain_of_procedures_from_the_clusters_authority_cuts_nobody_off() {
    run(false, [Handover::AtTheEnd; 2]);
}

#[test]
fn a_chain_of_procedures_from_a_companys_authority_cuts_nobody_off() {
    run(true, [Handover::AtTheEnd; 2]);
}

#[test]
fn a_chain_of_procedures_with_copies_that_miss_rotations_cuts_nobody_off() {
    run(true, [Handover::Midway, Handover::Never]);
}

fn run(has_company: bool, [handover, next_handover]: [Handover; 2]) {
    use Procedure::*;
    let seed: u64 = std::env::var("PAWL_SEED").map_or(1, |it| it.parse().unwrap());
    let mut random = StdRng::seed_from_u64(2 * seed + u64::from(has_company));
    let (cluster, company) = (launch_secure(), Company::new());
    if has_company {
        company.rotate(&cluster, &cluster.dir()).unwrap();
    }
    succeeds(&cluster, "set key value --version 1");
    let copies = [(); 2].map(|()| copy_of(&cluster.dir()));
    let (takes_over, has_fetched) = (handover == Handover::Midway, false);
    let mut chain =
        Chain { cluster, company, copies, has_company, handover, takes_over, has_fetched };
    let [first, second] = [(); 2].map(|()| Rotate { to_company: random.random() });
    let mut procedures = [
        first,
        second,
        ForgetDiskKeys,
        Renew,
        Renew,
        ReplaceMachine,
        ReplaceMachine,
        ReplaceObserver,
        StopAndResume,
    ];
    procedures.shuffle(&mut random);

    let (mut nodes, mut dropped) = (ALL.to_vec(), BTreeSet::new());
    for (step, procedure) in (0..).zip(procedures) {
        let (who, node) = (random.random_range(0..2), *nodes.choose(&mut random).unwrap());
        println!("{procedure:?} from copy {who}, with node {node}");
        let before = chain.keys_of(&nodes);
        chain.follow_with_remedies(procedure, who, &nodes, node, step);
        if let Rotate { to_company } = procedure {
            (chain.has_company, chain.handover) = (to_company, next_handover);
        }
        let dir = chain.copies[who].path();
        eventually("the cluster to serve", || operate_in(dir, "resume").status.success());
        nodes = active_nodes(dir);
        let held = chain.keys_of(&nodes);
        dropped.extend(&before - &held);
        assert!(held.is_disjoint(&dropped), "a dropped key is back");
        chain.cluster.restart(*nodes.choose(&mut random).unwrap(), &Disk::Honest).unwrap();
        eventually("`status` to succeed", || operate_in(dir, "status").status.success());
        chain.check_clients(dir, &nodes);
    }
}

impl Chain {
    fn follow_with_remedies(
        &mut self,
        procedure: Procedure,
        who: usize,
        nodes: &[usize],
        node: usize,
        step: u32,
    ) {
        let mut refusals = BTreeSet::new();
        self.has_fetched = false;
        while let Err(refusal) = self.follow(procedure, who, node, step) {
            println!("{refusal}");
            self.apply_remedy(&refusal, who, nodes);
            assert!(refusals.insert(refusal), "its remedy has not helped");
        }
    }

    fn follow(
        &mut self,
        procedure: Procedure,
        who: usize,
        node: usize,
        step: u32,
    ) -> Result<(), String> {
        let (cluster, company, dir) =
            (&self.cluster, &self.company, &self.copies[who].path().to_owned());
        let run = |command: &str| see_through(cluster, dir, command);
        match procedure {
            Procedure::Rotate { to_company } => {
                if to_company {
                    company.begin_rotation(cluster, dir)?;
                } else {
                    run(&format!("{BEGIN} --cluster-authority"))?;
                }
                let midway = copy_of(dir);
                run(FINISH)?;
                match self.handover {
                    Handover::AtTheEnd => self.copies[1 - who] = copy_of(dir),
                    Handover::Midway => self.copies[1 - who] = midway,
                    Handover::Never => {}
                }
            }
            Procedure::ForgetDiskKeys => run(FORGET)?,
            Procedure::Renew => {
                run(&format!("certificate --node {node} --host 127.0.0.1 --host n{step}.example"))?;
                if self.has_company {
                    company.install(dir, node, "certificate.csr", 100 + step);
                }
                deliver_certificate(cluster, dir, node);
            }
            Procedure::ReplaceMachine => {
                let added = cluster.add_by(|| run("add").map_err(anyhow::Error::msg));
                let added = added.map_err(|it| it.to_string())?;
                if self.has_company {
                    company.install(dir, added, "certificate.csr", 90);
                }
                fs::create_dir_all(cluster.node_dir(added)).unwrap();
                copy_node_files(dir, &cluster.dir(), added, None);
                cluster.start(added).unwrap();
                self.await_ready(&[added]);
                run(&format!("retire --node {node} --yes")).unwrap();
                cluster.kill(&[node]);
            }
            Procedure::ReplaceObserver => {
                run("observer")?;
                exits(0, &dir.join("observer"), "status");
            }
            Procedure::StopAndResume => {
                run("stop")?;
                let nodes = active_nodes(dir);
                nodes.iter().for_each(|&it| cluster.wait_for_exit(it).unwrap());
                start(cluster, &nodes);
                run("resume").unwrap();
            }
        }
        Ok(())
    }

    fn apply_remedy(&mut self, refusal: &str, who: usize, nodes: &[usize]) {
        let (machines, dir) = (self.cluster.dir(), self.copies[who].path());
        let is_behind = refusal.contains("is behind");
        if is_behind && self.takes_over {
            see_through(&self.cluster, dir, TAKE_OVER).unwrap();
        } else if is_behind || refusal.contains("is shut out") {
            let other = self.copies[1 - who].path();
            // Each may have changed what the other lacks. They then have to choose.
            if self.has_fetched {
                see_through(&self.cluster, other, TAKE_OVER).unwrap();
            }
            (self.copies[who], self.has_fetched) = (copy_of(other), true);
        } else if refusal.contains("--finish") {
            if let Err(next) = see_through(&self.cluster, dir, FINISH) {
                assert_ne!(next, refusal, "its remedy has not helped");
                self.apply_remedy(&next, who, nodes);
                self.apply_remedy(refusal, who, nodes);
            }
        } else {
            let is_named = |node: &&usize| refusal.contains(&format!("node-{node}/enclave.json"));
            let node = *nodes.iter().find(is_named).expect("the refusal names a remedy");
            fs::create_dir_all(dir.join(format!("node-{node}"))).unwrap();
            copy_node_files(&machines, dir, node, None);
        }
    }

    fn check_clients(&self, dir: &Path, nodes: &[usize]) {
        self.await_ready(nodes);
        let banned = banned_keys(dir);
        for node in self.cluster.nodes() {
            let is_banned = banned.contains(&client_key(&self.cluster, node));
            assert_eq!(is_banned, !nodes.contains(&node), "node {node}");
        }
        nodes.iter().for_each(|&node| drop(shown_by(dir, node)));
        let library = Blocking::connect(Config::from_folder(dir, "reader").unwrap()).unwrap();
        eventually("a read", || {
            library.wait(library.get("key")).inspect(|it| assert_eq!(it.version(), 1)).is_ok()
        });
    }

    fn await_ready(&self, nodes: &[usize]) {
        let is_ready = |&node: &usize| {
            self.cluster.http_get(node, "/readyz").is_ok_and(|it| it.starts_with("ready"))
        };
        eventually("the nodes to be ready", || nodes.iter().all(is_ready));
    }

    /// For their disks and their clients. Fails unless each could start from its folder.
    fn keys_of(&self, nodes: &[usize]) -> BTreeSet<Vec<u8>> {
        let keys = |&node: &usize| {
            let disk = NodeFolder::open(&self.cluster.node_dir(node)).unwrap().enclave.disk_keys();
            disk.into_iter().map(Vec::from).chain([client_key(&self.cluster, node).into_bytes()])
        };
        nodes.iter().flat_map(keys).collect()
    }
}
