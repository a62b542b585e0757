//! The shape of a cluster, and its folders.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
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
    pub write_quorum: usize,
    /// The nodes of each shard. `None` leaves it to `pawl plan`.
    pub placement: Option<Vec<Vec<usize>>>,
    /// `None` finds free ports.
    pub base_port: Option<u16>,
    /// [`super::Client`] speaks no TLS, and so needs this.
    pub insecure_clients: bool,
    /// Added to each `pawl node` command.
    pub node_args: Vec<String>,
    /// Links to and from these go through a proxy, so that [`Network`] can cut or slow them.
    pub proxied: Vec<End>,
}

impl Plan {
    /// Five replicas, a write quorum of 4, clients without TLS, and no proxies.
    pub fn new(binary: impl Into<PathBuf>, nodes: usize, shards: usize) -> Self {
        Self {
            binary: binary.into(),
            work_dir: std::env::temp_dir(),
            nodes,
            shards,
            write_quorum: 4,
            placement: None,
            base_port: None,
            insecure_clients: true,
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
            processes: (0..plan.nodes).map(|_| None.into()).collect(),
            network: Network::default(),
            ports: plan
                .base_port
                .map_or_else(|| Ports::find(3 * plan.nodes), |p| Ok(Ports::at(p)))?,
            folder,
        };

        let mut args = vec![
            "plan".to_owned(),
            format!("--nodes={}", plan.nodes),
            format!("--shards={}", plan.shards),
            format!("--write-quorum={}", plan.write_quorum),
            format!("--base-port={}", cluster.ports.base()),
        ];
        args.extend(plan.insecure_clients.then(|| "--insecure-clients".to_owned()));
        if let Some(placement) = &plan.placement {
            let path = cluster.folder.path().join("placement.json");
            fs::write(&path, serde_json::to_vec(placement)?)?;
            args.push(format!("--placement={}", path.display()));
        }
        cluster.operate(&args)?.success()?;

        for dialler in cluster.nodes().map(End::Node).chain([End::Operator]) {
            cluster.route_through_proxies(dialler)?;
        }
        Ok(cluster)
    }

    fn route_through_proxies(&mut self, dialler: End) -> anyhow::Result<()> {
        let dir = match dialler {
            End::Node(node) => self.node_dir(node),
            End::Operator => self.dir(),
        };
        let mut addresses = Addresses::load(&dir)?;
        for node in self.nodes() {
            let ends = [dialler, End::Node(node)];
            if ends[0] != ends[1] && ends.iter().any(|end| self.plan.proxied.contains(end)) {
                let target = self.peer_address(node);
                addresses.nodes[node].peer = self.network.proxy(ends, target)?.into();
            }
        }
        Ok(addresses.save(&dir)?)
    }
}
