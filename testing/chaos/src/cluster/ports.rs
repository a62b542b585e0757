//! Runs of free loopback ports, for clusters that share a machine.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, ensure};
use rand::seq::SliceRandom;
use socket2::{Domain, Socket, Type};

/// Below 32768, where the kernel never picks the port of an outgoing connection.
const RANGE: std::ops::Range<u16> = 24_576..32_768;
const BLOCK: usize = 128;
const TOO_MANY: &str = "choose a base port for a cluster this large";

pub struct Ports {
    base: u16,
    /// Listens just below `base`, which keeps other clusters out even while all our nodes are off.
    claim: Option<TcpListener>,
}

impl Ports {
    /// Claims `count` ports in a row, up to 127, until the value is dropped.
    pub fn find(count: usize) -> anyhow::Result<Self> {
        ensure!(count < BLOCK, TOO_MANY);
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let mut blocks: Vec<u16> = RANGE.step_by(BLOCK).collect();
        blocks.shuffle(&mut rand::rng());
        let found = blocks.into_iter().find_map(|first| {
            let ports = Self { base: first + 1, claim: Some(bind(first)?) };
            (ports.base..).take(count).all(is_free).then_some(ports)
        });
        found.context("no run of free ports")
    }

    /// Takes the caller's word that the ports from `base` up are free.
    pub fn at(base: u16) -> Self {
        Self { base, claim: None }
    }

    /// Fails if this many ports would run into the next cluster's.
    pub fn grow_to(&self, count: usize) -> anyhow::Result<()> {
        ensure!(self.claim.is_none() || count < BLOCK, TOO_MANY);
        Ok(())
    }

    pub fn base(&self) -> u16 {
        self.base
    }

    pub fn address(&self, offset: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.base + offset as u16).into()
    }
}

/// It must not listen. A process that another thread is starting holds a copy of each of our sockets
/// until it execs, and a copy that listened would keep the port from its node.
fn is_free(port: u16) -> bool {
    let bound = Socket::new(Domain::IPV4, Type::STREAM, None).and_then(|socket| {
        socket.set_reuse_address(true)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())
    });
    bound.is_ok()
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::thread;

    use super::*;

    #[test]
    fn a_port_with_a_listener_is_not_free() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        assert!(!is_free(listener.local_addr().unwrap().port()));
    }

    #[test]
    fn the_ports_are_free_though_other_threads_start_processes() {
        thread::scope(|scope| {
            let spawn = || (0..200).for_each(|_| drop(Command::new("true").status()));
            let spawners = [scope.spawn(spawn), scope.spawn(spawn)];
            while !spawners.iter().all(|spawner| spawner.is_finished()) {
                let ports = Ports::find(15).unwrap();
                (0..15).for_each(|offset| drop(TcpListener::bind(ports.address(offset)).unwrap()));
            }
        });
    }
}
