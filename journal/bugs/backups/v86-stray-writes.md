# V86: a write that strays to a copy is confirmed

Found by [the eighth check of the promises](../../checks/promise-check-8.md#what-broke), whose nodes switched between a bucket and fresh copies every 3 to 500 ms.

**How it showed.** A piece of an upload got its 204, and its import failed. A job failed when its parts strayed twice. A read got 500 for an object that the store had.

**Cause.** [The proof](../../two-step-proof.md) shows where a node's stamp went, and we took that for where its other calls went. Some callers looked for their data afterwards, and each in its own way:
a job's polygons only for the first of their objects, and uploads, a map's pictures and a result's outlines not at all. Even a full look was the writer's own, which the model fools with three swaps.

**Fix.** One rule replaces those: *a majority of the control nodes says whether an object is in the store* (`control/proof/confirming.h`).

- Whatever is written is looked for by a majority before it is confirmed. The keys come from a store that records its puts, so no caller can forget one.
- A job fails for a missing object, and a request gets 500, only if a majority misses it too.
- A part that a job has written itself and then misses is an outage. The job is computed again until its deadline.

In the model, "the store has the data" now holds for up to four swaps, which is all that it tries. The simulator has a fault that flickers, and its judge no longer excuses a job that met two copies.

| Option | Why not |
|---|---|
| The looks within a round of the proof | A look at a planet takes minutes, and every other change would wait. |
| Sending the others all keys, or a digest of the listing | A planet has a million keys. A digest changes with each late write, and with each piece of the same upload. So they read a map's or a result's head themselves. |
| Writing only the strayed part again | The driver does not know which task wrote it. |

**What we got wrong.** At first a driver whose own reads strayed computed its job again until the deadline. From the third time it now offers the job to the others.

## Three gaps beside it

- **An import failed if its listing of a GeoTIFF's pieces strayed twice,** or its read of one. A piece's key holds its checksum, so the driver had no key to ask a majority about. It now asks about the files, by name and size.
- **A folder's look and its stamp** were two calls, and one swap between them put the stamp into an old copy. Both now go through one descriptor of the folder. Naming the last stamp, as in a bucket, would also do, but writes to the copy.
- **libcurl sends a request again** if a kept connection ends without an answer. A test that hangs up on a stamp saw it arrive twice. The client now refuses that second sending.

## What no program can do

A copy gives the same answers as the store, and nothing in an answer says which of the two sent it. So take any program, and a run in which it confirms some data.

- Send every call of *every* node from the data's put to the confirmation to a fresh copy. The answers are the same, so it confirms. All that a program can do is to refuse the original afterwards, as ours does: the store has moved.
- Send to the copy only the calls that touch the data. Again the answers are the same. Only one call that shows both the data and a stamp would tell, and a later stamp can be split from it in the same way.
- `store check` reads each object once. If just that read reaches a replica that has the object, all answers are those of a whole store. Reading the place more often only shortens the window, which is 3 s.

So **a majority that flickers can still confirm data that only a copy has.** The second case is the whole argument. Let the copy be a replica that the store feeds, so that it has every stamp and mark.
Send it the data's put and every read whose answer depends on the data. Each node then gets, byte for byte, the answers of a run without a fault. A program that refuses here refuses there too, and never confirms anything.

| Considered again | Why it does not help |
|---|---|
| More looks, or looks by all nodes | Each is one more read that depends on the data. It makes the accident rarer, and a job dearer. |
| A stamp in the data's own folder, so that one listing shows both | The replica has both. |
| Comparing versions or tags of objects | Replication can keep them, and the data has only those that the replica gave it. |
| One kept connection, or one open descriptor of a folder | A balancer chooses for each request, and a file server can fail over under its mount. |

The loss does not stay hidden: the ledger names the object, so `store check` and the background check report it, and a job that needs it fails with its name.

The same goes for a proxy that repeats a stamp into an old copy. The manual lists these among [its limits](../../../docs/reference/limits.md#on-a-cluster).

**What is left.** A download that has begun breaks off at a part that seems missing.

**Tests.** `tests/regressions/store/test_stray_writes.py`.

**Cost.** A stamp whose connection ends without an answer now fails that try at a proof, where libcurl had sent it again. Not timed.
