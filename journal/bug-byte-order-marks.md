# A byte order mark in a client's file was refused with no word of the cause

Found by independent testing. A password file gave `WRONGPASS`, and `cluster.json` a syntax error.

**Cause.** The mark was read as part of the text.

**Fix.** The one function that reads a folder's files drops it, and the library now reads a rotated password through that too.

**Cost.** None.

**Test.** `an_export_reads_client_files_that_have_byte_order_marks`.
