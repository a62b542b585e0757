# Mutation testing of the protocol

Two tools ask whether the tests would notice a wrong protocol. `testing/mutations/run` removes one whole rule at a time, and CI runs it.
This page is about the other. `cargo mutants -p pawl-core` makes every small change that it can think of, and runs the tests of
`pawl-core` and `pawl-sim`, apart from the model checker. Each change is a *mutant*, and one that passes every test *survives*.

## The core with racks, notaries, direct reads and moves

| Commit | Mutants | Did not compile | Failed a test | Ran away | Survived |
|---|---|---|---|---|---|
| `6cc79cc` | 1,964 | 150 | 1,535 | 85 | 194 |
| `a5bde2e`, with tests for the survivors that matter | 1,964 | 150 | 1,584 | 85 | 145 |

The first row took 57 minutes with cargo-mutants 27.1.0 and 11 jobs, on cores that were shared with other work. It already had the tests in
`enclave/core/tests/replica` and `operator.rs`, which were written for the survivors of a run whose counts were not kept. The second row used
`--iterate`, so it tried only the 194 again. The two commits have the same protocol code.

A mutant *ran away* if one test program used 40 s of CPU or asked for 8 GB. We set those limits with `prlimit` as Cargo's runner, because on a busy
machine a limit on elapsed time can take a slow survivor for a hang.

Cargo stops at the first program that fails, so the simulator saw only what the core's own tests had let through. Of the 1,620 that were caught in the first row,
those tests stopped 1,306, the scripted runs 293, and the 600 seeds 21. Eight of the 21 broke no promise, and failed only the check that the seeds reach every hard state.

### What the survivors taught

None revealed a bug or dead code. These rules were right, but neither crate had a test that needed them. Each now has one, and the second row shows that it kills the mutant.

- **A quorum is of one membership.** A write's query, its confirm round and a listing could each carry their replies into a new membership. These three were the only
  survivors that broke a rule of the safety argument. A write could also wait for a decider that had left.
- **A client could be told the wrong refusal.** One stranded member was enough for `HALTED`. A read could say `LOST` without waiting for a notary that had kept the
  value, and a write could say it although one replica had only an older tag. A write could also overlook the one replica that had the value.
- **A user who may only read** could be told by the library that its write had taken effect, if the register already held that version and value.
- **Some retries could stop or go round in circles.** A recovering replica could ask the same failing witness for ever, and catching up the same peer. A request that
  a broken link had lost could go unrepeated. The library could stop retrying 600 ms early, and never earn a hedge.
- **Some calls are made only by the server or the library,** so the simulator never makes them: refusing at once when a node is cut off, and the signs of a silent node.

Two tests were weaker than their names. One counted two repeats in ten timeouts, and passed when they came at the first and second instead of the fourth and eighth.
The other did not notice a lower ballot replacing a higher one's copy.

It would be a wrong guess that the seeds guard the coordinator's part in a move, since they move shards under load. The 600 of `cargo test` caught none of those three.

### The 145 that remain

We read each, and none lets a wrong value be read, a write be lost, or a shard stay down. That is a judgement, and no test.

| Class | Mutants | Examples |
|---|---|---|
| Equivalent | 21 | `>` for `>=` between equal tags, a shortcut that is skipped, a length that is checked again later |
| Changes whom a client or a coordinator asks, or when | 76 | Smoothing weights, the route that a read remembers, a value that is asked for twice |
| Changes the timing or the work of a replica or the operator | 34 | A search that sends one key to a page, an order that is repeated, a limit that is off by one |
| Changes a figure that is only shown | 12 | The progress of a recovery, the names of the library's counters |
| Used only by the model checker | 2 | The `Hash` of a coordinator and of a table |

The second and third classes are a real limit: a change that makes Pawl slower in these ways passes the tests of both crates.

## The first core

This was before racks, notaries, direct reads and moves. `testing/mutations/run` then had 23 rules, and every removal was caught. The model checker
alone found a stale read for the six that it was asked about, in 10 to 13 steps.

| | Mutants | Caught, or did not compile | Hung | Survived |
|---|---|---|---|---|
| Seeds and scripted runs alone | 836 | 566 | 35 | 235 |
| With tests for the survivors, at `febfa5e` | 846 | 769 | 9 | 68 |

- **One check could not fail.** Catching up and finishing abandoned writes could both be deleted. The
  simulator demanded that replicas agree, but only after writing every register.
- **Some safety checks had no test,** because another check nearly always hides them: a vouch for the
  wrong digest, an order or a page under the wrong ballot, a confirmation left over from an earlier
  read, a listing that spans two epochs, and shard digests combined with OR.
- **Decoding had no test in this crate.** The simulator passes messages without encoding them.
- **The simulator cannot see waste.** Recovery could fetch everything, and reads could ask the worst
  replica, and still be correct. `transfers.rs` and the coordinator's own tests now cover those.
