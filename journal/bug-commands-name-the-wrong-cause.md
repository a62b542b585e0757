# With leases, three commands named the wrong cause

**Found by** independent testing.

| How it showed | The cause | The fix |
|---|---|---|
| After every node had restarted, `stop` advised `readmit`, which could not help | It judged the voters before the shards | If no shard is remembered and none is stopped, it advises a salvage. So do `resume`, `reset` and `erase` |
| With nodes away, `readmit` admitted the rest and said only that it "cannot help" | It had one message for any shard that did not write | It names the nodes to start. It still exits with 1, as in a clone-safe cluster, since the shard takes no writes |
| A `resume` that was refused as a mistaken restore had changed the defence against clones, and announced that | The change came before those refusals | They come first, and the announcement comes last |

**The test** is [`commands_name_the_wrong_cause`](../testing/bugs/mended/commands_name_the_wrong_cause.py).
