//! What a node does about a manifest or a list of users that it is offered.
//!
//! Each link brings its sender's ahead of the frames that rely on them. So **an offer is either covered by what the
//! node then has, or nothing more from that link counts.** `docs/protocol/adoption.md` has the argument.

use crate::Lineage;

/// Why an offer was not taken. Nothing that follows it on its link may count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Untaken {
    #[error("it is of another history, so a restore has left its sender or this node behind")]
    OtherHistory,
    /// It may be a forgery, so the node goes on.
    #[error(
        "no key that this node obeys has signed it. After `pawl rotate-keys`, give the node its newest files"
    )]
    Unverified,
    /// A link's first manifest is always whole, so the next link brings it.
    #[error("it amends another manifest than this node's; the whole one will be fetched")]
    Misfit,
    #[error("this process cannot go by it, and is ending")]
    Ended,
}

/// A process that is offered manifests. No other offer may reach it during [`Adopter::consider`].
pub trait Adopter {
    /// A manifest whose signature has been checked.
    type Genuine;
    /// Why one cannot be used.
    type Obstacle;

    /// Of the manifest in force.
    fn lineage(&self) -> Lineage;
    /// Whether it has been [ended](Self::end).
    fn has_ended(&self) -> bool;
    /// Puts the manifest in force, or changes nothing.
    fn take(&mut self, manifest: &Self::Genuine) -> Result<(), Self::Obstacle>;
    /// The process must serve and vote no more.
    fn end(&mut self, manifest: Self::Genuine, obstacle: Self::Obstacle);

    /// `claimed` is the offer's lineage. Only one that is news costs a call of `verify`.
    fn consider(
        &mut self,
        claimed: &Lineage,
        verify: impl FnOnce(&Self) -> Result<Self::Genuine, Untaken>,
    ) -> Result<(), Untaken> {
        if !self.lineage().finds_news_in(claimed)? {
            return Ok(());
        }
        if self.has_ended() {
            return Err(Untaken::Ended);
        }
        let manifest = verify(self)?;
        if let Err(obstacle) = self.take(&manifest) {
            // It may end this process's generation, retire its node, or undo its history.
            self.end(manifest, obstacle);
            return Err(Untaken::Ended);
        }
        Ok(())
    }
}

impl Lineage {
    /// Whether the holder of this one must take the `offered`. If not, its own has taken the place of that.
    pub fn finds_news_in(&self, offered: &Lineage) -> Result<bool, Untaken> {
        if self.is_apart_from(offered) {
            return Err(Untaken::OtherHistory);
        }
        Ok(offered.follows(self))
    }
}
