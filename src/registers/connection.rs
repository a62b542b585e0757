//! A blocking connection to whichever node answers.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use pawl_resp::client::{Reply, encode_command, parse_reply};
use pawl_trust::{Address, ClientSettings};
use rustls::StreamOwned;

#[derive(clap::Args)]
pub struct Target {
    /// The plan's folder, for addresses and credentials [default: pawl-dev]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Use only this node. Without --dir, there is no TLS or password
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<Address>,
    /// Log in as this user, with the password in D/clients/USER.password
    #[arg(long, default_value = "writer")]
    user: String,
}

pub struct Connection {
    addresses: Vec<Address>,
    settings: Option<ClientSettings>,
    /// The node in use, or the one to try next.
    node: usize,
    stream: Option<Box<dyn Stream>>,
}

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// Long enough to sit out any fault that heals by itself.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const MAX_REPLY_BYTES: usize = 256 << 20;

trait Stream: Read + Write + Send {}
impl<S: Read + Write + Send> Stream for S {}

impl Target {
    /// Tries the nodes in turn from `first_node`.
    pub fn connect(&self, first_node: usize) -> Result<Connection> {
        let (addresses, settings) = if let (None, Some(address)) = (&self.dir, &self.address) {
            (vec![address.clone()], None)
        } else {
            let dir = self.dir.as_deref().unwrap_or(Path::new(pawl_trust::DEFAULT_DIR));
            let settings = ClientSettings::load_as(dir, &self.user)
                .context("name a cluster with --dir or --address, or start one with `pawl dev`")?;
            let only = self.address.clone().map(|address| vec![address]);
            (only.unwrap_or_else(|| settings.addresses.clone()), Some(settings))
        };
        let mut connection = Connection { addresses, settings, node: first_node, stream: None };
        connection.stream = Some(connection.dial_any()?);
        Ok(connection)
    }
}

impl Connection {
    /// Sends a command once, whatever happens.
    pub fn call<T>(&mut self, command: &[u8], read: impl Fn(Reply) -> Result<T>) -> Result<T> {
        let mut answer = None;
        self.exchange(&[command], |reply| answer = Some(read(reply)))?;
        answer.expect("one command has one reply")
    }

    /// Pipelines the commands and gives `read` their replies. After a passing failure it starts
    /// again from the command that met it, so the commands must bear being sent twice.
    pub fn insist<T>(
        &mut self,
        commands: &[impl AsRef<[u8]>],
        read: impl Fn(Reply) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut answers = Vec::with_capacity(commands.len());
        let mut last_progress = Instant::now();
        loop {
            let mut passing = None;
            let exchanged = self.exchange(&commands[answers.len()..], |reply| match reply {
                _ if passing.is_some() => {}
                Reply::Error(text) if is_passing(text) => passing = Some(unexpected(reply)),
                _ => {
                    answers.push(read(reply));
                    last_progress = Instant::now();
                }
            });
            match passing.or(exchanged.err()) {
                None => return answers.into_iter().collect(),
                Some(failure) if last_progress.elapsed() > PATIENCE => return Err(failure),
                Some(_) => sleep(RETRY_PAUSE),
            }
        }
    }

    fn exchange(&mut self, commands: &[impl AsRef<[u8]>], each: impl FnMut(Reply)) -> Result<()> {
        let mut stream = self.stream.take().map_or_else(|| self.dial_any(), Ok)?;
        let result = exchange(&mut stream, commands, each);
        match result {
            Ok(()) => self.stream = Some(stream),
            Err(_) => self.node += 1,
        }
        result
    }

    fn dial_any(&mut self) -> Result<Box<dyn Stream>> {
        let mut failures = Vec::new();
        for _ in 0..self.addresses.len() {
            let address = &self.addresses[self.node % self.addresses.len()];
            match dial(address, self.settings.as_ref()) {
                Ok(stream) => return Ok(stream),
                Err(failure) => failures.push(format!("{address}: {failure:#}")),
            }
            self.node += 1;
        }
        bail!("no node let us in ({}). Is the cluster running? Try `pawl status`", failures[0])
    }
}

pub fn command(arguments: &[&[u8]]) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_command(&mut bytes, arguments);
    bytes
}

pub fn expect_ok(reply: Reply) -> Result<()> {
    if reply == Reply::Simple(b"OK") { Ok(()) } else { Err(unexpected(reply)) }
}

/// The node's own words, if it refused.
pub fn unexpected(reply: Reply) -> anyhow::Error {
    match reply {
        Reply::Error(text) => anyhow!("{}", String::from_utf8_lossy(text)),
        _ => anyhow!("the reply is not one that Pawl gives; is that the right address?"),
    }
}

pub fn is_lost(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with(b"LOST"))
}

fn is_passing(error: &[u8]) -> bool {
    error.starts_with(b"TRYAGAIN") || error.starts_with(b"UNCERTAIN")
}

fn dial(address: &Address, settings: Option<&ClientSettings>) -> Result<Box<dyn Stream>> {
    let socket = TcpStream::connect_timeout(&address.resolve()?, CONNECT_TIMEOUT)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(REPLY_TIMEOUT))?;
    socket.set_write_timeout(Some(REPLY_TIMEOUT))?;
    let Some(settings) = settings else { return Ok(Box::new(socket)) };
    let mut stream: Box<dyn Stream> = match settings.start_tls(address)? {
        Some(tls) => Box::new(StreamOwned::new(tls, socket)),
        None => Box::new(socket),
    };
    if let Some(password) = &settings.password {
        let auth = command(&[b"AUTH", settings.user.as_bytes(), password.as_bytes()]);
        let mut verdict = Ok(());
        exchange(&mut stream, &[auth], |reply| verdict = expect_ok(reply))?;
        verdict?;
    }
    Ok(stream)
}

fn exchange(
    stream: &mut impl Stream,
    commands: &[impl AsRef<[u8]>],
    mut each: impl FnMut(Reply),
) -> Result<()> {
    stream.write_all(&commands.iter().map(AsRef::as_ref).collect::<Vec<_>>().concat())?;
    stream.flush()?;
    let (mut input, mut chunk) = (Vec::new(), [0; 64 << 10]);
    for _ in commands {
        loop {
            if let Some((reply, length)) = parse_reply(&input)? {
                each(reply);
                input.drain(..length);
                break;
            }
            let length = stream.read(&mut chunk).context("the node did not answer")?;
            ensure!(length > 0, "the node closed the connection (if it wants TLS, give --dir)");
            ensure!(input.len() < MAX_REPLY_BYTES, "the node's reply has no end");
            input.extend_from_slice(&chunk[..length]);
        }
    }
    Ok(())
}
