# One check of the store

A node used to guess whether a moved store was whole, from listings, lengths and file times, with a special case for each history.
Now one check reads every object that the ledger needs. It runs on request, at a new place, and slowly in the background.
Where it finds a loss at a new place, an operator decides, and no longer a rule.

## The problem

The comparison that [G21](bugs/store/g21-incomplete-copy.md) began had to answer two questions: is anything missing, and did the original have it?
Only a guess answers the second. The guesses used the list of a take-over, the time of a file that 0.2.0 wrote, and the age of the identity object.
Each left a hole through which an incomplete copy passed, after which an operator would delete the original:
[V71](bugs/store/v71-replica-at-the-same-address.md), [V72](bugs/upgrades/v72-taken-over-and-moved.md) and [V84](bugs/store/v84-archived-head-of-a-copy.md).
No byte was compared, so a copy with a flipped bit passed too. And the only way to go on with a real loss was a restore, which excused all other losses unseen.

Two more holes were reproduced on 0.3.0 for this page. A copy made with `cp -al` was not checked at all, since a hard link keeps the identity file's time of birth.
Nor was a copy that a restored ledger took over.

## The choices

| Question | Chosen | Rejected |
|---|---|---|
| Who says that a loss is old? | The operator, with the list that `store check` printed. | Accepting whatever a second run finds: that reads everything twice, and accepts what nobody has seen. |
| For how long does that hold? | At that place. | For good: an archived manifest, once accepted, would hide its map in every later copy, which is V84 again. |
| How is an object verified? | By the readers that jobs and downloads use, through a store that notes the last answer. | A listing and the seals alone: a whole object under another's name would pass. |
| Where does a long check run? | In steps of 3 s within the rounds of a proof. It needs no thread of its own, and the simulator runs it. | In one call, as before: for hours, nobody would hear how far it has come. |
| What is a folder's place? | The latest birth of the identity file and its two folders. In an original that is the file's, as 0.3.0 recorded it. | Adding the folder's birth: every upgrade would read the whole store. |
| Who checks in the background? | Each control node by itself, in memory. It thus checks its own mount. | One node, with its position in the ledger: a third of the requests, but a write each minute, and a rule for taking turns. |

**A new endpoint is not a move** ([M82](bugs/store/m82-new-endpoint-of-one-node.md)). When a check took seconds, it was bearable that one node's new endpoint made the others check too. Now it would stop all changes for hours.
So a node at a new place asks the others where they found its fresh stamp. If one of those places is in use, it notes no move.
Noting the move earlier would have passed M82's test too, and kept that stop. Recording all places that found the stamp was rejected, as nobody would have checked some of them.

**A node that slept through a move** could write a record that named its old place, and so excuse that place for all. This was found by reading. Each record now says which move its node knew of.

**What we got wrong.** The first version let a pending job's deadline run during the check, so a move of a large store would have failed acknowledged jobs after ten minutes.

## What it costs

Each figure is the range of three runs of `store check` on four cores of a busy machine, with the start of the program (0.07 s).

| Store | Objects | Seconds | Of a core |
|---|--:|--:|--:|
| A folder in the page cache, with one map of 4.3 billion cells (316 MiB), 8 threads | 515 | 0.15 to 0.20 | 0.24 to 0.27 |
| The tests' bucket with 20 ms a call, 1,000 results, 16 threads | 1,005 | 1.8 to 1.9 | 0.34 to 0.37 |

So a disk, or a bucket's latency, sets the pace: 16 calls of 20 ms allow 800 objects a second, and we saw 540. Each object took one GET.

In the background, three nodes read at most 3.9 million objects a month, which is $1.56 at $0.40 a million. With 100,000 results of one object each, a pass takes 2.3 days and is repeated weekly: $0.52 a month.
Those are calculations. A step reads nothing else from a bucket, unless something is lost. Bytes that leave a cloud are charged besides.

A take-over at a new place, and the upgrade from 0.2.0, now read the whole store. A restored ledger that names something collected since needs an acceptance there.

## What is left

- A replica behind the same endpoint, or a snapshot mounted in the original's place, is found only by the background check or on request.
- A node that restarts begins its background check anew. If all restart more often than a pass takes, the last results are never read. An alert [now says so](breaking-the-store-check.md).
- Nodes that start together at a new place each read all of it.
- Of a pending import's upload, only the total length tells that a file is missing, so the loss names its folder.
