# An empty prefix made a writer of every key

Found by independent testing. `user add --prefix ""` succeeded, and the list showed the user as confined.

**Cause.** No prefix was checked.

**Fix.** An empty prefix, or a final `*`, is refused. An existing empty one is listed as any key.

**Test:** `a_prefix_that_is_empty_or_ends_in_a_wildcard_adds_no_user`.
