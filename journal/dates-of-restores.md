# The dates of a restore and of a signature

[Histories now name their ancestors](receipts-and-histories.md), which has replaced the dates of restores and the rules for forks below.

[Independent testing](testing-changes-and-one-history.md) left two bugs open. In each, a manifest that should have lost had the higher serial.

## A restore by a clock that is nearly right

A restore was dated by the operator's clock, which may be 30 minutes out. One minute was enough to lose to the history before it.

| Option | Outcome |
|---|---|
| Refuse a smaller error | Some window remains, and drift would block a resume after a power cut |
| The operator's clock plus an hour | Outranks every ordinary command, and trusts no node. But it loses to a recent resume by a faster clock, and a history that follows a backup often begins with a resume |
| Date everything by the nodes' clocks | Every command would then rest on clocks that the hosts set |
| Date a restore by the nodes' median plus 30 minutes | Chosen. It outranks ordinary commands if either the operators' clocks or the nodes' are right, and other restores if the nodes' are |

Only the last was built. `restore_by_a_nearly_right_clock` restores twice within seconds, by clocks that are 20 minutes fast and then slow. It read acknowledged keys as nil before, and holds now.

The choice has a price. Two restores within an hour used to be ordered by the operators' clocks, and are now ordered by the nodes'. No date can do both: one that ignores an error in either clock depends on neither.

Ballots and the generation of leases had used the bare clock, and now take the command's date. So a stop's ballot no longer tells its time, and the ledger records that.

**Why nil, and no refusal.** The paused nodes had never stopped serving, and were a quorum of some shards in the lost manifest. Once that won, reads went to them, and they had not seen the key.
We found no rule that closes this by itself. To a node, it looks like a sound restore with the two histories exchanged: a higher manifest, whose members serve. A rule that halted here would halt every restore to which a node returns.

## A restore while the nodes' clocks are behind

Such a restore lost to a recent resume or salvage, whose date came from the same clocks. The operator's machine now keeps the date of its last signature outside the folder, and a restore is dated above that too.
So on the machine that signed the lost history, no clock matters. [`restore_with_clocks_set_back`](../testing/bugs/mended/restore_with_clocks_set_back.py) shows it.

On another machine no date will do. One that goes by the operator's clock fails `restore_by_a_nearly_right_clock`, and one that goes by the nodes' fails here. So nodes now refuse a *fork*: a manifest of another history whose log lacks their last epoch.

| Rule | Outcome |
|---|---|
| Refuse every fork | After a sound restore the restored manifest is the fork, so no other node could join |
| Refuse it while this node serves | A paused node of the lost history would go on serving, and a power cut would end the protection |
| Refuse it unless its sender serves, and this node sees some shard that does not | Built first. A paused node of the lost history won if it woke in a power cut |
| The same, but the sender must see a read quorum of every shard serve, and have just heard from one | Chosen. A node that was not restored now stays out while any shard is halted, until a command hands it the manifest |

A command hands no fork to a node that serves, and takes none from a node that does not. Nor does it hand one to halted nodes, unless its own history has the quorums or the operator has said which history to keep. A node that is left behind with the higher serial has to be installed afresh. To sign above it was the alternative, but its disk has later epochs too, which the ledger would take for its own.
[`restore_elsewhere_with_clocks_set_back`](../testing/bugs/mended/restore_elsewhere_with_clocks_set_back.py) brings back a node and a folder, and the node again in a power cut.

[`lost_folder_outranks_a_restore`](../testing/bugs/mended/lost_folder_outranks_a_restore.py) has the folder's commands and a paused node in a power cut.

**What is left** takes the wrong clocks, another machine, and a lost history that still serves every shard, on nodes to which it had moved them. The guide's first step turns those off.
A restored node that meets it during an outage sees a higher manifest, all of whose shards serve, and its own history down. That is all that a node which was not restored sees in the guide's sixth step, where it must give way. So any fix would have that step wait for the operator's word. Independent testing counts that as a cost and no proof.
[`serving_history_outranks_a_restore`](../testing/bugs/mended/serving_history_outranks_a_restore.py) showed it.

### Waiting for the operator when two histories meet

We built that in two forms, with [this patch](patches/halt-both-histories.patch), and ran each script once. In the first, no node hands a fork to another. In the second, a node that serves the higher manifest also restarts when it meets a fork, so that both sides halt.

| Script | No fork spreads | Both sides halt |
|---|---|---|
| `serving_history_outranks_a_restore` | Holds | Holds |
| `restore_with_clocks_set_back` | The node that was not restored stays out, even after a `resume` | That node also halts the restored cluster, which then needs a salvage |
| `restore_revives_a_generation` | That node stays out | The restored shards halt |
| `unrestored_node_keeps_lost_address` | Fails | Fails |
| `restore_by_a_nearly_right_clock` | Holds | Every key gets `CLUSTERDOWN` |
| Its control, with right clocks, and reads at the node that was paused | **Acknowledged keys read as nil,** 15 s after it woke. Without the patch they are right | Not run |

Four other scripts of restores held in both forms.

Neither was kept. Paused nodes of a lost history go on serving until they are handed the restored manifest, so the first form gives a wrong answer that needs no wrong clock. In the second, one node that returns halts a sound restore.

## A step that was never sent

While a shard is halted, a command may not sign by the clock, since it may be an old copy. So an abandonment lost to a dead colleague's dated step.

| Option | Outcome |
|---|---|
| Refuse to abandon during a halt | A halted shard whose newcomers are dead can be salvaged only after that |
| `pawl status` sends no manifest | The colleague's next command would |
| Sign above the last poll that the nodes know of | An old copy's own polls would lift it over what it has missed |
| Sign above the last signature that they know of | Chosen. It costs one more poll for each signature |

An old copy gains 10 ms with each command that signs, where it gained up to one before.

Nodes keep the date in memory, so the step still won if they all restarted between the two commands.
They could save the date. But a host that kept it and rolled the manifest back would then lift an old copy over a step that was sent, which loses data.

So each manifest now names the one that it was made from, and a command looks before it hands out anything. If the nodes have one that its own passed over, it takes theirs. That costs every command one more poll.
[`unsent_step_outlasts_restarts`](../testing/bugs/mended/unsent_step_outlasts_restarts.py) tests it.

**What is left.** If the step did reach one node, and that is off during the abandonment, it brings the step back, as [`half_sent_step_outlasts_restarts`](../testing/bugs/half_sent_step_outlasts_restarts.py) is expected to show. A salvage ended such halts in the earlier testing. We have not tried to mend that.
