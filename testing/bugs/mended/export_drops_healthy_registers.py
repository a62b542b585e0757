"""`export --skip-lost` must not succeed without healthy registers, when its own link is congested for a while.

A relay carries the export's connections. Once nine tenths are saved, it delays each reply by 2.2 s, for 45 s.
A listing is awaited for that long, but a read is not. The control delays them by 1.2 s.
"""

import asyncio
import json
import threading
import time

from rig import CONTROL, ip, main, say, sh

COUNT, SIZE = 200, 4_000
LINK = {"bytes": 0, "since": None}


def delay():
    if LINK["since"] is None and LINK["bytes"] > COUNT * SIZE * 0.9:
        LINK["since"] = time.monotonic()
        say("the link is congested")
    is_slow = LINK["since"] is not None and time.monotonic() < LINK["since"] + 45
    return (1.2 if CONTROL else 2.2) * is_slow


async def carry(reader, writer, is_reply):
    queue = asyncio.Queue()

    async def deliver():
        while (item := await queue.get())[1]:
            await asyncio.sleep(max(0, item[0] - time.monotonic()))
            writer.write(item[1])
        writer.close()

    task = asyncio.create_task(deliver())
    try:
        while data := await reader.read(1 << 14):
            LINK["bytes"] += len(data) * is_reply
            queue.put_nowait((time.monotonic() + delay() * is_reply, data))
    except OSError:
        pass
    queue.put_nowait((0, b""))
    await task


async def relay(node):
    async def serve(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(ip(node), 7000 + 3 * node)
        await asyncio.gather(carry(reader, far_writer, False), carry(far_reader, writer, True))

    await (await asyncio.start_server(serve, "0.0.0.0", 7000 + 3 * node)).serve_forever()


async def relays():
    await asyncio.gather(*map(relay, range(5)))


def scenario(rig):
    threading.Thread(target=lambda: asyncio.run(relays()), daemon=True).start()
    chain = f"type nat hook prerouting priority -100; ip saddr {ip(50)} tcp dport {{7000,7003,7006,7009,7012}} redirect;"
    sh("nft", "-f", "-", input=f"table ip far {{\nchain prerouting {{ {chain} }}\n}}\n")
    rig.form()
    rig.load(COUNT, SIZE)
    path = rig.root / "backup"
    rig.must("export", path)
    code = rig.begin("export", "--skip-lost", path, on=rig.machine(50)).wait()
    say(f"exit {code}:", rig.log("export")[-300:])
    keys = {json.loads(it)["key"] for it in open(path)}
    missing = [it for it in (f"key{index}" for index in range(COUNT)) if it not in keys]
    say(len(missing), "are missing from the backup")
    assert LINK["since"], "the export did not get as far as the congestion"
    return bool(missing)


main(scenario)
