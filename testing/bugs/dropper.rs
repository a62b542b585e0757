//! For `dropped_write_undoes_reset.py`: writes each line's `KEY VERSION VALUE`, and drops the call after its `MILLISECONDS`.

use std::time::Duration;

use anyhow::{Context, bail};
use pawl_client::{Blocking, Config};

fn main() -> anyhow::Result<()> {
    let folder = std::env::args().nth(1).context("give the cluster's folder")?;
    let client = Blocking::connect(Config::from_folder(folder, "writer")?)?;
    println!("connected");
    for line in std::io::stdin().lines() {
        let line = line?;
        let [key, version, value, patience] = Vec::from_iter(line.split(' '))[..] else {
            bail!("a line has four words")
        };
        let patience = Duration::from_millis(patience.parse()?);
        let write = client.rotate(key, version.parse()?, value);
        match client.wait(async { tokio::time::timeout(patience, write).await }) {
            Ok(outcome) => println!("{outcome:?}"),
            Err(_) => println!("dropped"),
        }
    }
    Ok(())
}
