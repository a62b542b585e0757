"""A pipeline that pauses between two commands has its read run ahead of a refused write of the same key.

The client then repeats the write, as a cluster client does, and has OK followed by the retired version.
The pause follows the first command, and it shows for a client that gives no sign of being a library. It must not for redis-py.
This is a limit of the model: the read is sent after the refusal has left, and the repeat is the client's own doing.
In the control the pipeline is sent in one piece.
"""

import select

from rig import CONTROL, main, say, until

WRITE, READ = ("PAWL.SET", "key", 8, "eight"), ("PAWL.GET", "key")


def send_pipeline(rig, library):
    client = rig.client(0, timeout=30)
    assert not library or client("CLIENT", "SETINFO", "LIB-NAME", library) == "OK"
    if CONTROL:
        return client.many([WRITE, READ])
    client.send(*WRITE)
    # The pause lasts until the refusal has left the node. The client does not read it yet.
    select.select([client.sock], [], [], 30)
    client.send(*READ)
    return [client.reply(), client.reply()]


def reads_ahead(rig, library):
    # A busy machine may fail a read for reasons of its own.
    for _ in range(5):
        refusal, read = send_pipeline(rig, library)
        say(f"{library}: PAWL.SET 8 -> {refusal!r}, and then PAWL.GET -> {read!r}")
        assert refusal.startswith(("TRYAGAIN", "UNCERTAIN")), refusal
        if read == [7, "seven"] and not refusal.startswith("TRYAGAIN\t"):
            return True
    return False


def scenario(rig):
    rig.form()
    rig.put(0, "key", 7, "seven")
    rig.kill(3, 4)
    assert until(lambda: rig.ask(0, *READ) == [7, "seven"], 30)
    assert not reads_ahead(rig, "redis-py")
    shown = reads_ahead(rig, None)
    rig.start(3, 4)
    rig.await_listening(3, 4)
    assert until(lambda: rig.pawl("readmit", "--yes")[0] == 0 and rig.await_ready(3, 4), 60)
    rig.put(0, *WRITE[1:])
    return shown


main(scenario)
