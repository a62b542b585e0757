//! The commands that Pawl knows, and what `COMMAND` tells cluster clients about them.

use crate::refusal::Refusal;
use crate::reply::Replies;

pub struct Command {
    pub name: &'static str,
    pub verb: Verb,
    /// As Redis counts: the name is included, and -n means at least n.
    arity: isize,
    summary: &'static str,
}

#[derive(Clone, Copy)]
pub enum Verb {
    /// Needs a quorum.
    Keyed(Keyed),
    Scan(Listed),
    /// Waits for a change, and nothing else runs on its connection meanwhile.
    Watch,
    /// Leaves RESP for the protocol of Pawl's own client.
    Direct,
    /// Answered by this node alone.
    Local(Local),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keyed {
    Get,
    Mget,
    Exists,
    VersionedGet,
    Type,
    Strlen,
    Ttl,
    Info,
    Hget,
    Hmget,
    Hexists,
    Hlen,
    Hkeys,
    Hvals,
    Hgetall,
    VersionedHgetall,
    Set,
    Del,
    VersionedSet,
    VersionedDel,
    Setnx,
    Delifeq,
    Delex,
    Hset,
    Hmset,
    Hsetnx,
    Hdel,
    VersionedHset,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Listed {
    Scan,
    PawlScan,
    Dbsize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Local {
    Hello,
    Auth,
    Quit,
    Reset,
    Ping,
    Echo,
    Select,
    Client,
    Info,
    Config,
    Cluster,
    Command,
    ReplicaReads,
    Time,
    Role,
    Acl,
    Slowlog,
    HotKeys,
}

impl Command {
    pub fn named(name: &[u8]) -> Option<&'static Command> {
        COMMANDS.iter().find(|command| is(name, command.name))
    }

    pub fn check_arity(&self, arguments: &[&[u8]]) -> Result<(), Refusal> {
        let words = 1 + arguments.len() as isize;
        let fits = if self.arity < 0 { words >= -self.arity } else { words == self.arity };
        let takes_pairs = matches!(
            self.verb,
            Verb::Keyed(Keyed::Hset | Keyed::Hmset | Keyed::VersionedHset) | Verb::Watch
        );
        let fits = fits && !(takes_pairs && (words + self.arity) % 2 == 1);
        if fits { Ok(()) } else { Err(Refusal::Arity(self.name)) }
    }

    pub fn writes(&self) -> bool {
        matches!(self.verb, Verb::Keyed(keyed) if keyed.writes())
    }

    pub fn is_for_hashes(&self) -> bool {
        use Keyed::*;
        let Verb::Keyed(verb) = self.verb else { return false };
        matches!(verb, Hget | Hmget | Hexists | Hlen | Hkeys | Hvals | Hgetall | VersionedHgetall)
            || matches!(verb, Hset | Hmset | Hsetnx | Hdel | VersionedHset)
    }

    pub fn needs_authentication(&self) -> bool {
        !matches!(self.verb, Verb::Local(Local::Hello | Local::Auth | Local::Quit | Local::Reset))
    }
}

impl Keyed {
    /// The first, if it has several.
    pub fn name(self) -> &'static str {
        let is_it = |command: &&Command| matches!(command.verb, Verb::Keyed(verb) if verb == self);
        COMMANDS.iter().find(is_it).expect("every verb has a command").name
    }

    pub fn writes(self) -> bool {
        use Keyed::*;
        matches!(self, Set | Del | VersionedSet | VersionedDel | Setnx | Delifeq | Delex)
            || matches!(self, Hset | Hmset | Hsetnx | Hdel | VersionedHset)
    }

    /// Whether what it does depends on the value that it finds.
    pub fn reads(self, arguments: &[&[u8]]) -> bool {
        match self {
            Keyed::Set => arguments.get(2).is_some_and(|option| !is(option, "VERSION")),
            Keyed::Del | Keyed::VersionedSet | Keyed::VersionedDel | Keyed::VersionedHset => false,
            _ => true,
        }
    }

    pub fn keys<'a, 'b>(self, arguments: &'a [&'b [u8]]) -> &'a [&'b [u8]] {
        if self.takes_many_keys() { arguments } else { &arguments[..1] }
    }

    fn takes_many_keys(self) -> bool {
        matches!(self, Keyed::Mget | Keyed::Exists | Keyed::Del)
    }
}

/// Whether a client's word is `keyword`, in either case.
pub fn is(word: &[u8], keyword: &str) -> bool {
    word.eq_ignore_ascii_case(keyword.as_bytes())
}

