"""On a machine that has seen no later folder, `resume` with an old ledger and equally old disks served a retired value.

The control keeps the newest folder.
"""

from mended.old_copy_resumes_old_disks import scenario
from rig import main

main(lambda rig: scenario(rig, elsewhere=True))
