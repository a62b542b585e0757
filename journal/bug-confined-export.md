# A confined user's export passed for whole

Found by independent testing. It saved 1 of 100 registers over a whole backup, with the end mark and exit code 0.

**Cause.** A listing leaves out the keys that its user may not read, and does not say so.

**Fix.** Before and after its listings, the export reads its prefix followed by the byte 0xff. No user's prefix has that byte, so the read is allowed only if the whole prefix is. This needs no change of protocol. It would miss prefixes that are narrowed and widened again within one export.
An empty `--prefix`, which exported everything, and one with a `*` that matches nothing, now fail too.

**Cost.** Two reads.

**Test.** `an_export_that_cannot_see_all_it_was_asked_for_leaves_the_earlier_file`.

**Since then.** Independent testing replaced a good backup with an empty one, by a `--prefix` that ended in a carriage return. An export to a file now fails if its prefix matches nothing, which the same test shows.
The middle lines of an export, with both marks gone, still import. They are the same bytes as a user's own file, and no cut transfer loses both ends at the ends of lines.
