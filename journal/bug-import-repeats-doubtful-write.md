# An import wrote a plain line twice, over a client's change

Found by independent testing. After the importer had lost the network for 3 s, up to 1,108 of 1,500 acknowledged `SET IFEQ`s were undone.

**Cause.** It sent an `UNCERTAIN` write again as a new one, which ranked above whatever had been built on the first.

**Fix.** A plain line in doubt is named and not sent again, and the import fails at the end. Versioned lines are still repeated. `pawl set` and the examples never repeated a plain write, but `pawl set` and `pawl del` now exit with 3 for `UNCERTAIN`, since 1 also meant a failed condition.

**Cost.** An import of plain lines can fail at a fault that it used to sit out.

**Test.** `testing/bugs/mended/import_writes_twice.py`. The line of `an_import_that_was_suspended_has_its_patience_left` now has a version, since that test demands a repeat.
