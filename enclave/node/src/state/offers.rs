//! The manifests and lists of users that this node is offered, under [the rule](pawl_core::Adopter) for both.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Sender;

use parking_lot::{MutexGuard, RwLockUpgradableReadGuard};
use pawl_core::{Adopter, Lineage, Process, Report, Standing, Untaken};
use pawl_trust::{Amendment, Manifest, Signed, SignedAccess, Verified};

use super::{Mailbox, Node};
use crate::layout::Layout;

/// A genuine manifest that this process cannot go by, and that has therefore ended it.
pub(crate) struct Parting {
    pub manifest: Verified<Manifest>,
    pub obstacle: Obstacle,
}

pub(crate) enum Obstacle {
    /// It gives this machine another number.
    Renumbered,
    /// It does not fit the node's folder.
    Unusable(pawl_trust::Error),
}

struct Adopting<'a> {
    node: &'a Node,
    /// It leads to the thread that does the slow part.
    finisher: MutexGuard<'a, Sender<Box<dyn Send>>>,
    before: Arc<Layout>,
}

impl Node {
    /// After an error, nothing more from the same link may count. `from` is for the log.
    pub fn offer_manifest(
        &self,
        offered: Signed<Manifest>,
        from: &dyn Debug,
    ) -> Result<(), Untaken> {
        self.consider(&offered.claimed_lineage(), from, |before| {
            offered.verify(&before.roster.obeyed).map_err(|_| Untaken::Unverified)
        })
    }

    /// The same. A bad signature cannot be told from an amendment to another manifest.
    pub fn offer_amendment(&self, amendment: &Amendment, from: &dyn Debug) -> Result<(), Untaken> {
        self.consider(&amendment.lineage, from, |before| {
            let amended = amendment.apply(before.manifest());
            amended.and_then(|it| it.verify(&before.roster.obeyed).ok()).ok_or(Untaken::Misfit)
        })
    }

    /// The same for a newer list, or for revocations. Every event loop then passes them on.
    pub fn offer_access(&self, offered: SignedAccess, from: &dyn Debug) -> Result<(), Untaken> {
        self.merge_access(offered).inspect_err(|&why| self.log_untaken("list of users", from, why))
    }

    /// It must come before anything is done under that manifest.
    pub(super) fn adopt_cells(&self, manifest: &Manifest) {
        let was_admitted = self.process.is_admitted();
        self.process.with(|process| process.adopt(manifest.cells.as_ref()));
        // No member begins to serve, or is fenced, from here on. A process that ended regardless would do so at every start, if it
        // could not save the manifest.
        let serves =
            |it: Report| matches!(it.standing, Standing::Serving { .. } | Standing::Fenced { .. });
        if was_admitted
            && !self.process.is_admitted()
            && self.shards.reports().into_iter().any(serves)
        {
            self.process.with(Process::end);
        }
    }

    fn consider(
        &self,
        claimed: &Lineage,
        from: &dyn Debug,
        verify: impl FnOnce(&Layout) -> Result<Verified<Manifest>, Untaken>,
    ) -> Result<(), Untaken> {
        // Every link brings each manifest, and only the first need wait for the lock.
        if self.layout().manifest().lineage().finds_news_in(claimed) == Ok(false) {
            return Ok(());
        }
        let finisher = self.adopting.lock();
        let mut adopting = Adopting { node: self, finisher, before: self.layout() };
        let outcome = adopting.consider(claimed, |it| verify(&it.before));
        drop(adopting);
        outcome.inspect_err(|&why| self.log_untaken("manifest", from, why))
    }

    fn merge_access(&self, offered: SignedAccess) -> Result<(), Untaken> {
        // Readers go on meanwhile, but no other offer does, so none is lost.
        let access = self.access.upgradable_read();
        if let Some(merged) = access.merged_with(offered, &self.layout().roster.obeyed)? {
            let revoked = merged.revoked.count();
            tracing::info!(serial = merged.serial, revoked, "adopted a newer access list");
            let mut access = RwLockUpgradableReadGuard::upgrade(access);
            self.access_version.store(merged.version, SeqCst);
            *access = Arc::new(merged);
            self.mailboxes().for_each(Mailbox::wake);
        }
        Ok(())
    }

    fn log_untaken(&self, offer: &'static str, from: &dyn Debug, why: Untaken) {
        if let Some(count) = self.untaken.lock().entry((offer, why)).or_default().count(self.now())
        {
            tracing::warn!(?from, %why, count, "did not take a {offer}");
        }
    }
}

impl Adopter for Adopting<'_> {
    type Genuine = Verified<Manifest>;
    type Obstacle = Obstacle;

    fn lineage(&self) -> Lineage {
        self.before.manifest().lineage()
    }

    fn has_ended(&self) -> bool {
        self.node.parting.get().is_some()
    }

    /// It is published before any replica takes it up, so a link can always send it ahead of what that replica says.
    fn take(&mut self, manifest: &Verified<Manifest>) -> Result<(), Obstacle> {
        let Adopting { node, finisher, before } = self;
        if manifest.node_of(node.folder.enclave.node()) != node.id {
            return Err(Obstacle::Renumbered);
        }
        let roster = before.roster.following(manifest.clone()).map_err(Obstacle::Unusable)?;
        let layout = Arc::new(before.followed_by(roster));
        node.adopt_cells(layout.manifest());
        let mut published = node.layout.write();
        *published = Arc::clone(&layout);
        // Before any thread can find an offer covered, and go on to the frames behind it.
        node.layout_edition.store(layout.edition, SeqCst);
        node.manifest_serial.store(layout.serial(), SeqCst);
        drop(published);
        finisher.send(Box::new(node.shards.adopt(&before.settings, &layout))).ok();
        tracing::info!(serial = layout.serial(), "adopted a newer manifest");
        node.mailboxes().for_each(Mailbox::wake);
        Ok(())
    }

    fn end(&mut self, manifest: Verified<Manifest>, obstacle: Obstacle) {
        // Under the process's lock, so that the status loop does not take this for an end that needs no manifest saved.
        self.node.process.with(|process| {
            process.end();
            self.node.parting.get_or_init(|| Parting { manifest, obstacle });
        });
    }
}