/// Answers `COMMAND`.
pub fn describe(arguments: &[&[u8]], replies: &mut Replies) -> Result<(), Refusal> {
    let (subcommand, names) = match arguments {
        [] => (&b"INFO"[..], arguments),
        [subcommand, names @ ..] => (*subcommand, names),
    };
    let commands: Vec<_> = match names {
        [] => COMMANDS.iter().map(Some).collect(),
        _ => names.iter().map(|name| Command::named(name)).collect(),
    };
    match &subcommand.to_ascii_uppercase()[..] {
        b"COUNT" => _ = replies.integer(COMMANDS.len()),
        b"LIST" if names.is_empty() => {
            COMMANDS.iter().map(|it| it.name).fold(replies.array(COMMANDS.len()), Replies::bulk);
        }
        b"INFO" => {
            replies.array(commands.len());
            for command in commands {
                match command {
                    Some(command) => put_entry(command, replies),
                    None => replies.bulk_or_nil(None),
                }
            }
        }
        b"DOCS" => {
            replies.map(commands.iter().flatten().count());
            for command in commands.into_iter().flatten() {
                let group = match command.verb {
                    Verb::Local(_) => "server",
                    _ if command.is_for_hashes() => "hash",
                    _ => "string",
                };
                replies.bulk(command.name).map(3).bulk("summary").bulk(command.summary);
                replies.bulk("since").bulk("0.1.0").bulk("group").bulk(group);
            }
        }
        b"GETKEYS" if names.is_empty() => return Err(Refusal::Arity("command|getkeys")),
        b"GETKEYS" if commands[0].is_none() => {
            return Err(Refusal::Invalid("Invalid command specified"));
        }
        b"GETKEYS" => {
            let (
                [_, arguments @ ..],
                Some(command @ Command { verb: Verb::Keyed(_) | Verb::Watch, .. }),
            ) = (names, commands[0])
            else {
                return Err(Refusal::Invalid("The command has no key arguments"));
            };
            command.check_arity(arguments)?;
            let keys = match command.verb {
                Verb::Keyed(keyed) => keyed.keys(arguments).to_vec(),
                _ => arguments[1..].iter().copied().step_by(2).collect(),
            };
            keys.iter().fold(replies.array(keys.len()), Replies::bulk);
        }
        _ => return Err(Refusal::unknown_subcommand(subcommand)),
    }
    Ok(())
}

fn put_entry(command: &Command, replies: &mut Replies) {
    let (flag, first_key, last_key) = match command.verb {
        Verb::Keyed(keyed) => {
            let flag = if keyed.writes() { "write" } else { "readonly" };
            (flag, 1, if keyed.takes_many_keys() { -1 } else { 1 })
        }
        Verb::Watch => ("readonly", 2, -1),
        Verb::Scan(_) | Verb::Direct => ("readonly", 0, 0),
        Verb::Local(_) => ("fast", 0, 0),
    };
    let step = first_key;
    replies.array(10).bulk(command.name).integer(command.arity).array(1).status(flag);
    replies.integer(first_key).integer(last_key).integer(step);
    let category = if flag == "readonly" { "read" } else { flag };
    replies.array(1).status(&format!("@{category}"));
    // It has no tips, since any node answers any command for the whole cluster.
    replies.array(0).array(first_key.min(1));
    if first_key > 0 {
        replies.map(3).bulk("flags").array(1).status(if command.writes() { "RW" } else { "RO" });
        replies.bulk("begin_search").map(2).bulk("type").bulk("index");
        replies.bulk("spec").map(1).bulk("index").integer(first_key);
        replies.bulk("find_keys").map(2).bulk("type").bulk("range").bulk("spec").map(3);
        replies.bulk("lastkey").integer(i8::min(last_key, 0)).bulk("keystep").integer(step);
        replies.bulk("limit").integer(0);
    }
    // Its subcommands are not described.
    replies.array(0);
}

