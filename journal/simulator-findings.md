# What the simulator found

The protocol had never run before the simulator drove it. Seeds are given as they were then; the
simulator has changed since, so each bug also has a test of its own.

## Bugs in the protocol

| Seen | What went wrong | The mend | Test |
|---|---|---|---|
| About 1 seed in 50, first 19 | Deadlines were plain clock readings. After the clock went back, a request waited for as long as the jump. Transfers, catching up and forgotten fences had the same flaw | A deadline that is further off than any wait counts as due | `an_operation_ends_though_the_clock_goes_back` |
| Seed 24311 and others | One replica served in a new epoch and one in the old. Neither could ever make a quorum, but the shard was only "unavailable", so nobody would have salvaged it | A replica in an outdated epoch counts towards "halted" | `survivors_of_two_epochs_are_a_halted_shard` |
| 1 in 96,000, seed 84742 | **Not linearizable.** A salvage revived a version, a client read it, and the next salvage preferred a lower version from a later epoch. It can happen within the static bound | A salvage lifts versioned records; see [epochs](epochs.md) | `a_revived_version_is_not_undone_by_the_next_salvage` |
| 1 in about 430,000, seed 428938 | A shard was reported halted and then came back. A replica that said it lacked witnesses still had credit from one that had since restarted. No data was at risk, but the operator was told to salvage for nothing | Such a replica counts its witnesses afresh | `a_shard_that_is_reported_halted_stays_so` |
| 1 in 2 million, seed 141637 | **Not linearizable.** An abandoned salvage past the static bound had lifted an old version, which won in the next, within the bound | [Its lifts are undone](epochs.md#an-abandoned-lift-is-undone) | `a_salvage_that_was_abandoned_past_the_bound_does_not_spoil_the_next` |

All five were suspected from reading the code, and each was mended only once a seed had shown it.
Nothing was found in the store, confirm, read and recovery rules themselves.

## Mistakes in the simulator

- It first decided whether a shard was halted at one fixed moment, 1.3 s after the faults stopped.
  A replica can wait 2 s on a dead witness before it says that it lacks any, so some halted shards
  were expected to heal. Now every shard must be whole or reported halted within the ten seconds.
  A pause that began before the calm now ends within a second of it, as late messages do.
- Its check that replicas come to agree could not fail, because it wrote every register just before.
  Mutation testing showed that: all of catching up could be deleted. The writes now come after.
- Each of those two changes let something through. Any shard could pass by halting, and only one
  register of each shard was written within the ten seconds. Now a shard that still has `R` serving
  replicas after 1.3 s must heal alone, and every register is written in time wherever the replicas
  already agree. Seeds 0 to 99,999 pass with both.
- At first most requests met a halted shard. Now the host keeps to the dynamic bound in half the seeds.

## What has been run

Times are from a shared machine that was heavily loaded.

| Run | Result |
|---|---|
| Seeds 0 to 999,999, at `cd5cd78` | All pass; 488 s on 12 threads |
| Seeds 1,000,000 to 1,399,999, at `febfa5e` | All pass; 170 s on 8 threads |
| Seeds 0 to 999,999, at `28bd787` | All pass; 825 s on 8 threads |
| Seeds 0 to 1,999,999, at `0102f77` | One fails: 141637, above |
| Seeds 0 to 3,999,999, at `5448185` | All pass; 372 s on 32 threads |
| Seeds 0 to 999,999, at `99b1ee5` | All pass; 144 s on 18 threads |

The first million seeds held 59 million answered reads and 26 million acknowledged writes. Among the hard
states were 1.1 million confirms sent to a replica that had restarted and recovered, 1.0 million
reads that finished a write, 243,000 resumes, 582,000 salvages within the static bound and 623,000
beyond it.

The model checker explores one write over the real code. A step is one request with its reply.
These were run at `0522c8b`, and every state was safe.

| Replicas, W | Restarts | Reads | Other steps during a read | States | In `cargo test` |
|---|---|---|---|---|---|
| 3, 2 | 0 | 1 | yes | 19,846 | yes |
| 3, 2 | 0 | 2 | no | 213,492 | yes |
| 3, 2 | 1 | 1 | no | 250,057 | yes |
| 5, 4 | 0 | 1 | no | 888,832 | |
| 3, 2 | 1 | 1 | yes | 4,112,095 | |
| 3, 2 | 2 | 1 | no | 5,535,223 | |

Five replicas with restarts have not been model-checked over the real code; they rest on the seeds
and the scripted runs. The model has no retries of the write, no second writer and no operator.
