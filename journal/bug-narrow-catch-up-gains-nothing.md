# A catch-up over a narrow link gains nothing

**Found by** independent testing. It is open, and release 0.4.1 once stalled in a similar way.

**How it shows.** At 2 Mbit/s, a returning node gained at most 0.3 MB of the 13 MB that its link carried, and lost its peers about 60 times. One stall lasted a whole run of 400 s.
It showed in five runs of five on busy cores, in none of six under less load, and never at 8 Mbit/s.

**The cause** has not been traced.

**The test.** [Its script](patches/narrow_catch_up_gains_nothing.py) is not in CI, since it does not show the bug every time.
