//! A merchant's key rotation, and a service's read of that merchant, with the `redis` crate.
//!
//! Start `pawl dev`, then: `cargo run --example rotate_key [HOST:PORT]`
//! For any other cluster, follow the address with `D/clients`, which turns on TLS and the password.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use redis::{
    Client, Cmd, Connection, FromRedisValue, RedisError, RedisResult, TlsCertificates, cmd,
};

// Keys with the same text in braces share a shard.
const KEY_VERSION: &str = "m:{acme}:key-version";
const FRAUD_RULES: &str = "m:{acme}:fraud-rules";
const FENCE: &str = "m:{acme}:fence";

const TIMEOUT: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(15);

fn main() -> RedisResult<()> {
    let address = std::env::args().nth(1).unwrap_or("127.0.0.1:7000".into());
    let mut pawl = Pawl { client: client(&address, std::env::args().nth(2))?, connection: None };

    pawl.advance(FRAUD_RULES, 1, "rules-1")?;
    pawl.advance(FENCE, 1, "instant-payouts")?;

    let (old, _): (u64, Option<String>) = pawl.persist(cmd("PAWL.GET").arg(KEY_VERSION))?;
    // The last of these stands for a delayed copy of the first.
    for version in [old + 1, old + 2, old + 1] {
        if pawl.advance(KEY_VERSION, version, &format!("signing-key-{version}"))? {
            println!("rotated to version {version}");
        } else {
            println!("version {version} is retired, and stays so");
        }
    }

    // Three current values, each read by itself.
    let merchant: [String; 3] =
        pawl.persist(cmd("MGET").arg(&[KEY_VERSION, FRAUD_RULES, FENCE]))?;
    println!("merchant acme: {}", merchant.join(" "));
    Ok(())
}

fn client(address: &str, credentials: Option<String>) -> RedisResult<Client> {
    let Some(folder) = credentials else { return Client::open(format!("redis://{address}")) };
    let password = fs::read_to_string(format!("{folder}/writer.password"))?;
    // This takes the place of the system's authorities, any of which would certify the host.
    let root_cert = Some(fs::read(format!("{folder}/ca.pem"))?);
    let url = format!("rediss://writer:{}@{address}", password.trim());
    Client::build_with_tls(url, TlsCertificates { root_cert, client_tls: None })
}

struct Pawl {
    client: Client,
    connection: Option<Connection>,
}

impl Pawl {
    /// Whether this version is now in force. If not, another writer got further.
    fn advance(&mut self, key: &str, version: u64, value: &str) -> RedisResult<bool> {
        match self.persist(cmd("PAWL.SET").arg(key).arg(version).arg(value)) {
            Err(error) if error.code() == Some("STALE") => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Repeats a command until it is answered, so it suits reads and `PAWL.SET` but not `SET`.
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
    match error.code() {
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
