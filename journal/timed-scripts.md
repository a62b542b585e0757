# Scripts that left CI for `.ci/full`

**The problem.** One failure among about 900 jobs refuses a change. Some scripts allow no failed request under load, or have a limit that is close to their usual time. A host that [takes 0.9 s from a job](pinned-tests.md#what-was-measured) can fail those, though the system is right.

**The rule.** A script may leave only if a deterministic test fails without the same fix, and someone who did not write that test has checked it. [`timed.txt`](../testing/bugs/timed.txt) lists those that have left. `testing/suite/run --profile=suite timed` plays them on cores of their own, with the same limits, and `.ci/full` begins with that.

**How each was checked.** For each test, a mutation takes the fix out, and someone who did not write the test saw it fail under `testing/mutations/run`. Four of the tests are new: those of the lone writes, and the second of the prompt clients. The mutations whose names begin with "timed" are new.
We chose most scripts by reading them, and by their earlier failures. Those of the prompt clients and the lone writes failed once each while we took their cores away for up to 0.6 s. We did not measure how often each fails by chance.

| Script | What it demands | The test in CI | The mutation | What that test does not show |
|---|---|---|---|---|
| `fast_restarts_fail_a_write` | No failed write in 300 restarts, 90 ms apart | `a_peer_that_is_stopping_is_kept_until_the_writes_under_way_have_ended` | a peer that is stopping is kept until the writes under way have ended | The node's sending of its notice |
| `distant_restarts_fail_a_write` | The same, in 12 restarts | The same | The same | The same |
| `distant_checks_fail_in_a_restart` | No failed write, though one may take 16 round trips of 75 ms | `a_later_write_does_not_count_on_that_node_until_it_has_gone`<br>`a_distant_write_ends_with_the_node_that_waits_for_it` | timed: a later write does not count on a node that is stopping<br>timed: a write that one member has outbid waits for the others | The other four parts of [its fix](bug-distant-leases-fail-in-a-restart.md) |
| `hot_key_starves_distant_writers` | No failed write among 18 rivals | `a_write_is_handed_over_only_if_it_is_slow_as_well_as_outbid`, `a_hot_key_has_one_coordinator_again_after_a_stall` | timed: a contested register's writes go to one node | The fix's smaller parts |
| `hot_key_outlasts_its_first_replica` | No failed write while the node that has them all is frozen | `a_write_whose_peer_fails_goes_to_one_other_and_names_what_it_has_accepted` | contests: a write that goes to a second peer names its attempts | That the second peer answers in time |
| `hot_key_stays_with_sick_replica` | No failed write among 8 rivals, beside a bad link | `one_that_does_not_answer_that_write_is_shunned_for_a_minute` | timed: a peer that stays silent after a time-out is shunned | That the engine heeds it |
| `lost_node_leaves_lone_writes_in_doubt` | No uncertain write at full speed, through restarts and a cut | `a_write_whose_node_fails_after_the_acceptance_begins_again_only_if_an_inquiry_allows` | timed: another node is asked what became of an offer | That the inquiry ends in time |
| `burst_jams_links` | 97% of 270 Python threads' writes | `a_request_is_sent_again_only_after_its_reply_or_a_long_time` | timed: a link drops a copy of a request that it owes a reply to | That the link calls it, and the bound on a sweep |
| `small_crowd_collapses_in_flood` | 80% of the earlier rate, with 600 clients | The same | The same | That the link calls it |
| `proxy_del_outlasts_two_seconds` | 2.25 s for what takes 1.92 s | `a_proxys_deletes_have_only_the_time_that_its_reads_of_the_keys_have_left` | timed: a proxy's deletes share the deadline of its reads | The proxy's timer |
| `scan_over_a_narrow_link` | No failed scan over full links, after an import of 256,000 keys | `a_scans_first_bucket_goes_on_while_pages_come_and_no_longer`<br>`a_long_listing_is_awaited_while_its_node_lives`<br>`a_scans_later_buckets_wait_for_its_first_and_end_at_the_deadline_though_pages_come` | timed: a scan's first listing goes on while pages come<br>timed: the library awaits a listing while its node lives<br>a scan's later buckets wait for its first | The size of a page |
| `slow_coordinator_leaves_bulk_writes_uncertain` | At most 100 writes in doubt, of 180,000 | `no_store_begins_that_has_too_little_time_left`<br>`a_write_that_has_stored_waits_for_links_that_have_failed` | time to store: no store begins that has too little time left<br>time to store: a write that has stored waits for links that have failed | That the margins suit a real link |
| `slow_disks_throttle_writes`, `stall_throttles_distant_writes` | Few of 300 writes a second are refused | `writes_that_come_a_few_at_a_time_are_not_held_back` | time to store: a trickle of writes is not held back | How soon a stall is forgotten |
| `prompt_client_dropped` | No prompt client is dropped, though one is excused for only 0.5 s | `one_that_is_passed_over_goes_last_and_only_until_its_next_turn`<br>`a_slow_client_is_excused_while_the_node_has_yet_to_read_it` | timed: a slow client that waits for the node goes last<br>timed: a slow client whose request waits to be read is excused | The excuse for replies that are held back, and the second try at sending |
| `distant_checks_fail_lone_writes` | No failed write, though one takes 13 round trips of 100 ms | `a_distant_versioned_write_has_the_time_of_its_rounds_before_a_second_copy`<br>`a_relayed_plain_write_raises_the_limit_on_the_first_replicas_word`<br>`a_write_does_not_wait_for_the_spared_replicas_if_the_late_one_answers_after_all` | timed: a versioned write's first copy is given the time of its rounds<br>timed: a relayed plain write raises the limit on one replica's word<br>timed: a query goes on without the spared members that it has asked | A distant write's total of round trips, and the early dial |
| `narrow_catch_up_gains_nothing` | A quarter of a narrow link's bytes are gained | `an_abandoned_record_that_is_outbid_and_found_settled_is_settled_everywhere`<br>`a_catch_up_whose_links_keep_failing_does_not_leave_its_peers_afresh_each_time`<br>`a_request_is_sent_again_only_after_its_reply_or_a_long_time` | a helper passes on the settle that it found<br>a catch-up remembers its departures until it is done<br>timed: a link drops a copy of a request that it owes a reply to | The bound on a sweep, and [a short cut](bug-narrow-catch-up-gains-nothing.md#what-is-still-open), after which the script can fail |

**The cost** is the last column. A change to the path of a write must now be followed by `.ci/full` to find those faults on real nodes.

## What stays

| Script | Why |
|---|---|
| `distant_watches_only_fail`, `slow_disks_heal_late` | They once failed in CI and [were traced](chance-failures.md), so they stay with their limits |
| `restarted_peer_not_dialled` | Its fix is in the node's links, and we found no deterministic test of it |

**A wrong guess.** We took `no_racing_write_fails_between_nodes_that_are_20_ms_apart` for the twin of the hot key's script, since the same change added both. It passes though no contested write is forwarded.
