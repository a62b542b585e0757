# A new generation confirmed a revocation that hidden processes never heard of

**Found by** writing down what each kind of [new generation](../docs/protocol/epochs.md#generations) assumes.

**How it showed.** A resume had opened one of two shards. The host started second copies of its nodes, and showed the operator only new processes. The next resume took that for a power cut, and began a generation. `pawl user remove` then said that the password could begin no new request, and it went on writing at the first copies.

**Cause.** A revocation counts a process that has passed its cell's check, since that shows it to be its node's latest. A check knows nothing of earlier generations. That does no harm if they have no open epoch, or if the operator has said that no node runs twice. This kind of generation has neither.

**Fix.** A shard with an open epoch confirms a change only if some member in sight remembers that epoch. No epoch has members of two generations, so that shows the epoch to be of this one.

| Other option | Why not |
|---|---|
| Make such a resume ask for the operator's word | The stopped shards need no assumption, and every power cut in a stop would ask for one |
| Compare the dates of the epoch and the generation | Safety would rest on the operator's clock |
| Read the generation from the disks | A stamp has its process's rank, and not its generation |

**Cost.** While every member of some shard has forgotten it, `user remove` exits with 1 where it exited with 3. The list still reaches the nodes. `retire`, `require-format` and a new observer's key are not confirmed either until the salvage. A cluster that trusts single copies is not affected.

**Test.** [The script](../testing/bugs/mended/new_generation_hides_revoked_password.py), which shows the bug with release 0.5.0, and [a scripted run](../testing/sim/tests/scripted/generations.rs).
