//! `INFO`, `CONFIG` and `TIME`: what libraries and tools ask about a server.
//!
//! A field has Redis's name only if it has Redis's meaning. One that Pawl does not count is left out, and is not
//! given as 0.

use std::fmt::Write;

use crate::command::is;
use crate::diagnostics::{self, MAX_SLOW_COMMANDS, THRESHOLD_SETTING};
use crate::glob::Glob;
use crate::refusal::Refusal;
use crate::reply::Replies;
use crate::{Identity, Server, cluster};

/// The Redis release whose replies ours are shaped like. Libraries choose their features by it.
pub const REDIS_VERSION: &str = "7.0.0";

type Facts = Vec<(&'static str, String)>;

/// Redis's sections and their fields. Any other fact goes in a last section, `Pawl`.
#[rustfmt::skip]
const SECTIONS: [(&str, &[&str]); 9] = [
    ("Server", &[
        "redis_version", "server_name", "redis_mode", "os", "arch_bits", "process_id", "run_id", "tcp_port",
        "server_time_usec", "uptime_in_seconds", "uptime_in_days",
    ]),
    ("Clients", &["connected_clients", "maxclients", "blocked_clients"]),
    ("Memory", &["used_memory", "used_memory_rss", "maxmemory", "maxmemory_policy"]),
    ("Persistence", &["loading"]),
    ("Stats", &[
        "total_connections_received", "total_commands_processed", "rejected_connections", "expired_keys",
        "evicted_keys",
    ]),
    ("Replication", &["role", "connected_slaves"]),
    ("CPU", &["used_cpu_sys", "used_cpu_user"]),
    ("Cluster", &["cluster_enabled"]),
    ("Keyspace", &["db0"]),
];

const CONSTANTS: [(&str, &str); 12] = [
    ("redis_version", REDIS_VERSION),
    ("server_name", "pawl"),
    ("redis_mode", "cluster"),
    ("blocked_clients", "0"),
    ("maxmemory_policy", "noeviction"),
    // A node that is recovering its own replicas still serves clients from the others.
    ("loading", "0"),
    ("expired_keys", "0"),
    ("evicted_keys", "0"),
    ("role", "master"),
    ("connected_slaves", "0"),
    ("cluster_enabled", "1"),
    ("pawl_version", env!("CARGO_PKG_VERSION")),
];

/// How Redis would be set to behave as Pawl does.
const SETTINGS: [(&str, &str); 8] = [
    ("save", ""),
    ("appendonly", "yes"),
    ("appendfsync", "always"),
    ("databases", "1"),
    ("timeout", "0"),
    ("notify-keyspace-events", ""),
    ("cluster-enabled", "yes"),
    ("cluster-require-full-coverage", "no"),
];

/// The settings that are facts too, with their names in `INFO`.
const SETTINGS_AMONG_FACTS: [(&str, &str); 4] = [
    ("port", "tcp_port"),
    ("maxclients", "maxclients"),
    ("maxmemory", "maxmemory"),
    ("maxmemory-policy", "maxmemory_policy"),
];

pub fn info(wanted: &[&[u8]], server: &impl Server, replies: &mut Replies) {
    let mut facts = facts(server);
    let sections = SECTIONS.map(|(section, names)| {
        (
            section,
            Facts::from_iter(
                names.iter().filter_map(|&name| Some((name, take(&mut facts, name)?))),
            ),
        )
    });
    let mut text = String::new();
    for (section, facts) in sections.into_iter().chain([("Pawl", facts)]) {
        let selects = |word| [section, "all", "default", "everything"].iter().any(|s| is(word, s));
        if wanted.is_empty() || wanted.iter().copied().any(selects) {
            let gap = if text.is_empty() { "" } else { "\r\n" };
            _ = write!(text, "{gap}# {section}\r\n");
            facts.iter().for_each(|(name, value)| _ = write!(text, "{name}:{value}\r\n"));
        }
    }
    replies.text(&text);
}

pub fn config(
    arguments: &[&[u8]],
    server: &impl Server,
    replies: &mut Replies,
) -> Result<(), Refusal> {
    let patterns = match arguments {
        [set, rest @ ..] if let Some(log) = server.diagnostics().filter(|_| is(set, "SET")) => {
            return diagnostics::configure(rest, log).map(|()| replies.ok());
        }
        [get, ..] if !is(get, "GET") => return Err(Refusal::unknown_subcommand(get)),
        [] | [_] => return Err(Refusal::Arity("config|get")),
        [_, patterns @ ..] => patterns,
    };
    let mut facts = facts(server);
    let mut unasked = Facts::from_iter(SETTINGS.map(|(name, value)| (name, value.to_owned())));
    unasked.extend(
        SETTINGS_AMONG_FACTS
            .iter()
            .filter_map(|&(name, fact)| Some((name, take(&mut facts, fact)?))),
    );
    if let Some(log) = server.diagnostics() {
        unasked.push((THRESHOLD_SETTING, log.slow_threshold().to_string()));
        unasked.push(("slowlog-max-len", MAX_SLOW_COMMANDS.to_string()));
    }
    let mut asked = Facts::new();
    for pattern in patterns.iter().map(|pattern| Glob::new(&pattern.to_ascii_lowercase())) {
        asked.extend(unasked.extract_if(.., |(name, _)| pattern.matches(name.as_bytes())));
    }
    replies.map(asked.len());
    for (name, value) in asked {
        replies.bulk(name).bulk(value);
    }
    Ok(())
}

pub fn time(server: &impl Server, replies: &mut Replies) -> Result<(), Refusal> {
    let micros =
        take(&mut server.facts(), "server_time_usec").and_then(|it| it.parse::<u64>().ok());
    let micros = micros.ok_or(Refusal::Invalid("this server has no clock"))?;
    replies.array(2).bulk((micros / 1_000_000).to_string()).bulk((micros % 1_000_000).to_string());
    Ok(())
}

fn facts(server: &impl Server) -> Facts {
    let mut facts = Facts::from_iter(CONSTANTS.map(|(name, value)| (name, value.to_owned())));
    facts.push(("os", format!("Linux {}", std::env::consts::ARCH)));
    facts.push(("arch_bits", usize::BITS.to_string()));
    match server.identity() {
        Identity::Node(node) => {
            facts.push(("tcp_port", node.client_address(node.this_node()).1.to_string()));
            facts.push(("pawl_node", node.this_node().to_string()));
            facts.push(("pawl_nodes", node.node_count().to_string()));
            let keys = cluster::keys_in_own_slots(node);
            facts.extend((keys > 0).then(|| ("db0", format!("keys={keys},expires=0,avg_ttl=0"))));
        }
        Identity::Proxy { port, .. } => facts.push(("tcp_port", port.to_string())),
    }
    facts.push(("pawl_shards", server.shard_count().to_string()));
    facts.extend(server.facts());
    facts
}

fn take(facts: &mut Facts, name: &str) -> Option<String> {
    Some(facts.remove(facts.iter().position(|fact| fact.0 == name)?).1)
}
