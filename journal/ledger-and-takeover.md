# The ledger, and taking jobs over

An acknowledged job must survive any crash, yet recording it must add little to a wait of a tenth of a second.
There is no elected scheduler: the node that accepts a job runs it, and one etcd transaction begins it and one ends it.
A job is acknowledged in about 6 ms, and is done about a second after its control node freezes.

Labeling a whole map takes a tenth of a second on a large cluster. So what a control node adds to a
job, with and without faults, is a large part of the wait. [docs/reference/api.md](../docs/reference/api.md) has the
promises; this is how they are kept.

`bench/control_plane.py` repeats the timings, except the patch table's. They come from three control
nodes and four workers on one 32-core Xeon VM that was shared with compilers and other clusters, at
a load average between 11 and 100. Each is from one run. Trust their ratios.

## No leader, no leases

The usual design elects one scheduler with a lease. I did not build it: etcd's leases count whole
seconds, a lease does not fence a paused holder anyway, and each job would pay a hop to the leader.

Instead the node that accepts a job drives it, and the job's record names that node. One transaction
enters the job and one ends it. The second compares the record's revision, which a takeover or a
cancellation spoils. Each attempt writes into a folder with a random name, and the ledger names the
one that won. Safety so needs no clock, and the failure detector may be as rash as pays.

The scheduler looks only at what the ledger says now: a pending job that names this node, or a silent
one, is a candidate for a slot. A restart and a commit whose answer was lost then need no code. My
first sketch moved all of a dead node's jobs at once, in batches. Claiming one only when it can start
is shorter, and spreads a queue of thousands over the survivors.

| A 64 x 64 map | Median | Worst |
|---|--:|--:|
| Acknowledged, of 200 in turn | 5.7 ms | 29 ms |
| Done, waiting on the same node | 14 ms | 149 ms |
| `patchcensus submit --wait`, from start to exit | 37 ms | 42 ms |
| Acknowledged, of 250 at once on one node | 164 ms | 287 ms |

Submissions share no key, so none has to try again. The price is that ceilings are counted in each
node's mirror and can be overshot a little. An exact counter would commit one job in each round of
about 5 ms, which is over a second for 250; I did not try it.

## Polling that stays cheap

Each node mirrors the live records by polling. A read is linearizable because it waits for a poll that
left after it came, and all readers share that poll. With 3,500 jobs pending:

| Each poll reads | Cores: ours | Cores: etcd | A job's status |
|---|--:|--:|--:|
| every live record | 0.87 | 1.17 | 128 ms |
| what was written since the last (kept) | 0.03 | 0.40 | 6.8 ms |

Cores are for all three nodes; etcd takes 0.22 with nothing pending. It still passes over every live
key to filter them, so a queue ten times as long would want another design.

The filter cannot show removals. Tombstones would need collecting, and reloading whenever etcd's count
of keys differs would reload after each job. So a removal also writes its key into one of 256 slots,
and the count only catches the notes that were overwritten unseen.

A client who waited on another node than the driver took 119 ms, against 15 on the driver: it was
waiting for the 100 ms poll. Polls now come every 20 ms while there is such a client, unless they
are slow themselves. That made it 35 ms.

## Takeover

A node with jobs writes a beat in its polls. Others count its silence on their monotonic clocks, and
no more than 150 ms for each successful poll of their own. Without that cap, the node that woke from
a pause, or from an election, would find everybody silent. A node that hears no workers, or cannot
store its results, stops beating on purpose.

I expected a frozen driver to cost 0.6 s and a poll. In nine freezes of the whole node, with its etcd
and NATS, the job was done after 0.67 to 1.05 s, and 1.03 in the middle. A second series showed why:
each time, one request to the survivor that I asked stalled for about 0.4 s (once 1.1), which is the
etcd client's deadline, and silence counts for little during a stall. The time beyond is small: the
job was done within 30 ms of being claimed. Of 3,250 jobs that were queued and then drained in 4 s
with no control node failing, none was taken over.

The client finds a frozen node by a deadline too, so its long polls last only 0.25 s. With the first
of its servers frozen, `submit --wait` took 0.65 s.

## A job that crashes its driver

A driver plans, merges the root and writes the result, and for an import from a URL it opens a
stranger's GeoTIFF. If that crashes it, the next node takes the job over and crashes too. We saw it
with a manifest made 1 TiB long, for which the reader asks for as much memory.

| Option | Why not |
|---|---|
| Fail a job after so many takeovers | The fault campaign kills and freezes drivers on purpose, and their jobs are innocent. No count tells the two apart. |
| On a restart, blame the jobs that were running | Up to 28 run on a node at once, and a node that stays down says nothing. |
| The crashed thread names its job (kept) | |

Each thread knows which job it is working for. If it crashes, the signal handler holds it for a second,
in which the logic drops all its attempts and adds one to that job's crashes in the ledger. The second
crash fails the job: one may be the machine's fault, and a third would reach every node of three. A crash
of any other thread ends the node at once, as before.

It sees only what raises a signal in the job's own threads. A job that brings on the kernel's
out-of-memory killer, or overflows a stack, still goes from node to node until it is cancelled. And
where nothing restarts a control node, two crashes of three cost the quorum until someone does.

## Collecting without a clock

The obvious rule, "unreferenced and older than an hour", trusts wall clocks and guesses how long a
zombie lives. Two facts replace it. A folder is written only after its job is committed, and a
submission commits only while its map has its name. So: list the store, then read the ledger, and what
is then neither pending nor named is dead for ever.

I first meant to judge from the mirror. That is wrong, and I saw it only on paper: the mirror holds
this node's own writes ahead of its polls, so it can show a map's deletion without another node's
earlier submission on that map. The collector reads its own snapshot.

Expiry does need time. The ledger has a clock of its own, to which a node adds a period only after
seeing it stand for that long. It runs slow and stops with the cluster, which errs towards keeping.

## The patch table

Parts are formatted ahead of the socket. I first bounded that by six parts, forgetting that a
checkerboard's part holds a million patches. It is now also bounded by a million patches. These figures
are from before [the table was packed](patch-table.md).

| Ahead | 17 M patches of `continent`, 480 MB | 64 M of a checkerboard, 1.6 GB |
|---|---|---|
| six parts | 1.1 s; the node's peak 231 MB | 3.9 s; 834 MB |
| or a million patches (kept) | 0.9 s; 256 MB | 6.9 s; 585 MB |

That is less of a saving than I hoped for; I suspect that each thread's allocator keeps its freed
buffers, but did not check. A download whose node was killed or frozen resumed on another and gave
the same file. It is sent again from its start, and a frozen node took about 8 s to notice, because
libcurl averages a transfer's speed over several seconds.
