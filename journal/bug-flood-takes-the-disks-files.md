# Strangers at the peer port took the files that the disk needs

**Who found it.** Independent testing.

**How it showed.** Two nodes might open 1,024 files, and had all the clients that they took. While strangers connected to their peer ports, both disks failed with "Too many open files", and so did writes.

**What caused it.** [The places for callers](bug-flood-keeps-links-out.md) were the same under any limit, and clients always got half of the limit, even if the reserve did not fit in the other half. The reserve also left out the handshakes that had been evicted and had not yet ended.

**How it was fixed.** The limit is divided once. The disk and the links come first, and the peer port has from 16 to 128 places, as many as leave the clients half. If even 16 do not, the clients get less than half.

**What that cost.** Under a high limit a node takes 256 fewer clients. Under a low one fewer handshakes can be under way at once, and a node of a large cluster takes fewer clients.
A node whose limit leaves no room for 64 clients does not start, and says what it needs. At first they always got a quarter, so such a limit could be used up.
The links to nodes that are added later come out of the room for new clients, but no client is dropped for them.

**Which test shows it.** `strangers_and_clients_together_leave_a_node_with_few_files_those_that_it_needs` and `a_node_does_not_start_with_too_few_files_for_its_links`, in `tools/cli/tests/processes/exhaustion.rs`.
