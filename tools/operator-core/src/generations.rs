//! When the operator may begin a generation of processes. `docs/protocol/epochs.md` has the argument.

use crate::Ledger;

/// Whether `init` or `resume` may, without the operator's word that no node runs twice.
///
/// A power cut in a stop or a resume leaves only some shards stopped. Hidden processes may then go on serving the
/// others. No new process can join their epochs, and a salvage, which alone can end those, asks for that word.
pub fn may_begin_generation<'a>(
    mut ledgers: impl Iterator<Item = &'a Ledger> + Clone,
    have_all_restarted: bool,
) -> bool {
    ledgers.clone().all(Ledger::is_at_rest)
        || (have_all_restarted && ledgers.any(|it| it.stopped().is_some()))
}
