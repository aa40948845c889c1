# The continent on 800 machines

## What only more machines can answer

1,000 workers have run as processes on one machine, and 800 cores as [100 machines](bursts.md). Neither says:

1. Whether three control nodes keep 800 separate machines of one core busy, when each has a connection, a cache and a network of its own.
2. What a lone census waits for, when its slowest of 800 machines decides.
3. How long empty caches take when 800 machines fetch at once, and what the loss of 80 costs.

That takes 800 workers of one core, 3 control nodes of 8, one machine of 8 that sends and checks, and 5 of 4 for Ceph. `bench/continent.py` has the steps.
