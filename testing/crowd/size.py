"""How large the rig is. The cases are declared before the options are parsed, so this looks for its own."""

import sys

IS_SMALL = "--small" in sys.argv

NODES = 9 if IS_SMALL else 20
PROXIES = 50 * NODES
# Of each node's packets and load. With much less, the heartbeat alone would take a large part.
NODE_SHARE = 0.5 if IS_SMALL else 1
# Of the library, and the share of them that a node has room for.
INSTANCES = round(200 * NODES * NODE_SHARE)
COVER_ROOM = 0.7 if IS_SMALL else 0.6
LOAD_THREADS = 2 if IS_SMALL else 8


def packets(at_full_size):
    return round(at_full_size * NODE_SHARE)


def load(at_full_size):
    scaled = "merchants", "connections", "reads_per_s", "writes_per_s"
    share = NODE_SHARE * NODES / 20
    return {name: round(value * share) if name in scaled else value for name, value in at_full_size.items()}
