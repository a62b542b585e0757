"""A recovery had one page of about 400 KB in flight for a shard, so between distant nodes a large shard took over 10 s, on idle machines.

Relays add 100 ms to the round trip between the nodes, and limit nothing else. One shard has 15,000 registers of 4 KB, and three
replicas restart with empty disks. In the control the values have 20 bytes, which once took as long.
"""

import asyncio
import threading
import time

from rig import CONTROL, ip, ips, main, say, sh, until

DELAY = [0.0]


async def carry(reader, writer):
    queue = asyncio.Queue()

    async def deliver():
        while (item := await queue.get())[1]:
            await asyncio.sleep(max(0, item[0] - time.monotonic()))
            writer.write(item[1])
        writer.close()

    task = asyncio.create_task(deliver())
    try:
        while data := await reader.read(1 << 20):
            queue.put_nowait((time.monotonic() + DELAY[0], data))
    except OSError:
        pass
    queue.put_nowait((0, b""))
    await task


async def relay(node):
    async def serve(reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection(ip(node), 7001 + 3 * node)
        except OSError:
            return writer.close()
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    await (await asyncio.start_server(serve, "0.0.0.0", 7001 + 3 * node)).serve_forever()


async def relays():
    await asyncio.gather(*map(relay, range(5)))


def scenario(rig):
    threading.Thread(target=lambda: asyncio.run(relays()), daemon=True).start()
    chain = f"type nat hook prerouting priority -100; ip saddr {ips(range(5))} tcp dport {{7001,7004,7007,7010,7013}} redirect;"
    sh("nft", "-f", "-", input=f"table ip far {{\nchain prerouting {{ {chain} }}\n}}\n")
    rig.form()
    rig.load(15000, 20 if CONTROL else 4000)
    DELAY[0] = 0.05
    time.sleep(25)  # Until the nodes no longer take the distance for a queue.
    rig.put(3, "k", 1, "one")

    rig.kill(0, 1, 2)
    rig.restore(None, 0, 1, 2)
    rig.start(0, 1, 2)
    began = time.monotonic()
    assert until(lambda: rig.ask(3, "PAWL.SET", "k", 2, "two") == "OK", 100, 0.1), "it never healed"
    took = time.monotonic() - began
    say(f"the first write succeeded after {took:.1f} s")
    return took > 10


main(scenario)
