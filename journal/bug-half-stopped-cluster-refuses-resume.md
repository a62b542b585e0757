# A cluster with leases refused a resume if only some shards were stopped

**Found by** independent testing.

**How it showed.** The power failed during a resume. `pawl status` advised `resume` for the shards that were still stopped, and that refused for want of voters.

**The cause.** A resume began a generation of leases only if every shard was stopped.

**The fix.** It also does so if some are, and a write quorum of every shard has restarted. No shard can then have a read quorum among the lives that this ends.
Independent testing then had it begin one among second copies, after which a salvage no longer said that it assumes there are none. Every salvage with leases now says so.

**The test.** [`half_stopped_cluster_refuses_resume`](../testing/bugs/mended/half_stopped_cluster_refuses_resume.py) and [`resume_hides_the_clone_question`](../testing/bugs/mended/resume_hides_the_clone_question.py).
