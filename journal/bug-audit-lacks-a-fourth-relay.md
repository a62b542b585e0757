# The audit's moves never reached the handover

**Who found it.** A whole run of `testing/audit/run`.

**How it showed.** Seven trials of `halt-in-move` and `held-move` failed with "expected that a move is interrupted in the stage handover". The command had refused to begin, because the newest node could not be reached.

**Cause.** The fault was the audit's. Both scenarios add a node for each stage, and the audit's network had relays for three new nodes. Since 6ab39f1c a move has four stages, so nothing listened at the fourth node's address.

**Fix.** Both scenarios ask for as many spare nodes as there are stages. Their checks, limits and load are the same, and Pawl is unchanged.

**The test** is `testing/audit/run --only halt-in-move held-move`.
