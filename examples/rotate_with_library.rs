//! Rotates a merchant's signing key with Pawl's own client, and reads the merchant as a service would.
//!
//!     cargo run --example rotate_with_library -- [FOLDER]
//!
//! The folder is the one that holds `clients`, and is `pawl-dev` by default.

use pawl_client::{Client, Config, Error};

/// One hash, so that its fields are read and changed together.
const MERCHANT: &str = "m:example";

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let folder = std::env::args().nth(1).unwrap_or("pawl-dev".into());
    let client = Client::connect(Config::from_folder(folder, "writer")?).await?;

    let version = rotate(&client).await?;
    println!("Rotated to version {version}. Nobody is served an older key now.");

    for (name, value) in client.get_hash(MERCHANT).await?.iter() {
        println!("{}: {}", name.escape_ascii(), value.escape_ascii());
    }
    Ok(())
}

/// Replaces the key and its fence, and keeps the other fields. Any number of controllers may do this at once.
async fn rotate(client: &Client) -> Result<u64, Error> {
    loop {
        let old = client.get_hash(MERCHANT).await?;
        let version = old.version() + 1;
        let (key, fence) =
            (format!("key-{:016x}", rand::random::<u64>()), format!("fence-{version}"));
        let new = [(&b"key"[..], key.as_bytes()), (b"fence", fence.as_bytes())];
        match client.rotate_hash(MERCHANT, version, old.iter().chain(new)).await {
            // A version has one winner, and this time it was another controller.
            Err(Error::Stale { .. }) => continue,
            result => return result.map(|()| version),
        }
    }
}
