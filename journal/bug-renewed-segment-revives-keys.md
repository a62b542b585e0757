# One failed flush at a start put forgotten keys back

**Found by** independent testing.

**How it showed.** Each node's first flush of its folder failed once. A later `resume` found no matching disk, and the salvage brought deleted keys back.

**The cause.** A segment that cannot be flushed is copied. The copy had a new name, and checkpoints supersede by name. So its dead entries counted again, and the log that had removed them was gone.

**The fix.** Every copy keeps its segment's name, whether it renews, shrinks or seals afresh. The other 24 bytes of the salt are new, so the key is too. The log also takes no entry until what was loaded is flushed, since each stamp counts that.

**The cost.** None that we know of. Nothing counted as durable during that wait before either.

**The test** is [the crash test](crash-test.md).
