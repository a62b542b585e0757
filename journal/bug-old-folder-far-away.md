# From far away, an old folder passed and a healthy cluster was down

**Found by** independent testing.

**How it showed.** From 260 ms away, an old copy of the operator's folder said that a password was revoked for good while it went on working, and brought back one that had been revoked. `pawl status` said that no node was up.

**The cause.** The first survey gave up after a second, and a first answer takes five round trips. The check for an old folder then passed on an empty survey, and later answers were never checked.

**The fix.** The first survey waits for every node that has proved its key, and for all of them while the answers are no write quorum. Each dial ends by itself when its node falls silent. A command signs nothing until a read quorum of every shard has
answered, since that meets every change that was confirmed. Each round of a confirmation checks the folder again. A folder that has never initialised the cluster is excused the quorum, so that users can be added before the first start.

**The cost.** Users cannot be changed while some shard has no read quorum running. With too many nodes frozen for a write quorum, a survey lasts until their dials time out.

**The test.** `an_old_folder_signs_nothing_from_far_away_or_out_of_sight` and `a_distant_operator_sees_every_node`, in `processes/old_folders.rs`.
