//! Nobody gets in who does not belong, shown through the public interfaces of this crate and
//! `pawl-trust`.

mod cells;
mod covers;
mod folders;
mod healing;
mod hosts;
mod planning;
mod spares;
mod succession;
mod summaries;
mod tls;
mod upgrading;
mod users;
mod weaknesses;

use std::{fs, path::Path};

use pawl_plan::{OperatorFolder, PlanArgs, node_dir, plan};
use pawl_trust::NodeFolder;
use tempfile::TempDir;

/// A planned cluster. No port is ever bound.
struct Cluster(TempDir);

impl Cluster {
    fn new() -> Cluster {
        Cluster::planned_with(|_| {})
    }

    fn planned_with(adjust: impl FnOnce(&mut PlanArgs)) -> Cluster {
        let dir = TempDir::new().unwrap();
        let mut args = PlanArgs::loopback(dir.path(), 5, 8, 7000);
        adjust(&mut args);
        plan(&args).unwrap();
        Cluster(dir)
    }

    fn dir(&self) -> &Path {
        self.0.path()
    }

    fn node(&self, node: u16) -> NodeFolder {
        NodeFolder::open(&node_dir(self.dir(), node)).unwrap()
    }

    fn operator(&self) -> OperatorFolder {
        OperatorFolder::open(self.dir()).unwrap()
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.dir().join(file)).unwrap()
    }

    fn write(&self, file: &str, text: &str) {
        fs::write(self.dir().join(file), text).unwrap();
    }
}

fn use_hosts(args: &mut PlanArgs, lines: &str) {
    let path = args.dir.join("hosts");
    fs::write(&path, lines).unwrap();
    (args.nodes, args.hosts) = (None, Some(path));
}

fn use_placement(args: &mut PlanArgs, json: &str) {
    let path = args.dir.join("placement");
    fs::write(&path, json).unwrap();
    (args.shards, args.placement) = (None, Some(path));
}

/// A letter for each node's rack.
fn use_racks(args: &mut PlanArgs, letters: &str) {
    (args.nodes, args.racks) = (None, letters.chars().map(String::from).collect());
}
