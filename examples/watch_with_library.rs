//! Reacts to a merchant's fence with Pawl's own client, without polling.
//!
//!     cargo run --example watch_with_library -- [FOLDER]
//!
//! Then change it with `pawl set 'm:{example}:fence' on`. The folder is `pawl-dev` by default.

use pawl_client::{Client, Config, Error};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let folder = std::env::args().nth(1).unwrap_or("pawl-dev".into());
    let client = Client::connect(Config::from_folder(folder, "reader")?).await?;

    let mut watch = client.watch(["m:{example}:fence"])?;
    loop {
        match watch.changed().await {
            Ok(change) => match change.value() {
                Some(value) => println!("The fence is {}.", value.escape_ascii()),
                None => println!("There is no fence."),
            },
            Err(error @ Error::Forbidden) => return Err(error.into()),
            // The watch goes on, and gives whatever has changed once it can.
            Err(error) => eprintln!("The fence is unknown for now: {error}"),
        }
    }
}
