# The history checker: no search

A full-size fault test records 126,000 operations a second, and with Zipf 0.99 one register gets
several percent of them. During an outage hundreds of its writes end as `UNCERTAIN`, and each of
those overlaps everything after it.

## Options

| Option | Why not, or why |
|---|---|
| Search over orders, as Knossos and Porcupine do | Exponential in the number of overlapping writes, which is largest just when the history matters. Not tried at this size |
| Have the store report its tags, and check those | Linear, but it takes the word of the thing under test |
| Zones (Gibbons and Korach): give each write a unique value | O(n log n), but a delete writes nil, which is not unique, and a re-sent versioned write repeats its value |
| **Zones, made greedy** | Chosen. See below |

The checker builds the order from the front and never backtracks. A value's write and its reads
are one block, placed as soon as nothing else has to come first. Only when no block fits is a
delete spent, and then the one that ends first. Versions only rise, so each is a phase of its own.
`testing/check/src/register/` has the argument for each step.

Overlapping writes of one version with different values get exactly the allowance that clients are
told of: either may be read while one of them is under way, and after that only one. This is a
little looser than the protocol, which cannot go from one value to the other and back unless a
write is re-sent. The exact rule would have needed search.

## Evidence

`tests/brute_force.rs` compares it with a search of every order, on histories of up to nine
operations with some answers falsified. The suite runs 100,000 for empty registers and as many for
unknown ones. We ran 5 million of each once, with no disagreement.

Synthetic histories, with 5% writes and about 1,000 operations in flight, on 32 shared cores:

| History | Plain writes | Versioned writes |
|---|---|---|
| 30 million operations on 301,053 registers | 1.9 s | 2.2 s |
| 5 million operations on one register | 1.3 s | 1.2 s |

## A mistake

Shrinking a counterexample must keep every write that could excuse a kept read, or it invents
contradictions. The first version kept those writes out of sight, and then printed three
operations that were consistent with each other, because a hidden delete was the real evidence.
Now what is printed must fail both alone and beside those writes.
