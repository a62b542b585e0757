//! What a connection has told us about itself, and the commands that need no quorum.

use std::net::SocketAddr;

use pawl_core::Sightings;

use crate::command::{self, Local, is};
use crate::library::Library;
use crate::login::Login;
use crate::refusal::Refusal;
use crate::reply::{Protocol, Replies};
use crate::{Server, cluster, diagnostics, info};

#[derive(Default)]
pub struct Connection {
    id: u64,
    pub labels: Box<Labels>,
    protocol: Protocol,
    pub login: Login,
    /// From a refused `MULTI` to its `EXEC` or `DISCARD`.
    pub inside_multi: bool,
    pub library: Library,
    /// More than one command has begun to arrive since the connection was last idle, with nothing unread.
    pub is_in_a_pipeline: bool,
    pub closing: bool,
}

/// What `CLIENT INFO` shows. Those that have not been given are empty.
#[derive(Default)]
pub struct Labels {
    /// Not shown. It is here because most commands do not need it either.
    pub last_watch_answer: pawl_core::LastAnswer,
    /// Nor is its server's count from before it was made, which only writes need.
    pub connected_at: Sightings,
    pub address: Option<SocketAddr>,
    pub name: Box<str>,
    library: Box<str>,
    version: Box<str>,
}

const MAX_NAME_BYTES: usize = 256;

impl Connection {
    pub fn new(id: u64) -> Connection {
        Connection { id, ..Connection::default() }
    }

