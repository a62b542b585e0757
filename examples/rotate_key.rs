//! A merchant's key rotation, and a service's read of that merchant, with the `redis` crate.
//!
//! Start `pawl dev`, then: `cargo run --example rotate_key [HOST:PORT]`
//! For any other cluster, follow the address with `D/clients`, which turns on TLS and the password.

use std::collections::BTreeMap;
use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use redis::{
    Client, Cmd, Connection, FromRedisValue, RedisError, RedisResult, TlsCertificates, cmd,
};

/// One hash, so that its fields are read and changed together.
const MERCHANT: &str = "m:acme";

const TIMEOUT: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(15);

type Fields = BTreeMap<String, String>;

fn main() -> RedisResult<()> {
    let address = std::env::args().nth(1).unwrap_or("127.0.0.1:7000".into());
    let mut pawl = Pawl { client: client(&address, std::env::args().nth(2))?, connection: None };

    pawl.rotate()?;
    let version = pawl.rotate()?;

    // A rival controller had read the same version, and offers its own key.
    if !pawl.advance(version, &Fields::from([("key".into(), "the rival's".into())]))? {
        println!("version {version} has one winner");
    }

    let merchant: Fields = pawl.persist(cmd("HGETALL").arg(MERCHANT))?;
    println!("merchant acme: {} {}", merchant["key"], merchant["fence"]);
    Ok(())
}

fn client(address: &str, credentials: Option<String>) -> RedisResult<Client> {
    let Some(folder) = credentials else { return Client::open(format!("redis://{address}")) };
    let password = fs::read_to_string(format!("{folder}/writer.password"))?;
    // This takes the place of the system's authorities, any of which would certify the host.
    let root_cert = Some(fs::read(format!("{folder}/ca.pem"))?);
    let url =
        format!("rediss://writer:{}@{address}", password.trim_start_matches('\u{feff}').trim());
    Client::build_with_tls(url, TlsCertificates { root_cert, client_tls: None })
}

struct Pawl {
    client: Client,
    connection: Option<Connection>,
}

impl Pawl {
    /// Replaces the key and its fence, and keeps the other fields. Any number of controllers may do this at once.
    fn rotate(&mut self) -> RedisResult<u64> {
        loop {
            let (old, mut fields): (u64, Fields) =
                self.persist(cmd("PAWL.HGETALL").arg(MERCHANT))?;
            // Each try has a new key. One whose reply was lost may have been in force, and retired since.
            let (version, key) = (old + 1, format!("key-{:016x}", rand::random::<u64>()));
            fields.insert("key".into(), key.clone());
            fields.insert("fence".into(), format!("fence-{version}"));
            if self.advance(version, &fields)? {
                println!("rotated to version {version}: {key}");
                return Ok(version);
            }
        }
    }

    /// Whether these fields are now in force. If not, another writer has this version or a higher one.
    fn advance(&mut self, version: u64, fields: &Fields) -> RedisResult<bool> {
        match self.persist(cmd("PAWL.HSET").arg(MERCHANT).arg(version).arg(fields)) {
            Err(error) if error.code() == Some("STALE") => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Repeats a command until it is answered, so it suits reads and `PAWL.HSET` but not `SET`.
    fn persist<T: FromRedisValue>(&mut self, command: &Cmd) -> RedisResult<T> {
        let started = Instant::now();
        loop {
            match self.send(command) {
                Err(error) if is_passing(&error) && started.elapsed() < PATIENCE => {
                    sleep(Duration::from_millis(100));
                }
                result => return result,
            }
        }
    }

    fn send<T: FromRedisValue>(&mut self, command: &Cmd) -> RedisResult<T> {
        let connect = || self.client.get_connection_with_timeout(TIMEOUT);
        let mut connection = self.connection.take().map_or_else(connect, Ok)?;
        connection.set_read_timeout(Some(TIMEOUT))?;
        let result = command.query(&mut connection);
        if !result.as_ref().is_err_and(RedisError::is_io_error) {
            self.connection = Some(connection);
        }
        result
    }
}

fn is_passing(error: &RedisError) -> bool {
    // A tab may follow the error's first word, and the library's code then runs on.
    match error.code().and_then(|code| code.split('\t').next()) {
        // Nothing was written.
        Some("TRYAGAIN") => true,
        // The write may yet take effect; sending the same version again settles it.
        Some("UNCERTAIN") => true,
        // These wait for the operator. Refuse the payment rather than sign with a cached key.
        Some("CLUSTERDOWN" | "LOST" | "OOM") => false,
        // STALE, NOAUTH, NOPERM or ERR: asking again gets the same answer.
        Some(_) => false,
        // A lost connection leaves the same doubt as UNCERTAIN.
        None => error.is_io_error(),
    }
}
