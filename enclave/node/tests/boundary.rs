//! `pawl-node` holds the node and nothing else.

use std::any::type_name;
use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

/// The client's half of the Redis protocol stays out of the program only because the node never calls it.
const CLIENTS_PARSER: &str = "pawl_resp::client::";

#[test]
fn the_node_is_made_of_the_listed_crates() {
    let tree = output_of(
        Command::new(env!("CARGO"))
            .args(["tree", "--locked", "--package=pawl-node", "--prefix=none"])
            .args(["--edges=normal,no-proc-macro", "--target=x86_64-unknown-linux-gnu"]),
    );
    let linked: BTreeSet<_> = tree.lines().filter_map(|line| line.split(' ').next()).collect();
    let listed: BTreeSet<_> =
        include_str!("linked-crates.txt").lines().filter(|line| !line.starts_with('#')).collect();

    let (added, gone) = (&linked - &listed, &listed - &linked);
    assert!(added.is_empty(), "the enclave would gain {added:?}: see linked-crates.txt");
    assert!(gone.is_empty(), "take {gone:?} out of linked-crates.txt");

    // The folder `enclave` is the boundary, so it has the node's own crates and no others.
    let ours: BTreeSet<_> = linked.iter().filter_map(|name| name.strip_prefix("pawl-")).collect();
    let folders = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/..")).unwrap();
    let folders: Vec<_> =
        folders.map(|it| it.unwrap().file_name().into_string().unwrap()).collect();
    assert_eq!(ours, folders.iter().map(String::as_str).collect());
}

#[test]
fn the_program_lacks_the_clients_parser() {
    let symbols = output_of(Command::new("nm").args(["-C", env!("CARGO_BIN_EXE_pawl-node")]));
    assert!(symbols.contains(type_name::<pawl_core::Replica>()), "the symbols are unreadable");

    let found: Vec<_> = symbols.lines().filter(|symbol| symbol.contains(CLIENTS_PARSER)).collect();
    assert!(found.is_empty(), "pawl-node has these:\n{}", found.join("\n"));
}

/// Or the test above would pass for ever once a module had been renamed.
#[test]
fn that_parser_is_where_this_test_looks_for_it() {
    assert!(type_name::<pawl_resp::client::Reply>().starts_with(CLIENTS_PARSER));
}

fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
