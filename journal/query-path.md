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

## What we did not do, and what went wrong

- **A watch on etcd** would need no probe, but it is not strict: nothing says how far behind it is.
- **A key that every change of a token or a map must touch** would let polls skip those tables while jobs keep moving the revision.
  But a writer that forgot the key would leave the mirror wrong, and the collector removes files by the mirror. So with 10,000 tokens and busy jobs, polls are still long.
- **Compressing answers** takes about a millisecond for each 400 kB, several times all the rest. A proxy in front of a slow line can do it.
- **The cross-check lowers an answer's revision** to the least of its members'. A probe that trusted that could have been fooled by one stale member, so it insists that they agree.
- **A probe at first ran none of a poll's hooks.** The scheduler then learned of stopped workers half a second late, and a test of the queue failed.
- **Writing 64 KiB at once in place of 16** saves a system call. Over TLS it hung a static answer: Beast wrote the head alone, and then an empty buffer for ever.
