# Processes of an ended generation joined a later epoch

**Found by** the simulator, as seed 41939, and then on real nodes by independent testing.

**How it showed.** After a stop the host kept the old processes running, and a resume began a generation among second copies. Two old processes called the new ones, and took a colleague's manifest while those calls were held. They then recovered into the new epoch, and later served a retired value.

**Cause.** Only the order of a link's frames kept them out: the manifest that ends a process comes ahead of any page. But the peer sent amendments to the manifest that the hello had named. Those did not fit the colleague's, so the signature failed, and the node went on in silence with the link open.
The seed had been [mended in the simulator](suites-of-0.5.0.md#seed-41939), by assuming that order.

**Fix.** There are two, and either is enough here. An amendment that does not fit closes its link, under [one rule for all that a node cannot take](taking-announcements.md). And a pull names its generation, which a witness of another refuses. The simulator's assumption is gone, and it now asserts that no epoch has members of two generations.

**Cost.** A pull and a page each have 8 more bytes. Reads and writes have none.

**Test.** [The script](../testing/bugs/mended/ended_generation_joins_later_epoch.py), [two scripted runs](../testing/sim/tests/scripted/generations.rs), and seed 41939, which fails without the witness's refusal.
Other changes to the request path had altered that seed's run, so that it no longer reached a stale quorum. The new assertion catches it a step earlier.
