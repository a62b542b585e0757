//! Runs of free loopback ports, for clusters that share a machine.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::Context;
use rand::seq::SliceRandom;

/// Below 32768, where the kernel never picks the port of an outgoing connection.
const RANGE: std::ops::Range<u16> = 24_576..32_768;
const BLOCK: usize = 128;

pub struct Ports {
    base: u16,
    /// Listens just below `base`, which keeps other clusters out even while all our nodes are off.
    _claim: Option<TcpListener>,
}

impl Ports {
    /// Claims `count` ports in a row, up to 127, until the value is dropped.
    pub fn find(count: usize) -> anyhow::Result<Self> {
        anyhow::ensure!(count < BLOCK, "choose a base port for a cluster this large");
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let mut blocks: Vec<u16> = RANGE.step_by(BLOCK).collect();
        blocks.shuffle(&mut rand::rng());
        let found = blocks.into_iter().find_map(|first| {
            let ports = Self { base: first + 1, _claim: Some(bind(first)?) };
            (ports.base..).take(count).all(|port| bind(port).is_some()).then_some(ports)
        });
        found.context("no run of free ports")
    }

    /// Takes the caller's word that the ports from `base` up are free.
    pub fn at(base: u16) -> Self {
        Self { base, _claim: None }
    }

    pub fn base(&self) -> u16 {
        self.base
    }

    pub fn address(&self, offset: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.base + offset as u16).into()
    }
}