    pub fn replies<'a>(&self, out: &'a mut Vec<u8>) -> Replies<'a> {
        let forbids_resending = self.library.resends_out_of_order(self.is_in_a_pipeline);
        let rounds_integers = self.library.may_round_integers(self.protocol);
        Replies { out, protocol: self.protocol, forbids_resending, rounds_integers }
    }

    pub fn answer(
        &mut self,
        command: Local,
        arguments: &[&[u8]],
        server: &impl Server,
        out: &mut Vec<u8>,
    ) -> Result<(), Refusal> {
        let replies = &mut self.replies(out);
        match (command, arguments) {
            (Local::Ping, []) => replies.status("PONG"),
            (Local::Ping | Local::Echo, [message]) => _ = replies.bulk(message),
            (Local::Ping | Local::Echo, _) => return Err(Refusal::Arity("ping")),
            (Local::Hello, _) => self.hello(arguments, server, replies)?,
            (Local::Auth, _) => {
                let (user, password) = match arguments {
                    [password] => (None, password),
                    [user, password] => (Some(*user), password),
                    _ => return Err(Refusal::Arity("auth")),
                };
                self.login.attempt(server.access(), user, password)?;
                replies.ok();
            }
            (Local::Quit, _) => {
                self.closing = true;
                replies.ok();
            }
            (Local::Reset, _) => {
                let labels =
                    Box::new(Labels { name: Box::default(), ..std::mem::take(&mut self.labels) });
                let library = self.library;
                *self = Connection { library, labels, ..Connection::new(self.id) };
                replies.status("RESET");
            }
            (Local::Select, [b"0"]) | (Local::ReplicaReads, _) => replies.ok(),
            (Local::Select, _) => return Err(Refusal::Database),
            (Local::Client, _) => self.client(arguments, server, replies)?,
            (Local::Info, _) => info::info(arguments, server, replies),
            (Local::Config, _) => info::config(arguments, server, replies)?,
            (Local::Slowlog, _) => diagnostics::slowlog(arguments, server, replies)?,
            (Local::HotKeys, _) => diagnostics::hot_keys(server, replies)?,
            (Local::Time, _) => info::time(server, replies)?,
            (Local::Role, _) => _ = replies.array(3).bulk("master").integer(0).array(0),
            (Local::Acl, [word]) if is(word, "WHOAMI") => _ = replies.bulk(self.login.user()),
            (Local::Acl, _) => return Err(Refusal::unknown_subcommand(arguments[0])),
            (Local::Cluster, _) => cluster::answer(arguments, &self.labels.name, server, replies)?,
            (Local::Command, _) => command::describe(arguments, replies)?,
        }
        Ok(())
    }

    /// Nothing changes unless all of it is accepted.
    fn hello(
        &mut self,
        arguments: &[&[u8]],
        server: &impl Server,
        replies: &mut Replies,
    ) -> Result<(), Refusal> {
        let (protocol, mut options) = match arguments {
            [] => (self.protocol, arguments),
            [b"2", options @ ..] => (Protocol::Resp2, options),
            [b"3", options @ ..] => (Protocol::Resp3, options),
            _ => return Err(Refusal::Protocol),
        };
        let (mut credentials, mut name) = (None, self.labels.name.clone());
        while !options.is_empty() {
            options = match options {
                [option, user, password, rest @ ..] if is(option, "AUTH") => {
                    credentials = Some((user, password));
                    rest
                }
                [option, given, rest @ ..] if is(option, "SETNAME") => {
                    name = checked_name(given)?;
                    rest
                }
                _ => return Err(Refusal::Syntax("HELLO takes AUTH and SETNAME")),
            };
        }
        match credentials {
            Some((user, password)) => self.login.attempt(server.access(), Some(user), password)?,
            None => self.login.require()?,
        }
        (self.labels.name, self.protocol, replies.protocol) = (name, protocol, protocol);
        replies.map(7).bulk("server").bulk("pawl").bulk("version").bulk(info::REDIS_VERSION);
        replies.bulk("proto").integer(protocol as u8).bulk("id").integer(self.id);
        replies.bulk("mode").bulk("cluster").bulk("role").bulk("master").bulk("modules").array(0);
        Ok(())
    }

    fn client(
        &mut self,
        arguments: &[&[u8]],
        server: &impl Server,
        replies: &mut Replies,
    ) -> Result<(), Refusal> {
        match (&arguments[0].to_ascii_uppercase()[..], &arguments[1..]) {
            (b"ID", []) => _ = replies.integer(self.id),
            (b"GETNAME", []) => {
                replies.bulk_or_nil(Some(self.labels.name.as_bytes()).filter(|it| !it.is_empty()))
            }
            (b"SETNAME", [name]) => {
                self.labels.name = checked_name(name)?;
                replies.ok();
            }
            (b"SETINFO", [field, value]) if is(field, "LIB-NAME") => {
                // redis-py's cluster client shows no sign on its connections. A proxy is for plain clients, whose
                // programs would lose `TryAgainError`.
                self.library.on_name(value, !server.is_proxy());
                self.labels.library = checked_name(value)?;
                replies.ok();
            }
            (b"SETINFO", [field, value]) if is(field, "LIB-VER") => {
                self.labels.version = checked_name(value)?;
                replies.ok();
            }
            (b"SETINFO", [_, _]) => return Err(Refusal::Syntax("expected LIB-NAME or LIB-VER")),
            (b"INFO", []) => {
                let Labels { address, name, library, version, .. } = &*self.labels;
                let address = address.map(|it| it.to_string()).unwrap_or_default();
                let (id, user, resp) = (self.id, self.login.user(), self.protocol as u8);
                replies.text(&format!(
                    "id={id} addr={address} name={name} flags=N db=0 sub=0 psub=0 multi=-1 \
                     user={user} resp={resp} lib-name={library} lib-ver={version}\n"
                ));
            }
            _ => return Err(Refusal::unknown_subcommand(arguments[0])),
        }
        Ok(())
    }
}

fn checked_name(name: &[u8]) -> Result<Box<str>, Refusal> {
    if name.len() > MAX_NAME_BYTES || !name.iter().all(u8::is_ascii_graphic) {
        return Err(Refusal::Syntax("a name is short, printable and without spaces"));
    }
    Ok(String::from_utf8_lossy(name).into())
}
