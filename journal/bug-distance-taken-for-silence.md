# A long round trip was taken for a silence

**Found by** independent testing.

**How it showed.** With 400 ms added to the round trip between five nodes, 12 of 80 slot maps lacked healthy nodes. In a test of the heartbeat, a node whose neighbour in the ring is in its own rack found the others silent at every survey.
Writes also ended `UNCERTAIN`.

**The cause.** A peer was silent once it had owed an answer for 250 ms, however far away it was.

**The fix.** The 250 ms begin once the time has passed that the peer's last survey took. No map then lacked a node.

**The uncertain writes are not a bug of their own.** A write takes three round trips or more, and has 1.8 s. For the first 10 to 20 s, nodes also take an added delay for a queue, and pace their links, though [less than they did](bug-pace-outlasts-distant-writes.md) in these trials.
With 60, 150 and 240 ms added, no write failed. With 300 ms up to a quarter did at first. With 400 ms over half did at first, and later one in about 60.

**The cost.** A peer that dies within half a second of a stall is found silent later, by as long as it had stalled, and in 1.5 s at most.

**The test** is `a_long_round_trip_is_not_taken_for_a_silence_again_and_again`, in `enclave/core/src/flow/timing/heartbeat.rs`.
