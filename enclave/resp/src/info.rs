//! `INFO` and `CONFIG GET`: what libraries and tools ask about a server before they use it.

use std::fmt::Write;

use crate::command::is;
use crate::refusal::Refusal;
use crate::reply::Replies;
use crate::{Identity, Server};

/// The Redis release whose replies ours are shaped like. Libraries choose their features by it.
pub const REDIS_VERSION: &str = "7.0.0";

pub fn info(wanted: &[&[u8]], server: &impl Server, replies: &mut Replies) {
    let fact = |name, value: &str| (name, value.to_owned());
    let mut pawl = vec![fact("pawl_version", env!("CARGO_PKG_VERSION"))];
    if let Identity::Node(node) = server.identity() {
        pawl.push(fact("pawl_node", &node.this_node().to_string()));
        pawl.push(fact("pawl_nodes", &node.node_count().to_string()));
    }
    pawl.push(fact("pawl_shards", &server.shard_count().to_string()));
    pawl.extend(server.facts());
    let sections = [
        ("Server", vec![fact("redis_version", REDIS_VERSION), fact("redis_mode", "cluster")]),
        // A node that is recovering its own replicas still serves clients from the others.
        ("Persistence", vec![fact("loading", "0")]),
        ("Replication", vec![fact("role", "master")]),
        ("Cluster", vec![fact("cluster_enabled", "1")]),
        ("Pawl", pawl),
    ];
    let mut text = String::new();
    for (section, facts) in sections {
        let selects = |word| [section, "all", "default", "everything"].iter().any(|s| is(word, s));
        if wanted.is_empty() || wanted.iter().copied().any(selects) {
            _ = write!(text, "# {section}\r\n");
            facts.iter().for_each(|(name, value)| _ = write!(text, "{name}:{value}\r\n"));
            text.push_str("\r\n");
        }
    }
    replies.text(&text);
}

pub fn config(arguments: &[&[u8]], replies: &mut Replies) -> Result<(), Refusal> {
    const SETTINGS: [(&str, &str); 4] =
        [("save", ""), ("appendonly", "yes"), ("appendfsync", "always"), ("databases", "1")];
    if !is(arguments[0], "GET") {
        return Err(Refusal::unknown(&[b"CONFIG", arguments[0]]));
    }
    let is_wanted = |name| arguments[1..].iter().any(|word| is(word, name) || is(word, "*"));
    let settings: Vec<_> = SETTINGS.into_iter().filter(|(name, _)| is_wanted(name)).collect();
    replies.map(settings.len());
    for (name, value) in settings {
        replies.bulk(name).bulk(value);
    }
    Ok(())
}
