# A202: three more ways round the meters of memory

Found by sending 27 kinds of heavy request, each 18 times at once from six accounts, to one control node and one worker of one core, with the default settings.
We sampled the resident memory of each with its children, against the recommended 8 GB and 1 GB. No limit of the kernel was set. The first of the three was a lead of the independent test of access.

| Request | What no meter counted | Fix | Peak before | After |
|---|---|---|--:|--:|
| Edits or barriers with long edges in degrees | The vertices that they gain on a projected map, until all were there | They are reserved as they are added. | 1.3 GB on the control node, for a share of 128 MiB | Refused, under 256 MiB |
| 250,000 buffers on each of 8 grids | Half of each region, and all of it before it was placed | Both estimates count the regions themselves. | 5.9 GB on the control node | 2.8 GB |
| Queries whose regions have 7 million vertices | Their tasks' bodies on a worker: of every task that waited, and three times for one that ran | Large bodies take turns, and are held once. | 2.1 GB on the worker | Under 1 GB |

A lead also sent a long body again while the first was still on its way, and now waits longer for a larger one.
Two messages were wrong. Lines that grew past 256 MiB had "crashed GDAL". And a control node whose sandboxes had no room blamed the workers.

**Cost.** A task has one more field. A query whose regions would fill over half of a task's memory is refused, and must be a job. Requests with very many buffers reach a user's share sooner.

**What is left.** The branches between a query's first task and its leaves do not take turns, since they could then wait for each other. Only a query of very many leaves has those.

**Tests.** `tests/regressions/limits/test_growing_shapes.py`.
