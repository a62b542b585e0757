# Writes that were acknowledged into a deleted file

**Found by** independent testing, and for the late volume a reading of the code.

**How it showed.** Each state folder was replaced by an exact copy while its node was idle. Later writes were acknowledged, and were gone after a planned stop.
Likewise, a volume that was mounted over the folder of a running node got new segments with low numbers. At the next start an old `Clear` on it would have dropped their records.

**Cause.** After a flush the writer asked only whether some file had its segment's name. And it never looked at what a new folder held.

**Fix.** The writer compares the device and the inode before a batch counts as durable. Once a second the compactor does so for every segment, and looks for segments that it does not know.
Those are left for the next start to load, and new segments are numbered above them. After any such change the log is written afresh. The node raises `disk-failing` meanwhile, so that a stop does not count on it.

Independent testing then found that a node on a late volume still cleared the shards that had been moved to it, since it took them for newcomers. The writer now leaves out every `Clear` while any segment is unloaded.
No manifest or list of users is saved over a newer one, and the systemd unit waits for the mount.

**Cost.** A listing of the folder, and a `statx` of each segment, every second. Segments that appear take up room until the node is restarted.

**Test.** In `enclave/disk/tests/log/failing_disk.rs`: `nothing_is_acknowledged_into_a_file_whose_name_a_copy_has_taken`, `an_idle_log_makes_good_an_older_copy_of_its_open_segment` and
`a_volume_that_is_mounted_late_keeps_its_records_and_clears_no_newer_ones`. And `a_volume_that_is_mounted_late_raises_an_alarm_and_is_whole_after_a_restart` in `tools/cli/tests/processes/manifests.rs`.
