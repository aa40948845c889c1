# The continent on 800 workers

## What only more machines can answer

1,000 workers have run as processes on one machine, and 800 cores as [100 machines](bursts.md). Neither says:

1. Whether three control nodes keep 800 separate machines of one core busy, when each has a connection, a cache and a network of its own.
2. What a lone census waits for, when its slowest of 800 machines decides.
3. How long empty caches take when 800 machines fetch at once, and what the loss of 80 costs.

That takes 800 workers of one core, 3 control nodes of 8, one machine of 8 that sends and checks, and 5 of 4 for Ceph. `bench/continent.py` has the steps.

## What ran

No more than 500 machines were to be had. So **400 VMs of two cores each ran two workers of one core,** with a cache each, at 18550aab. The question of 800 separate machines is still open.

The VMs were noisy. One control node lost 4 of its 8 cores to its host all the time, and took 16 to 33 ms to answer `/healthz`, where the others took 3. A second lost up to 2.5 cores.
An empty request to Ceph took 25 ms. So these figures cannot be set against those of 0.2.0 on 100 machines, and we did not run 0.3.0 beside them.

Every job had a new reclass. Two answers of each row were compared with `run` on an import of the same cells, and were right. The row for empty caches shared its sample with the first.

| | Waits, s | Core-seconds each | Target |
|---|---|--:|---|
| One habitat, five jobs | 0.27 to 0.52 | 4.9 | |
| The same as queries | 0.12 to 0.36 | 4.1 | |
| Six or more classes, five jobs, while further copies were built | 0.83 to 1.38 | 6.0 | |
| 250 habitat jobs at once, until the last | 4.8 and 3.5 | 3.3 | 1.5 s: **missed**, with under 30% of the cores busy |
| The same with six or more classes, just before | 7.5 and 7.2 | 3.0 | |
| 250 habitats at once, as queries | 20.9 | 3.1 | |
| 3,000 districts, five jobs, from the first on | 3.9 to 10.2, with a median of 4.5 | 73 | 0.5 s: **missed** |
| The first answer on empty caches, for 5.8 GB | 18.7 | 80 | We did not time the store alone |
| 20 habitat jobs a second: the p99 of each 5 s | 2.6 to 3.0 | 3.7 | |
| The same, once 80 workers had lost their power | 2.1 to 3.0 | | |

## What it shows

We took no profile, so the causes are guesses.

- **The loss of a tenth of the workers did not show** in the waits.
- **A burst is not bound by computing,** which needs 1.0 s. The control nodes had 3 to 4 cores busy, and the slow one had more threads waiting than running.
- **Large queries do not scale to this many workers.** A control node ran 16 large pieces at once, whatever the cluster's size, and the benchmark's clients retried each refusal after 20 ms.
  [The places now grow with the cores](large-queries.md), which this run did not have.
- **Districts had 2,080 tasks and 423 retries each.** Leaves that wait for their polygons may pass for stragglers.
- **An import can starve the ledger's proofs.** 800 workers wrote the map in 25 s, and meanwhile a listing took over 10 s, so `regions add` was refused. Imports have no limit on their writes.
- **At rest, each control node took 1.1 to 1.9 cores,** of which NATS had 0.6 and the network's tunnel 0.5.
