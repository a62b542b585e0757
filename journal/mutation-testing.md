# Mutation testing of the protocol

Two tools ask whether the tests would notice a wrong protocol.

`testing/mutations/run` removes one whole rule at a time. All 23 removals are caught. The model checker
alone finds a stale read for the six that it is asked about, in 10 to 13 steps.

`cargo mutants -p pawl-core` makes every small change that it can think of, and runs the tests of
`pawl-core` and `pawl-sim`, apart from the model checker.

| | Mutants | Caught, or did not compile | Hung | Survived |
|---|---|---|---|---|
| Seeds and scripted runs alone | 836 | 566 | 35 | 235 |
| With the tests below, at `febfa5e` | 846 | 769 | 9 | 68 |

The first row took about 15 minutes on 8 cores. The second used `--iterate`, so a mutant that had
been caught once was not tried again.

## What the survivors taught

- **One check could not fail.** Catching up and finishing abandoned writes could both be deleted. The
  simulator demanded that replicas agree, but only after writing every register.
- **Some safety checks had no test,** because another check nearly always hides them: a vouch for the
  wrong digest, an order or a page under the wrong ballot, a confirmation left over from an earlier
  read, a listing that spans two epochs, and shard digests combined with OR.
- **Decoding had no test in this crate.** The simulator passes messages without encoding them.
- **The simulator cannot see waste.** Recovery could fetch everything, and reads could ask the worst
  replica, and still be correct. `transfers.rs` and the coordinator's own tests now cover those.

## The 68 that remain

We read each, and none lets a wrong value be read or a write be lost.

- Many change nothing: `>` for `>=` between equal tags, or a shortcut that is skipped.
- Many only tune: smoothing weights, retry intervals, which peer is tried first, the progress figure.
- Some waste a little, such as sending a value that the asker has already.
- Two are the `Hash` implementations that only the model checker uses.
- A few are real gaps, though small. At the memory quota, a rewrite of exactly the same size is not
  tested, nor is the refusal threshold for a write quorum of 3. Nor is `Replica::live_usage`, in
  these two crates.
