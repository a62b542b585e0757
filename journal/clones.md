# A second copy of a node

**No cluster is safe against clones yet.** The protocol core is drafted at `2f7ce7e`. The next commit takes it out again, since no command can turn it on and the seeded simulator has not run it.
`git cherry-pick 2f7ce7e` brings it back.

## The problem

A host can start a node twice and keep both lives running. If the old life is cut off together with a replica that missed a write, the two are a read quorum, and they serve the value before that write.

## The rule

Every reply carries its sender's *roll*: the latest life of each member that it has heard of. Replies are a quorum only if none of them knows a later life of another.
A new life serves only once a write quorum of the others has enrolled it, so every quorum that holds an earlier life also holds a member that knows better.

## Decisions so far

These were made by argument. Nothing has been measured.

| Question | Choice | Why |
|---|---|---|
| What says that a shard has rolls? | Its epoch, through the operator's vouch | A host can hand a node an old manifest, so a flag there could be turned off |
| When may the operator readmit a life? | Once a read quorum has enrolled it | Any life that is admitted later meets that quorum, and so takes a higher number |
| What does an outlived life do? | It stops serving, and starts anew after a pause | Its roll would otherwise pass it off as the later life |
| How do the operator's commands count a quorum? | From members whose rolls have the same digest | A status stays small, and members bring their rolls to agree by themselves |
| What does a default cluster pay? | No bytes: a roll follows a reply only if there is one | Its formats stay as they are |

## What the draft lacks

Its five scripted tests pass, but none has been seen to fail with its rule removed.

- The manifest's flag, `pawl plan --clone-safe`, `pawl readmit`, and turning the option on and off across a stop. The operator must call `Procedure::set_clone_safe`.
- Turning away older libraries and nodes.
- Confirming revocations and manifests through `with_one_roll`.
- Waiting lives in `status`, the status page, the alerts and `--can-stop`.
- Clones in the seeded simulator, mixed with moves, stops and resets, and a mutation for each rule.
- The runs with real processes, the cost, and the documents.
