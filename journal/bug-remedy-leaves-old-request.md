# A copy that had followed its remedy renewed a certificate without a name

**Found by** independent testing. Release 0.4.1 loses the name too.

**How it showed.** One copy added a name to a node, under a company's authority. Another was refused, and copied the node's `certificate.pem` as it was told. Its next renewal took the name off.

**The cause.** The [guard](bug-certificates-lose-names.md) compares the node's certificate with the folder's, but a renewal is made from the folder's request. The remedy left that old, and the folder then looked like one that drops a name on purpose.

**The fix.** The command that refuses first adds the missing names to the folder's requests, and says so. It keeps their other names.

| Other ways | Why not |
|---|---|
| Have the request copied from the node too | A renewal gives the node only its certificate |
| Compare the request's date with the certificate's | A request has none, and a copy may change a file's |

**What is left.** It does so only if the node's certificate is dated later than the folder's, since otherwise this copy may have taken the name off. A `certificate.pem` that is copied in before any refusal also leaves the request old.

**The test.** [`remedy_lets_renewal_drop_a_name`](../testing/bugs/mended/remedy_lets_renewal_drop_a_name.py).
