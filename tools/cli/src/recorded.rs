//! Which commands `pawl history` lists, and what it may say of their arguments.

use std::ffi::OsStr;
use std::path::PathBuf;

use clap::parser::ValueSource;
use clap::{ArgMatches, Command};
use pawl_operator::command_log::Invocation;

/// Those that change nothing, and those that are a client's or a server's. `dev` and `keep` record their own steps.
/// Any other command that has a `--dir` is recorded.
const LEFT_OUT: [&str; 17] = [
    "status",
    "lost",
    "history",
    "user list",
    "dev",
    "keep",
    "node",
    "proxy",
    "get",
    "set",
    "del",
    "watch",
    "import",
    "export",
    "bench",
    "check",
    "chaos",
];
/// The arguments that hold a register's value. No recorded command takes a secret as an argument.
const HIDDEN: [&str; 2] = ["value", "field"];

/// Also gives the operator's folder.
pub fn invocation(
    mut command: &Command,
    mut matches: &ArgMatches,
) -> Option<(PathBuf, Invocation)> {
    let mut names = Vec::new();
    while let Some((name, inner)) = matches.subcommand() {
        (command, matches) = (command.find_subcommand(name)?, inner);
        names.push(name);
    }
    let mut invocation = Invocation::of(&names.join(" "));
    if LEFT_OUT.contains(&&*invocation.command) {
        return None;
    }
    let dir = matches.try_get_one::<PathBuf>("dir").ok()??;
    for argument in command.get_arguments() {
        let id = argument.get_id().as_str();
        if id == "dir" || matches.value_source(id) != Some(ValueSource::CommandLine) {
            continue;
        }
        let show = |word| if HIDDEN.contains(&id) { "<hidden>".into() } else { text(word) };
        for words in matches.get_raw_occurrences(id)? {
            let words = Vec::from_iter(words.map(show)).join(",");
            invocation.arguments.push(match argument.get_long() {
                Some(flag) if argument.get_action().takes_values() => format!("--{flag}={words}"),
                Some(flag) => format!("--{flag}"),
                None => words,
            });
        }
    }
    Some((dir.clone(), invocation))
}

fn text(word: &OsStr) -> String {
    word.to_str().map_or_else(|| word.as_encoded_bytes().escape_ascii().to_string(), String::from)
}

#[test]
fn no_command_of_a_client_is_recorded() {
    use clap::Subcommand;
    let clients = crate::registers::Command::augment_subcommands(Command::new("pawl"));
    clients.get_subcommands().for_each(|it| assert!(LEFT_OUT.contains(&it.get_name()), "{it}"));
}
