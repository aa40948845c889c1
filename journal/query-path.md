# A query's path through a control node

The ledger is asked only for its revision, and beside the work. One offloaded step does all that looks at the request.
The answer's text is copied once, and is not parsed.

## The problem

A tiny window took 2.6 ms of the control process and as much of etcd, where a prototype took 0.24 ms.
A profile at 400 a second, on a busy machine, had no single peak:

| Part of the control process | Share |
|---|--:|
| The loop's thread, which caps a node's rate | 40% |
| The kernel waking threads and putting them to sleep | 26% |
| Calls to etcd | 16% |
| Parsing a layer's `run`, to add a few members and print it again | 3% |

A query passed between threads about twenty times. Polls of the ledger followed each other without a pause, and each made two members pass over every live record.

## The changes

| Change | What it removes |
|---|---|
| A **probe** reads one key. If the members that answer are all at the mirror's revision, nothing has changed. | The pass over all tokens and maps, for every route. It is now made once for each change. |
| After a read that several have shared, the next waits up to 3 ms. | Most reads, under load. A lone query does not wait. |
| The query works with the names that the node has, and only its answer waits for the read. | The read's time from the wait, unless it takes longer than the work. |
| A body of up to 2 KiB that came with its head is handed on with it. | Two passages between threads. |
| Parsing, resolving, placing and planning are one offloaded step, on a shared copy of the names. | All JSON from the loop, and two to four passages. A query needs no turn of the throttle, which gave an account a fifth of the loop. |
| Members are appended to `run` as text, and entries go straight into the answer. | Two parses and two copies. |

## What it gives

01a5a39a ran three times on an otherwise idle VM with 32 cores, with `bench/observatory_rows.sh` on 40 maps of 240 M cells. Each step took 2 to 4 s.
The earlier figures are from [the baseline](observatory-baseline.md), and were not taken in turn with these.
That commit also has direct tasks, cheaper polygons and cheaper reports. **We did not time the changes above one by one.**

| | Before | The three runs |
|---|--:|--:|
| A farm in 40 years, p50 in ms: HTTP | 35 | 10.8, 11.0, 10.0 |
| The same from the command line | 52 | 34, 34, 37 |
| 10,000 windows a second: unanswered | 62% | none |
| Their p99, in ms | 588 | 25, 62, 161 |
| Processor ms for each answered one: control, etcd, NATS | 2.6 in all | 0.52, 0.20, 0.24 |
| 4,000 polygons a second: p99 in ms | 95% unanswered | 14, 14, 14 |
| The mix without `mesh_cbc` at 200 a second: p99 in s | 35% unanswered | 1.64 just after the imports, 0.14, 0.12 |

The windows' target of 50 ms is missed in two runs of three. The loop has about 40% of the control process's time, so each node's is 70% busy.
The floor is about 0.15 ms: HTTP with 26 kB, and a message each way over TLS. Of our 0.52, the allocator has 18%, the driver's lead 12%, the offloaded step 14%,
calls to etcd 11%, and the lane's and HTTP's threads 10% and 13%. Those overlap, and are from a busy machine.

We guessed that the workers' credits were the limit, and [raised them](rivals/more-urgent-credits.patch) from two for each core to five, in turn with the runs above.
The windows' p99 was 124, 76 and 71 ms, and the mix's rose to 0.18, 0.32 and 0.25 s. So they stay.

## What we did not do, and what went wrong

- **A watch on etcd** would need no probe, but it is not strict: nothing says how far behind it is.
- **A key that every change of a token or a map must touch** would let polls skip those tables while jobs keep moving the revision.
  But a writer that forgot the key would leave the mirror wrong, and the collector removes files by the mirror. So with 10,000 tokens and busy jobs, polls are still long.
- **Compressing answers** takes about a millisecond for each 400 kB, several times all the rest. A proxy in front of a slow line can do it.
- **The cross-check lowers an answer's revision** to the least of its members'. A probe that trusted that could have been fooled by one stale member, so it insists that they agree.
- **A probe at first ran none of a poll's hooks.** The scheduler then learned of stopped workers half a second late, and a test of the queue failed.
- **Writing 64 KiB at once in place of 16** saves a system call. Over TLS it hung a static answer: Beast wrote the head alone, and then an empty buffer for ever.
