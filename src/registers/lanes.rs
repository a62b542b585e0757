//! Spreads bulk work over several connections, keeping each key's work in order.

use std::hash::{BuildHasher, RandomState};
use std::mem;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use anyhow::{Result, anyhow};

use super::connection::{Connection, Target};

pub struct Lanes<T> {
    lanes: Vec<(Vec<T>, SyncSender<Vec<T>>)>,
    hasher: RandomState,
}

const LANES: usize = 20;
/// A batch is sent whole before any reply is read. A batch of reads is small enough for a socket's
/// buffers, and so are the replies to a batch of writes, so neither end can wait on the other.
const BATCH: usize = 128;

/// Runs `work` on batches of whatever `produce` pushes, even if `produce` then fails.
pub fn run<T: Send>(
    target: &Target,
    produce: impl FnOnce(&mut Lanes<T>) -> Result<()>,
    work: impl Fn(&mut Connection, Vec<T>) -> Result<()> + Sync,
) -> Result<()> {
    let work = &work;
    thread::scope(|scope| {
        let mut lanes = Lanes { lanes: Vec::new(), hasher: RandomState::new() };
        let mut workers = Vec::new();
        for lane in 0..LANES {
            let (sender, batches) = sync_channel(2);
            lanes.lanes.push((Vec::new(), sender));
            workers.push(scope.spawn(move || {
                let mut connection = target.connect(lane)?;
                batches.into_iter().try_for_each(|batch| work(&mut connection, batch))
            }));
        }
        let produced = produce(&mut lanes);
        for (rest, sender) in lanes.lanes {
            // Only a worker that has failed is gone, and joining it gives the reason.
            _ = sender.send(rest);
        }
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))?;
        produced
    })
}

impl<T> Lanes<T> {
    pub fn push(&mut self, key: &[u8], item: T) -> Result<()> {
        let (batch, sender) = &mut self.lanes[self.hasher.hash_one(key) as usize % LANES];
        batch.push(item);
        if batch.len() == BATCH {
            sender.send(mem::take(batch)).map_err(|_| anyhow!("a connection has failed"))?;
        }
        Ok(())
    }
}
