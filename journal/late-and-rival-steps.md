# The operator's steps, when they come late or have a rival

Both faults were found by reading, and then shown in the simulator. [The protocol](../docs/protocol/replacement.md#readmission) has the rules.

## A readmission that comes late

**The problem.** A readmission gave its processes a number above all that voters could have admitted, so that a voter who was away could not end them with word of some dead process. A host could hold that manifest back, start the node again, and let the voters admit the new process. The held manifest then admitted the hidden one above it, and no voter had recorded that.
[The script](../testing/sim/tests/scripted/cells.rs) completes a write through the hidden process, and reads the old value from the other. The operator's word was true when it was given. All it takes is that some voters were out of the operator's sight.

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Let it expire | The host has the clocks |
| Tie it to a nonce that the process forgets when the operator hangs up | The host decides when that is seen |
| Let the named processes vote for one another | A clone-safe cell with two dead voters has no admission's quorum, and can be readmitted today |
| Give a number just above the highest in sight | A voter who is away may know a higher one, and would end the process later |
| First sign a higher number for the lists, and then admit at the bottom of its range | Chosen. It is above every earlier process and below every later one, and nodes need no new rule |

**The cost** is one more manifest in each `readmit`, and in a salvage that readmits. If a process announces itself to voters between the steps, it refuses the lower number, and the command takes both steps again.

**The other orders that carry the operator's word** were read for the same fault.

| Order | If it comes late |
|---|---|
| A new generation | Its processes have the number 0, so they displace nobody |
| A salvage's fence, gathering and vouch | Each names one process and one ballot. A later command fences a write quorum above it, and a replaced process's replies are dropped |
| The deletion of kept disks | It names one process, and the last salvage that the operator had called right |
| A history that takes over others | It lists them by id, so it takes none that began later |

## Two operators, one number

**The problem.** A vote counted if the voter's lists had a number no higher than the asker's. Two copies of the folder can each sign a first step, and both get the next number. Once one change had ended, a reader with the other's step still counted the old voters, who no longer heard of new processes.
Real links send the manifest with the higher serial ahead of a vote, which hides this unless the abandoned step has the higher serial. That takes a fast clock, and nodes that have forgotten its date. The old voters then took that step, and went back on their reports.

| Option | Verdict |
|---|---|
| Number the lists by the manifest's serial | That ranks two rivals, and the lower is still no ancestor |
| Count a vote only under equal lists | It does not stop a voter from going back |
| A process keeps its own lists when a rival's come | It would never vote again, and nothing would show it |
| Ids and ancestors, and a process that meets a rival's lists ends | Chosen. If too many end, the cell needs `readmit`, as after any restarts |

## The seeded runs

They again demand that no replaced process can pass a check. At each admission and each manifest they try every set of running processes as its voters, which is more than any one run would let it reach.
`pawl-sim run --from 20000 --seeds 2000` passes, with 19,153 such searches and 6,312 readmissions. If voters do not record a process before they vote, the search fails within 60 seeds.

## Voters that are slow

On busy cores `readmit` once gave up after its three seconds, and advised starting voters that were running. Cells had not changed that. A refused connection shows that a node is off, and silence does not. So where silent voters are all that a cell lacks, the command now waits up to 20 s for them, and its advice says what it saw.
