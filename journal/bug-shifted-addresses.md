# An entry taken out of `addresses.toml` looked like an outage

Found by independent testing. After an `add`, `pawl status` said that no shard served, and blamed a rotation.

**Cause.** The later entries shifted, and the manifest supplied the last node, so the list seemed whole.

**Fix.** The operator's commands refuse a short list whose last active node has the addresses of a later one, and name the file.
Comparing every entry refused a restore from before an `add`. Comparing only the very last missed a list whose last number was a retired node's, as independent testing showed.

**Cost.** None.

**Test.** `an_entry_that_was_taken_out_of_the_addresses_is_named_after_a_growth_too`, and the next.
