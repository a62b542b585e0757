"""One failed SET NX through a proxy, after a mistaken salvage, must not keep `--redo` from bringing a write back."""

from redo_keeps_repeated_condition import loses_a_write
from rig import main

main(lambda rig: loses_a_write(rig, failures=1))
