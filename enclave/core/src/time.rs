//! The host's clock. The host may lie, so time decides only when to try again and when to give up,
//! never what to answer.

/// A reading of the host's clock.
pub type Micros = u64;

/// Whether a deadline that was set at most `longest_wait` ahead has come. One that is far further
/// off than that shows that the clock has gone back, and waiting for it could take for ever.
pub(crate) fn is_due(deadline: Micros, longest_wait: Micros, now: Micros) -> bool {
    now >= deadline || deadline - now > 2 * longest_wait
}
