# A salvage of whole disks blamed an earlier one

**Found by** independent testing. It is mended, and release 0.4.1 does not have it.

**How it shows.** A node has unread files in one salvage, and a second reads them all. Later another file is unread at a plain restart, and keys are deleted and forgotten. A salvage of five whole and equal disks then refuses without `--redo` or `--no-redo`, and `--redo` lists the rightly deleted keys. Nothing is lost or revived without a further flag.

**The cause.** `Superseded::by` takes the highest `kept_below` of any header, so that outlives the salvage which settled it. A segment that an ordinary recovery leaves out is then kept, as if a salvage had missed it.

**Why it stayed open.** Later runs must pass the mark on, or a file that a salvage did miss would become garbage. A header holds only a count, and cannot say which segments below it were missed. A narrower rule needs a new format, and a wrong one deletes what may be the only true copy.

**The fix.** A salvage [links the files](two-histories.md#keeping-a-disk) that it goes without, and no header has the mark. [The tests](../enclave/disk/tests/log/kept.rs) show that a recovery keeps nothing, and that a later salvage ends the question.
