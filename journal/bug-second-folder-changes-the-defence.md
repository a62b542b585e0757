# A second folder's resume undid `--trust-single-copies`

**Found by** independent testing.

**How it showed.** One folder resumed with that flag. Another caught up, and its next stop and resume turned on leases or clone safety.

**The cause.** The choice was only in the folder that made it.

**The fix.** The manifest records it.

**The test.** `two_folders::a_copy_that_catches_up_keeps_the_choice_to_trust_single_copies`.
