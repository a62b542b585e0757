# A rotation after an interrupted command left a shard read-only

**Found by** independent testing.

**How it showed.** A `reset` died when its vouch had reached two members. `rotate-keys` then switched the keys, and no `resume` could finish.

**Cause.** The vouch on record has the digest under the old key. The fenced members had hashed their registers again, so they refused it for ever.

**Fix.** A member that has gathered keeps its digest when the key changes, and takes a vouch with either. Its state cannot change in between. We could have refused the switch while a member is fenced, but a switch that was saved earlier can be handed out by any later command.

**Test.** The scripted run `a_vouch_from_before_the_change_still_opens_its_epoch`, with a mutation.
