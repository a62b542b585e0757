# A long list of users locked the operator out

**Who found it.** Independent testing.

**How it showed.** Five users with 30,000 prefixes each were added. Every node then refused the operator, so no password could be revoked. Each login of such a user also took 1.6 MiB.

**What caused it.** The list travels in one frame of at most 4 MiB, and nothing checked its size. A login copied its user's prefixes.

**How it was fixed.** `pawl user add` refuses a user that would leave no room for every user to have two passwords. Logins share the prefixes.

**What that cost.** Nothing that worked before is refused, except within 32 bytes for each user, and 1 KiB, of the frame's limit.

**Which test shows it.** `a_list_that_nodes_could_not_take_is_never_signed`, in `tools/plan/tests/plan/users.rs`.
