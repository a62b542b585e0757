//! `pawl plan`, with a hosts file and, after a `%`, a placement. A plan that is made must open.

#![no_main]

use std::fs;

use pawl_fuzz::seed;
use pawl_plan::{OperatorFolder, PlanArgs, plan};

const HOSTS: &str = "a r\nb r\nc s\nd s # two\n::1 t\n10.0.0.1 t\ng u notary\nh v notary\n";

fn seeds() -> impl Iterator<Item = String> {
    let placements = ["", "%[[0,1,2,3,4]]", r#"%[{"replicas":[0,1,2,3,4],"notaries":[5,6,7]}]"#];
    let flags = ["\x05\0\0\0", "\x05\x04\x05\x01"];
    flags.into_iter().flat_map(move |flags| placements.map(|it| format!("{flags}{HOSTS}{it}")))
}

libfuzzer_sys::fuzz_target!(init: seed!(seeds()), |input: &[u8]| {
    let [replicas, notaries, write_quorum, shards, files @ ..] = input else { return };
    // Each node costs keys and a folder.
    if files.iter().filter(|&&byte| byte == b'\n').count() > 20 {
        return;
    }
    let scratch = tempfile::tempdir().unwrap();
    let mut files = files.splitn(2, |&byte| byte == b'%');
    let [hosts, placement] = ["hosts", "placement"].map(|name| {
        fs::write(scratch.path().join(name), files.next()?).unwrap();
        Some(scratch.path().join(name))
    });
    let optional = |flag: &u8| usize::from(flag % 32).checked_sub(1);
    let args = PlanArgs { clone_safe: false,
        hosts,
        placement,
        nodes: None,
        replicas: usize::from(replicas % 32),
        notaries: optional(notaries),
        write_quorum: optional(write_quorum),
        shards: optional(shards),
        ..PlanArgs::loopback(&scratch.path().join("plan"), 0, 0, 7000)
    };
    if plan(&args).is_ok() {
        OperatorFolder::open(&args.dir).unwrap();
    }
});
