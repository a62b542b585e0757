//! What the measured part of a run cost the load, the proxies and the nodes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::{AddAssign, Range, Sub};
use std::thread;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_client::{Client, Stats};
use pawl_resp::client::Reply;
use serde::{Serialize, Serializer};

use crate::dialer::{Dialer, Session};
use crate::{Target, clock};

const PATIENCE: Duration = Duration::from_secs(2);

/// The fields of `INFO` that are numbers.
type Info = BTreeMap<String, f64>;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Costs {
    /// Of the threads that send. It includes drawing requests, and judging and recording replies.
    pub load_cpu_ns: u64,
    /// Of the load's own instances, or of the proxies.
    pub library: LibraryCounts,
    pub proxies: Vec<ServerCost>,
    pub nodes: Vec<ServerCost>,
}

/// What one server said of itself in `INFO`.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ServerCost {
    /// `None` unless the same process answered at both ends of the run.
    pub cpu_ns: Option<u64>,
    /// At the start of the run.
    pub connections: Option<u64>,
    pub library: LibraryCounts,
}

/// In the order of [`LibraryCounts::names`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LibraryCounts(pub [u64; 7]);

impl Costs {
    pub(crate) fn absorb(&mut self, other: Self) {
        self.load_cpu_ns += other.load_cpu_ns;
        self.library += other.library;
        self.proxies.extend(other.proxies);
        self.nodes.extend(other.nodes);
    }
}

impl ServerCost {
    /// Asks each of the target's servers at the start and at the end of `span_ns`. Each has a
    /// thread, so that a silent one delays no other.
    pub(crate) fn watch(target: &Target, span_ns: &Range<u64>) -> anyhow::Result<Vec<Self>> {
        let dialer = &Dialer::new(target)?;
        Ok(thread::scope(|scope| {
            let watch = |&node| scope.spawn(move || Self::watch_one(dialer, node, span_ns));
            let watchers: Vec<_> = target.nodes.iter().map(watch).collect();
            watchers.into_iter().map(|it| it.join().ok().flatten().unwrap_or_default()).collect()
        }))
    }

    fn watch_one(dialer: &Dialer, node: SocketAddr, span_ns: &Range<u64>) -> Option<Self> {
        let session = &mut dialer.open(node, PATIENCE).ok()?;
        let before = info_at(session, span_ns.start)?;
        let after = info_at(session, span_ns.end).unwrap_or_default();
        Some(Self::between(&before, &after))
    }

    fn between(before: &Info, after: &Info) -> Self {
        let rise = |name: &str| Some(after.get(name)? - before.get(name)?);
        let as_redis_has_it = || Some(rise("used_cpu_user")? + rise("used_cpu_sys")?);
        Self {
            cpu_ns: rise("used_cpu").or_else(as_redis_has_it).map(|seconds| (seconds * 1e9) as u64),
            // The connection that asks is not the load's.
            connections: before.get("connected_clients").map(|count| (count - 1.0) as u64),
            library: LibraryCounts(LibraryCounts::names().map(|it| rise(it).unwrap_or(0.0) as u64)),
        }
    }
}

pub(crate) fn limit_on_clients(dialer: &Dialer, node: SocketAddr) -> Option<usize> {
    let info = info_at(&mut dialer.open(node, PATIENCE).ok()?, 0)?;
    info.get("maxclients").map(|&most| most as usize)
}

fn info_at(session: &mut Session, time_ns: u64) -> Option<Info> {
    clock::sleep_until(time_ns);
    let fields = session.call(&[b"INFO"], |reply| match reply {
        Reply::Bulk(text) => str::from_utf8(text).ok().map(parse_info),
        _ => None,
    });
    fields.ok()
}

fn parse_info(text: &str) -> Info {
    let field = |line: &str| {
        let (name, value) = line.split_once(':')?;
        Some((name.to_owned(), value.parse().ok()?))
    };
    text.lines().filter_map(field).collect()
}

impl LibraryCounts {
    pub fn names() -> [&'static str; 7] {
        Stats::default().counts.named().map(|(name, _)| name)
    }

    pub(crate) fn of(client: &Client) -> Self {
        Self(client.stats().counts.named().map(|(_, count)| count))
    }

    pub fn named(self) -> impl Iterator<Item = (&'static str, u64)> {
        Self::names().into_iter().zip(self.0)
    }
}

impl AddAssign for LibraryCounts {
    fn add_assign(&mut self, more: Self) {
        self.0.iter_mut().zip(more.0).for_each(|(count, more)| *count += more);
    }
}

impl Sub for LibraryCounts {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] - earlier.0[index]))
    }
}

impl Serialize for LibraryCounts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.named())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redis_spends_its_user_and_system_time() {
        let info = |sys, user| {
            parse_info(&format!(
                "# Clients\r\nconnected_clients:2001\r\n\r\n# CPU\r\nused_cpu_sys:{sys:.6}\r\n\
                 used_cpu_user:{user:.6}\r\nused_cpu_sys_main_thread:{sys:.6}\r\n"
            ))
        };
        let cost = ServerCost::between(&info(1.0, 0.5), &info(4.0, 1.75));
        assert_eq!((cost.cpu_ns, cost.connections), (Some(4_250_000_000), Some(2_000)));
        assert_eq!(ServerCost::between(&info(1.0, 0.5), &Info::new()).cpu_ns, None);
    }
}
