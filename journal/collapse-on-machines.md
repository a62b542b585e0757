# The collapse on separate machines

## The question

[A quarter of the target](quarter-of-the-target.md) collapsed when 40,000 instances offered 420,000 requests a second, and a zone was lost and returned. No run on one machine has done that, and we kept no figures from the nodes.
Which queue stands, and what multiplies the work? Does a mended build hold there?

It showed only with 25 nodes and 32 load machines, so we use those again. The size of the data should not matter, so there are 3 million registers.
