//! Divides a large import or export among threads, each with a client of its own.
//!
//! One client's thread is busy at about 100,000 requests a second, which is far less than a cluster takes.

use std::num::NonZero;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, Scope, ScopedJoinHandle};

use anyhow::{Result, anyhow};
use pawl_client::Blocking;

use super::target::Target;

/// A job of fewer registers is over before more clients would pay.
pub const LARGE_JOB: u64 = 20_000;
const MOST_LANES: usize = 12;

type Work<'a, T> = &'a (dyn Fn(&Blocking, Receiver<T>) -> Result<()> + Sync);

pub struct Lanes<'scope, 'a, T> {
    scope: &'scope Scope<'scope, 'a>,
    target: &'a Target,
    client: &'a Blocking,
    work: Work<'a, T>,
    depth: usize,
    lanes: Vec<(SyncSender<T>, ScopedJoinHandle<'scope, Result<()>>)>,
}

/// Each lane does its `work` on what `feed` sends it, of which `depth` items may wait. There is one lane at first, which uses `client`.
/// All that was sent is finished even if `feed` fails, and a lane's error comes before that one.
pub fn in_lanes<T: Send>(
    target: &Target,
    client: &Blocking,
    depth: usize,
    work: impl Fn(&Blocking, Receiver<T>) -> Result<()> + Sync,
    feed: impl FnOnce(&mut Lanes<T>) -> Result<()>,
) -> Result<()> {
    thread::scope(|scope| {
        let mut lanes = Lanes { scope, target, client, work: &work, depth, lanes: Vec::new() };
        lanes.add(None)?;
        let fed = feed(&mut lanes);
        lanes.finish().and(fed)
    })
}

impl<T: Send> Lanes<'_, '_, T> {
    /// Items with the same `choice` are worked on in the order in which they were sent.
    pub fn send(&mut self, choice: u64, item: T) -> Result<()> {
        let (lane, _) = &self.lanes[(choice % self.lanes.len() as u64) as usize];
        lane.send(item).map_err(|_| anyhow!("a lane has failed"))
    }

    /// Waits for all that was sent, and then goes on with a lane for every two cores, or as many as can connect.
    pub fn widen(&mut self) -> Result<()> {
        self.finish()?;
        self.add(None)?;
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        while self.lanes.len() < cores.div_ceil(2).clamp(2, MOST_LANES)
            && let Ok(client) = self.target.connect()
        {
            self.add(Some(client))?;
        }
        Ok(())
    }

    fn add(&mut self, own: Option<Blocking>) -> Result<()> {
        let ((sender, items), client, work) = (sync_channel(self.depth), self.client, self.work);
        let run = move || work(own.as_ref().unwrap_or(client), items);
        self.lanes.push((sender, thread::Builder::new().spawn_scoped(self.scope, run)?));
        Ok(())
    }

    fn finish(&mut self) -> Result<()> {
        let threads = Vec::from_iter(self.lanes.drain(..).map(|(_, thread)| thread));
        threads
            .into_iter()
            .map(|it| it.join().expect("a lane has panicked"))
            .fold(Ok(()), Result::and)
    }
}
