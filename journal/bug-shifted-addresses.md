# An entry taken out of `addresses.toml` looked like an outage

Found by independent testing. After an `add`, `pawl status` said that no shard served, and blamed a rotation.

**Cause.** The later entries shifted, and the manifest supplied the last node, so the list seemed whole.

**Fix.** The operator's commands refuse a short list in which an active node has the addresses of a node that it lacks, and name the file.

**Cost.** None.

**Test.** `an_entry_that_was_taken_out_of_the_addresses_is_named_after_a_growth_too`.
