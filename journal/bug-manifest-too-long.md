# A large move signed a manifest that nothing would read

**Found by** independent testing.

**How it showed.** With 16,384 shards of nine replicas all moving at once, `manifest.json` passed 16 MiB. Every command then refused the operator's folder, even to abandon the move.

**Cause.** The manifest was read under the limit of the small files, and written under none.

**Fix.** It has a limit of its own, 64 MiB, which holds the most shards of the most members when all are moving. A folder that was refused is read again as it is.

**Cost.** A host can make a node read 64 MiB at its start. Release 0.2.0 still cannot read such a file.

**Test.** `the_manifest_is_still_read_when_the_most_shards_of_the_most_members_all_move` in `tools/plan/tests/plan/succession.rs`.
