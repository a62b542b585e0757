"""Of two rebuilds across a partition, the nodes kept the outranked one only in memory. The control has no partition."""

from mended.two_rebuilds_lose_an_address import scenario
from rig import main

main(lambda rig: scenario(rig, has_power_cut=True))