/// Searched in order, so the busiest come first.
#[rustfmt::skip]
static COMMANDS: &[Command] = &{
    use Keyed::*;
    const fn keyed(name: &'static str, keyed: Keyed, arity: isize, summary: &'static str) -> Command {
        Command { name, verb: Verb::Keyed(keyed), arity, summary }
    }
    const fn local(name: &'static str, local: Local, arity: isize, summary: &'static str) -> Command {
        Command { name, verb: Verb::Local(local), arity, summary }
    }
    [
        keyed("get", Get, 2, "Reads a register."),
        keyed("mget", Mget, -2, "Reads registers, each by itself: this is no snapshot."),
        keyed("pawl.set", VersionedSet, 4, "key version value: writes, only ever forward."),
        keyed("set", Set, -3, "key value [NX | XX | IFEQ old] [GET], or key value VERSION n: writes a register. With a version, only ever forward."),
        keyed("pawl.get", VersionedGet, 2, "key: reads the version and the value."),
        keyed("pawl.del", VersionedDel, 3, "key version: deletes, only ever forward."),
        Command { name: "pawl.watch", verb: Verb::Watch, arity: -4, summary: "timeout-ms key cursor [key cursor ...]: waits until a register differs from its cursor." },
        keyed("hgetall", Hgetall, 2, "Reads all the fields of a hash, as a snapshot."),
        keyed("pawl.hgetall", VersionedHgetall, 2, "key: reads the version and the fields."),
        keyed("hget", Hget, 3, "Reads one field."),
        keyed("hmget", Hmget, -3, "Reads some fields, as a snapshot."),
        keyed("pawl.hset", VersionedHset, -5, "key version field value...: replaces a whole hash, only ever forward."),
        keyed("hset", Hset, -4, "Sets fields, all at once."),
        keyed("hmset", Hmset, -4, "The same as HSET, but answers OK."),
        keyed("hsetnx", Hsetnx, 4, "Sets a field unless it is there."),
        keyed("hdel", Hdel, -3, "Deletes fields, all at once. The hash goes with its last."),
        keyed("hexists", Hexists, 3, "Says whether a field is there."),
        keyed("hkeys", Hkeys, 2, "Reads the names of the fields."),
        keyed("hvals", Hvals, 2, "Reads the values of the fields."),
        keyed("hlen", Hlen, 2, "Counts the fields."),
        keyed("setnx", Setnx, 3, "Writes a register unless it holds a value."),
        keyed("delifeq", Delifeq, 3, "key old: deletes a register if it holds that value."),
        keyed("delex", Delex, -2, "key [IFEQ old]: deletes a register, atomically."),
        keyed("pawl.info", Info, 2, "key: gives the type, version, user and time of the write in force."),
        keyed("del", Del, -2, "Deletes registers that have no version."),
        keyed("unlink", Del, -2, "The same as DEL."),
        keyed("exists", Exists, -2, "Counts the registers that hold a value."),
        keyed("type", Type, 2, "Says what kind of value a register holds."),
        keyed("strlen", Strlen, 2, "Gives the length of a register's value."),
        keyed("ttl", Ttl, 2, "Gives -1 for a value, since none expires, and -2 for no value."),
        keyed("pttl", Ttl, 2, "The same as TTL."),
        Command { name: "scan", verb: Verb::Scan(Listed::Scan), arity: -2, summary: "cursor [MATCH pattern] [COUNT keys] [TYPE type]: lists the whole cluster's keys." },
        Command { name: "dbsize", verb: Verb::Scan(Listed::Dbsize), arity: 1, summary: "Counts the whole cluster's keys, at a proxy." },
        Command { name: "pawl.scan", verb: Verb::Scan(Listed::PawlScan), arity: -2, summary: "cursor [MATCH prefix*] [COUNT buckets]: lists keys, deleted ones too." },
        Command { name: "pawl.direct", verb: Verb::Direct, arity: -2, summary: "format [digest]: for Pawl's own client library." },
        local("ping", Local::Ping, -1, "Checks the connection."),
        local("echo", Local::Echo, 2, "Returns its argument."),
        local("hello", Local::Hello, -1, "Chooses RESP2 or RESP3, and may log in."),
        local("auth", Local::Auth, -2, "Logs in."),
        local("quit", Local::Quit, -1, "Closes the connection."),
        local("reset", Local::Reset, 1, "Makes the connection as new."),
        local("select", Local::Select, 2, "Selects database 0, the only one."),
        local("client", Local::Client, -2, "Names or describes this connection."),
        local("info", Local::Info, -1, "Describes this node."),
        local("config", Local::Config, -2, "Reads the settings that Redis tools ask for."),
        local("cluster", Local::Cluster, -2, "Describes the slots and the nodes."),
        local("command", Local::Command, -1, "Describes the commands."),
        local("time", Local::Time, 1, "Gives this machine's time."),
        local("role", Local::Role, 1, "Says that this is a primary, as every node is."),
        local("acl", Local::Acl, -2, "WHOAMI: names this connection's user."),
        local("slowlog", Local::Slowlog, -2, "GET [count] | LEN | RESET: the commands that were slow at a proxy, and the nodes that they asked."),
        local("pawl.hotkeys", Local::HotKeys, 1, "Lists the keys that a proxy's clients have lately named most."),
        local("readonly", Local::ReplicaReads, 1, "Changes nothing: every read asks a quorum."),
        local("readwrite", Local::ReplicaReads, 1, "Changes nothing: every node takes writes."),
    ]
};
