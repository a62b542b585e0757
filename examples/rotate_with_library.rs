//! Rotates a merchant's signing key with Pawl's own client, and fetches the merchant's registers.
//!
//!     cargo run --example rotate_with_library -- [FOLDER]
//!
//! The folder is the one that holds `clients`, and is `pawl-dev` by default.

use pawl_client::{Client, Config, Error};

const KEY: &str = "m:{example}:key-version";

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let folder = std::env::args().nth(1).unwrap_or("pawl-dev".into());
    let client = Client::connect(Config::from_folder(folder, "writer")?).await?;

    let version = client.get(KEY).await?.version() + 1;
    match client.rotate(KEY, version, format!("key-{version}")).await {
        Ok(()) => println!("Rotated to version {version}. Nobody is served an older key now."),
        Err(Error::Stale { version }) => println!("Somebody else has put {version} in force."),
        Err(error) => return Err(error.into()),
    }

    let names = [KEY, "m:{example}:fraud-rules", "m:{example}:fence"];
    for (name, register) in names.iter().zip(client.fetch(names).await?) {
        let value = register.value().map(String::from_utf8_lossy);
        println!("{name}: version {}, value {value:?}", register.version());
    }
    Ok(())
}
