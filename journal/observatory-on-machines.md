# The observatory on real machines

## What only more machines can answer

One machine of 32 cores holds [a tenth of the observatory](observatory-tuned.md), with one cache that all workers share, and with senders, control nodes and workers on the same cores.
It cannot say:

1. What 64 cores do for 40 maps of 24 G cells, where a whole map costs ten times as much and a town is seen a tenth as often.
2. What happens when each worker has a cache of its own, which is too small for its share of the indexes.
3. How long empty caches, lost workers and a new collection take when the cells cross a network from a real S3 server.

The smallest cluster for that has 104 cores: 8 workers of 8, 3 control nodes of 4, one machine of 8 that sends and checks, and 5 of 4 for Ceph, whose disks must hold 81 maps.
