//! The shape of a cluster, and its folders.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use parking_lot::Mutex;
use pawl_trust::Addresses;

use super::{Cluster, End, Network, Ports};

#[derive(Clone, Debug)]
pub struct Plan {
    /// The `pawl` program.
    pub binary: PathBuf,
    /// The cluster lives in a new folder inside this one.
    pub work_dir: PathBuf,
    pub nodes: usize,
    pub shards: usize,
    /// The name of each node's rack, or none at all.
    pub racks: Vec<String>,
    /// Whether each shard has three notaries.
    pub notaries: bool,
    /// `None` leaves the quorum rule to `pawl plan`: by rack where it can be, and otherwise 4 of 5.
    pub write_quorum: Option<usize>,
    /// The nodes of each shard. `None` leaves it to `pawl plan`.
    pub placement: Option<Vec<Members>>,
    /// `None` finds free ports.
    pub base_port: Option<u16>,
    /// [`super::Client`] speaks no TLS, and so needs this.
    pub insecure_clients: bool,
    pub clone_safe: bool,
    pub trust_single_copies: bool,
    /// Added to each `pawl node` command.
    pub node_args: Vec<String>,
    /// Links to and from these go through a proxy, so that [`Network`] can cut or slow them.
    /// A node's client port has one only if both it and [`End::Clients`] are listed.
    pub proxied: Vec<End>,
}

/// One shard's entry in a `--placement` file.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Members {
    pub replicas: Vec<usize>,
    /// If there are none and the plan wants some, `pawl plan` places them.
    pub notaries: Vec<usize>,
}

impl Plan {
    /// Five replicas, no racks or notaries, clients without TLS, and no proxies.
    pub fn new(binary: impl Into<PathBuf>, nodes: usize, shards: usize) -> Self {
        Self {
            binary: binary.into(),
            work_dir: std::env::temp_dir(),
            nodes,
            shards,
            racks: Vec::new(),
            notaries: false,
            write_quorum: None,
            placement: None,
            base_port: None,
            insecure_clients: true,
            clone_safe: false,
            trust_single_copies: false,
            node_args: Vec::new(),
            proxied: Vec::new(),
        }
    }
}

impl Cluster {
    /// Runs `pawl plan`, and starts no node.
    pub fn plan(plan: &Plan) -> anyhow::Result<Self> {
        let folder = fs::create_dir_all(&plan.work_dir)
            .and_then(|()| tempfile::Builder::new().prefix("pawl-").tempdir_in(&plan.work_dir))
            .with_context(|| format!("cannot work in {}", plan.work_dir.display()))?;
        let mut cluster = Self {
            plan: plan.clone(),
            binary: plan.binary.clone().into(),
            processes: Mutex::new((0..plan.nodes).map(|_| None).collect()),
            network: Network::default(),
            advertised: Vec::new(),
            ports: plan
                .base_port
                .map_or_else(|| Ports::find(3 * plan.nodes), |p| Ok(Ports::at(p)))?,
            folder,
        };

        let mut args = vec![
            "plan".to_owned(),
            format!("--nodes={}", plan.nodes),
            format!("--shards={}", plan.shards),
            format!("--notaries={}", if plan.notaries { 3 } else { 0 }),
            format!("--base-port={}", cluster.ports.base()),
        ];
        args.extend(plan.write_quorum.map(|count| format!("--write-quorum={count}")));
        args.extend((!plan.racks.is_empty()).then(|| format!("--racks={}", plan.racks.join(","))));
        args.extend(plan.insecure_clients.then(|| "--insecure-clients".to_owned()));
        args.extend(plan.clone_safe.then(|| "--clone-safe".to_owned()));
        args.extend(plan.trust_single_copies.then(|| "--trust-single-copies".to_owned()));
        if let Some(placement) = &plan.placement {
            let path = cluster.folder.path().join("placement.json");
            let entry = |shard: &Members| match shard.notaries[..] {
                [] => serde_json::json!(shard.replicas),
                _ => serde_json::json!(shard),
            };
            fs::write(&path, serde_json::to_vec(&Vec::from_iter(placement.iter().map(entry)))?)?;
            args.push(format!("--placement={}", path.display()));
        }
        cluster.operate(&args)?.success()?;

        for node in cluster.nodes() {
            let ends = [End::Clients, End::Node(node)];
            let mut address = cluster.client_address(node);
            if ends.iter().all(|end| plan.proxied.contains(end)) {
                address = cluster.network.proxy(ends, address)?;
            }
            cluster.advertised.push(address);
        }
        cluster.proxy_links(&plan.proxied)?;
        Ok(cluster)
    }

    /// Runs `pawl add ARGS`, and returns the new node. It is not started, and has no proxies.
    pub fn add(&self, args: &[&str]) -> anyhow::Result<usize> {
        self.add_by(|| self.operate(&[&["add"], args].concat())?.success())
    }

    /// The same, where `command` makes the node's folder.
    pub fn add_by<T>(&self, command: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<usize> {
        self.ports.grow_to(3 * (self.nodes().end + 1))?;
        command()?;
        self.processes.lock().push(None);
        Ok(self.nodes().end - 1)
    }

    /// Puts a proxy in each peer link to or from these. A node uses it from its next start.
    pub fn proxy_links(&self, proxied: &[End]) -> anyhow::Result<()> {
        let mut diallers = self.nodes().map(End::Node).chain([End::Operator]);
        diallers.try_for_each(|dialler| self.route_through_proxies(dialler, proxied))
    }

    fn route_through_proxies(&self, dialler: End, proxied: &[End]) -> anyhow::Result<()> {
        let dir = match dialler {
            End::Node(node) => self.node_dir(node),
            End::Operator | End::Clients => self.dir(),
        };
        let mut addresses = Addresses::load(&dir)?;
        for (listed, &advertised) in addresses.nodes.iter_mut().zip(&self.advertised) {
            listed.client = advertised.into();
        }
        for node in self.nodes() {
            let ends = [dialler, End::Node(node)];
            if ends[0] != ends[1] && ends.iter().any(|end| proxied.contains(end)) {
                let target = self.peer_address(node);
                addresses.nodes[node].peer = self.network.proxy(ends, target)?.into();
            }
        }
        Ok(addresses.save(&dir)?)
    }
}
