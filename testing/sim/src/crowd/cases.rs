//! What a crowd is put through. Each case has the usual load before and after it.

use pawl_core::{NodeId, Room};

use super::{Crowd, MILLISECOND, NODES, SECOND, Seconds, Traffic, ZONES};

/// The seconds of usual load before a case begins.
pub const LEAD_IN: usize = 3;
const TAIL: u64 = 5;
/// Merchants that nobody had heard of.
const SALES: [u32; 8] = [5_001, 5_002, 5_003, 5_004, 5_005, 5_006, 5_007, 5_008];

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Case {
    /// Nothing changes but the load
    Steady,
    /// One merchant takes 38% of the reads and of the writes
    Hot,
    /// The same, by a Zipf exponent of 1.5, so that the runners-up are hot too
    HotZipf,
    /// Another merchant is the hot one every two seconds
    HotMoving,
    /// Three merchants take 20% each
    HotThree,
    /// The same as `hot`, but on a cluster that has been idle until then
    HotFromIdle,
    /// Only the writes
    Writes,
    /// No packet leaves any node for half a second
    Stall,
    /// Every packet takes 50 ms longer, though no queue has formed
    Delay,
    /// Each packet takes 5 ms longer on average, by its own luck
    Jitter,
    /// One zone's nodes stand still, and then carry on
    ZoneFrozen,
    /// The same, but their clients have lost their connections, as if the nodes had restarted
    ZoneReturns,
    /// The same, and they have forgotten what load they can carry
    ZoneRestarts,
    /// A fifth of the clients restart at once, and half-way through all of them
    Deploy,
    /// From idle, on machines that lose 5% to 35% of their time. Half-way through, a zone stands still
    Noisy,
    /// One node has a quarter of its packets
    NodeSlow,
    /// The load is there from the start. A zone stands still for the middle third, and then restarts
    Saturated,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Trial {
    pub case: Case,
    /// The load during the case, as a multiple of the usual 15,000 requests a second
    #[arg(long, default_value_t = 1.0)]
    pub load: f64,
    /// How long the case lasts
    #[arg(long, default_value_t = 10)]
    pub seconds: u64,
    /// The seconds of usual load after it
    #[arg(long, default_value_t = TAIL)]
    pub tail: u64,
    #[arg(long, default_value_t = 1_000)]
    pub clients: usize,
    /// How many requests a client is given at once, or 0 for no limit. The rest wait their turn
    #[arg(long, default_value_t = 0)]
    pub connections: usize,
    /// How many cores the clients share, or 0 for no limit
    #[arg(long, default_value_t = 0)]
    pub client_cores: u64,
    /// How many packets a node may send in a second, or 0 for no limit
    #[arg(long, default_value_t = 6_000)]
    pub packets: u64,
    /// How full of clients the nodes say that they are. From 50, clients keep only a cover
    #[arg(long, default_value_t = 0)]
    pub full_percent: usize,
    /// Requests wait for their cell's checks, as they do by default
    #[arg(long)]
    pub checks: bool,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl Trial {
    pub fn of(case: Case, seconds: u64) -> Trial {
        Trial {
            case,
            load: 1.0,
            seconds,
            tail: TAIL,
            clients: 1_000,
            connections: 0,
            client_cores: 0,
            packets: 6_000,
            full_percent: 0,
            checks: false,
            seed: 1,
        }
    }

    pub fn play(&self) -> Seconds {
        let packets = Some(self.packets).filter(|&packets| packets > 0);
        let mut crowd =
            Crowd::with_room(Room::of(self.full_percent, 100), self.clients, packets, self.seed);
        if self.checks {
            crowd.use_cells();
        }
        if self.connections > 0 {
            crowd.limit_connections(self.connections);
        }
        if self.client_cores > 0 {
            crowd.limit_client_cores(self.client_cores);
        }
        let before = match self.case {
            Case::HotFromIdle | Case::Noisy => 0.05,
            Case::Saturated => self.load,
            _ => 1.0,
        };
        crowd.run(LEAD_IN as u64, Traffic::usual(before));
        for second in 0..self.seconds {
            let traffic = self.disturb(&mut crowd, second);
            crowd.run(1, traffic);
        }
        for node in 0..NODES {
            (crowd.link(node).packets_a_second, crowd.link(node).delay) = (packets, 0);
            (crowd.link(node).jitter, crowd.machine(node).stolen) = (0, 0.0);
        }
        crowd.run(self.tail, Traffic::usual(1.0));
        crowd.finish()
    }

    /// Gives the traffic for this second of the case.
    fn disturb(&self, crowd: &mut Crowd, second: u64) -> Traffic {
        let (usual, now) = (Traffic::usual(self.load), crowd.now());
        let zone = (0..NODES).filter(|node: &NodeId| node.is_multiple_of(ZONES));
        match self.case {
            Case::Hot | Case::HotFromIdle => return usual.with_hot(&SALES[..1], 0.38),
            Case::HotZipf => return Traffic { zipf: 1.5, ..usual },
            Case::HotMoving => {
                return usual.with_hot(&[SALES[second as usize / 2 % SALES.len()]], 0.38);
            }
            Case::HotThree => return usual.with_hot(&SALES[..3], 0.6),
            Case::Writes => return Traffic { reads_a_second: 0.0, ..usual },
            Case::Stall if second == 0 => {
                (0..NODES).for_each(|node| crowd.link(node).stalled_until = now + SECOND / 2)
            }
            Case::Delay => (0..NODES).for_each(|node| crowd.link(node).delay = 50 * MILLISECOND),
            Case::Jitter => (0..NODES).for_each(|node| crowd.link(node).jitter = 5 * MILLISECOND),
            Case::ZoneFrozen | Case::ZoneReturns | Case::ZoneRestarts if second == 0 => {
                zone.for_each(|node| crowd.freeze(node, self.seconds * SECOND))
            }
            Case::ZoneReturns if second == 2 => zone.for_each(|node| crowd.hang_up(node)),
            Case::ZoneRestarts if second == 2 => zone.for_each(|node| crowd.restart_node(node)),
            Case::Deploy if second == 0 => {
                (0..self.clients / 5).for_each(|it| crowd.restart_client(it))
            }
            Case::Deploy if second == self.seconds / 2 => {
                (0..self.clients).for_each(|it| crowd.restart_client(it))
            }
            Case::Noisy if second == 0 => (0..NODES).for_each(|node| {
                crowd.machine(node).stolen = if node % 5 == 1 { 0.35 } else { 0.05 }
            }),
            Case::Noisy if second == self.seconds / 2 => {
                zone.for_each(|node| crowd.freeze(node, (self.seconds - second) * SECOND))
            }
            Case::Saturated if second == self.seconds / 3 => {
                zone.for_each(|node| crowd.freeze(node, self.seconds / 3 * SECOND))
            }
            Case::Saturated if second == self.seconds / 3 * 2 => {
                zone.for_each(|node| crowd.restart_node(node))
            }
            Case::NodeSlow => crowd.link(1).packets_a_second = Some(self.packets / 4),
            Case::Steady
            | Case::Stall
            | Case::ZoneFrozen
            | Case::ZoneReturns
            | Case::ZoneRestarts
            | Case::Deploy
            | Case::Noisy
            | Case::Saturated => {}
        }
        usual
    }
}
