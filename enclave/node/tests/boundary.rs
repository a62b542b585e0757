//! `pawl-node` holds the node and nothing else.

use std::any::type_name;
use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

/// The modules of the node's own crates that are for the operator or a client. They stay out of
/// the program only because the node never calls them.
const NOT_THE_NODES: [&str; 3] =
    ["pawl_core::operator::", "pawl_core::direct::", "pawl_resp::client::"];
/// Except for the messages that the node exchanges with those parties, and the date in a ballot.
const MESSAGES: [&str; 5] = [
    "pawl_core::operator::issuer::date_of",
    "pawl_core::operator::ledger::Order",
    "pawl_core::operator::ledger::Action",
    "pawl_core::operator::ledger::Abandoned",
    "pawl_core::direct::call::",
];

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
fn the_program_has_none_of_the_operators_or_the_clients_logic() {
    let symbols = output_of(Command::new("nm").args(["-C", env!("CARGO_BIN_EXE_pawl-node")]));
    assert!(symbols.contains(type_name::<pawl_core::Replica>()), "the symbols are unreadable");

    let found: Vec<_> = symbols.lines().filter(|symbol| is_not_the_nodes(symbol)).collect();
    assert!(found.is_empty(), "pawl-node has these:\n{}", found.join("\n"));
}

/// Or the test above would pass for ever once a module had been renamed.
#[test]
fn that_logic_is_where_this_test_looks_for_it() {
    for name in [
        type_name::<pawl_core::Procedure>(),
        type_name::<pawl_core::Mover>(),
        type_name::<pawl_core::Ledger>(),
        type_name::<pawl_core::DirectClient>(),
        type_name::<pawl_resp::client::Reply>(),
    ] {
        assert!(is_not_the_nodes(name), "{name} has moved");
    }
}

fn is_not_the_nodes(symbol: &str) -> bool {
    let rest = MESSAGES.iter().fold(symbol.to_owned(), |rest, message| rest.replace(message, ""));
    NOT_THE_NODES.iter().any(|module| rest.contains(module))
}

fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
