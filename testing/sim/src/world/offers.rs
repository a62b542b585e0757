//! Manifests as links bring them, to nodes that may be unable to take them. The node's own rule decides.

use pawl_core::{Adopter, Lineage, Micros, NodeId, Untaken};

use super::World;
use crate::Mark;
use crate::node::Sent;

/// What keeps a node from taking a newer manifest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// Its enclave is from before a rotation.
    OldKeys,
    /// It has another operator's manifest, which the next amendment does not fit.
    Rival,
    /// Its folder lacks something that the manifest needs.
    ShortFile,
}

struct Offered<'a> {
    world: &'a mut World,
    id: NodeId,
    out: &'a mut Sent,
}

impl World {
    pub fn make_trouble(&mut self, nodes: &[NodeId], until: Micros) {
        let trouble = self.dice.pick(&[Trouble::OldKeys, Trouble::Rival, Trouble::ShortFile]);
        nodes.iter().for_each(|&id| self.machine(id).trouble = Some((trouble, until)));
    }

    /// Says whether what follows the manifest on its link counts.
    ///
    /// A node that lags gets those frames without it. No real link allows that, but safety must not rest on it.
    pub fn offer(&mut self, id: NodeId, manifest: usize, out: &mut Sent) -> bool {
        if self.agenda.now() < self.machine(id).lags_until {
            return true;
        }
        let (trouble, is_news) = (self.trouble(id), manifest > self.machine(id).manifest);
        let outcome =
            Offered { world: self, id, out }.consider(&lineage(manifest), |_| match trouble {
                Some(Trouble::OldKeys) => Err(Untaken::Unverified),
                Some(Trouble::Rival) => Err(Untaken::Misfit),
                Some(Trouble::ShortFile) | None => Ok(manifest),
            });
        let machine = self.machine(id);
        let (has_it, has_ended) =
            (machine.manifest >= manifest, machine.node.cell_state.has_ended());
        assert_eq!(
            outcome.is_ok(),
            has_it,
            "node {id} counts a link by another manifest than its own"
        );
        match trouble.filter(|_| is_news) {
            Some(Trouble::OldKeys) => {
                assert!(!has_ended, "what it cannot verify has stopped node {id}");
                self.coverage.hit(Mark::ManifestUnverified);
            }
            Some(Trouble::Rival) => {
                // The next link brings the whole.
                machine.trouble = None;
                self.coverage.hit(Mark::AmendmentMisfit);
            }
            Some(Trouble::ShortFile) => {
                assert!(has_ended, "node {id} goes on without a genuine manifest");
                self.coverage.hit(Mark::ManifestUnusable);
            }
            None => {}
        }
        has_it
    }

    pub fn trouble(&self, id: NodeId) -> Option<Trouble> {
        let (trouble, until) = self.machines[usize::from(id)].trouble?;
        (!self.is_calm && self.agenda.now() < until).then_some(trouble)
    }
}

fn lineage(manifest: usize) -> Lineage {
    Lineage { serial: manifest as u64, ..Lineage::default() }
}

impl Adopter for Offered<'_> {
    type Genuine = usize;
    type Obstacle = ();

    fn lineage(&self) -> Lineage {
        lineage(self.world.machines[usize::from(self.id)].manifest)
    }

    fn has_ended(&self) -> bool {
        self.world.machines[usize::from(self.id)].node.cell_state.has_ended()
    }

    fn take(&mut self, &manifest: &usize) -> Result<(), ()> {
        if self.world.trouble(self.id) == Some(Trouble::ShortFile) {
            return Err(());
        }
        self.world.adopt(self.id, manifest, self.out);
        Ok(())
    }

    fn end(&mut self, manifest: usize, (): ()) {
        self.world.trace(format_args!("node {} cannot use manifest {manifest}", self.id));
        self.world.machine(self.id).node.cell_state.end();
    }
}
