# A `resume` that failed still changed the choice about clones

**Who found it.** Independent testing.

**How it showed.** `resume --clone-safe` failed because no node was running, but had shut out the nodes' release for good. A failed `resume --no-clone-safe` turned the option off for the next resume, and did not say so.

**What caused it.** The choice and the manifest were saved before anything had checked that the resume could begin.

**How it was fixed.** Both are saved only once every shard can begin. `--clone-safe` also needs [every node to answer](bug-lives-from-before-the-option.md). If the resume fails later, some shards may have opened, so the choice stays and the error says so.

**What that cost.** A resume that changes the choice opens no shard if one of them cannot begin.

**Which test shows it.** `a_resume_that_cannot_begin_does_not_change_the_choice` in `tools/cli/tests/processes/clone_safe.rs`.
