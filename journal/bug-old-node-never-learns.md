# A node of 0.2.0 never learnt that it was shut out

**Who found it.** Independent testing.

**How it showed.** After `pawl require-format`, a node of 0.2.0 that started with its first manifest was refused by its peers, but ran on. It should say why, and exit.

**What caused it.** [The knock](bug-flood-keeps-links-out.md) gave a manifest a new opening, on which 0.2.0 hangs up. The old opening was no longer sent once the new format was required, which is just when such a node needs the manifest.

**How it was fixed.** A manifest is always handed over in both ways.

**What that cost.** A second connection for each manifest that is handed over, also in a cluster that never ran 0.2.0.

**Which test shows it.** `a_manifest_that_requires_the_new_format_is_handed_over_as_release_0_2_reads_it`, in `tools/cli/tests/processes/exhaustion.rs`. `pawl chaos upgrade` of release 0.2.0 shows it with the real program.
