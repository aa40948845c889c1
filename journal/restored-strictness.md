# Tests that had come to ask for less

An independent review of the suite listed 16 changes since 0.3.0 after which a test asked for less. For each, the strictness is back, or this page says why the old demand was wrong.

First, 0.3.0's own tests of mosaics (four files, 162 cases) were run on 7bab56d9. 77 passed and 85 failed. Nearly all of those met a refusal where they wanted a count, or other words in a refusal.
Two counted 864,000 cells, which is what their tiles hold, where they wanted GDAL's 864,002 and 863,996. One counted a map that it wanted refused.

## Put back

| Test | What it asks now |
|---|---|
| O84 | Every answer is a 503 until one names the loss, and the verdict is then `refused`. So no moment of acceptance between them can pass. |
| The backlog of `test_api_hostile.py` | Every client gets 400 or 503, and no 503 comes in the first 5 s, which is the wait that the manual states. "All get 400" cannot come back, since on a slow machine the backlog is longer than that. |
| M83 | Its control is back: tiles that drift by under half a cell keep their cells. For the other two cases, see below. |
| F81, A80 | Their three tests are back word for word, with 36 tiles, both axes, and no no-data value. |
| Y54 | E80's test had taken over its shifts, except for STAC items under the wheel's GDAL. It has those now. |
| The stuck leaf | A second case does not wait for the index. The job must end with the right result. Only the first asks for a retry, since the thread that builds the index holds no leaf. |
| C17 | The map loses its cells or its manifest. In a new test it loses every other object, and must be restored and give the same digest. |
| L7 | NaN is tried again, and must mean no-data, as the manual says. The old test also took a refusal. |
| G20 | It asserts the promise again, and is expected to fail. |
| I83 | Its file is back, and its warp is expected to fail: a sound crop is still refused. 0.3.0 had the same bug. |

## Covered again, but not as strict

The cases of I80, I81, I82, F82 and E80's window that have no no-data value are back. But they now demand a refusal, and the count only once its advice is followed.
For a map without a gap, the old demand of a count was right. So that refusal is a cost of [the rule for mosaics](mosaics.md#what-it-costs), and we did not try to remove it.

## Where the old demand was wrong

| Test | The old demand | Why it was wrong | What is asked in its place |
|---|---|---|---|
| V71, which the review calls R70. R70's own test never changed. | A replica at the same address is refused. | It never passed. It removes an object from the very same bucket, so it asks that one lost object stop a node at its next start. O80's test asks the opposite of the same steps. | The loss is reported. New: a job on that map fails and names the object, so the replica gives no answer from what it lacks. |
| R54, G72 | An upgrade from 0.2.0 accepts a store with a lost object. | 0.2.0 recorded no store, so only a guess from files' times told it from an incomplete copy. [That guess let such copies pass](store-check.md), and an operator then deletes the original. | The store is refused until the losses are accepted. New: the losses must be the objects that were removed. |
| M83's two other cases | Tiles that drift by half a cell or more are counted. | They never passed. [Tiles whose cells really have that size look the same](mosaics.md#a-second-look), so the program must ask. | A refusal, and every cell once the tiles have the exact size. |
| E80, C81, Q71, J81, A81, Y54 | A tile off the grid is moved onto it and counted. | Moving tiles [opened seams between tiles that touch](mosaics.md), which is a wrong number in silence. | A refusal that names the tile. |
| P21, and `resampled` of `faults/sources` | A resampled map without a no-data value is counted. | GDAL fills its gaps with 0, which would be a class. These two tests are about other things. | I81 and I82 cover that refusal. It does hit maps that have no gap, which 0.3.0 counted. |
| P5 | A new client leaves `free_since` out for a node of 0.2.0. | Without it, a late request can undo a delete. | Nothing. Such a node must be upgraded first, and no test shows what a new client says to one. |
| The trial `upgrade` | Control nodes are replaced one by one. | [A mixed ledger undid deletes](upgrades.md). This one does follow a weaker promise: an upgrade takes the cluster away for some seconds. | One node is still replaced alone first, and must get no vote. Each mix must serve. |

## No less strict

- **B71.** Only its set-up is repeated, and the test fails unless a woken machine has written. The assertion runs once.
- **The window's reads in `faults/test_sources.py`.** The old check still runs, with `--fill=none`, and the count without that option is exact.

**Second reader,** by reading: agreed, with three objections. G72's test checked only the folder of the losses, and now checks their names. The cases without a no-data value had been listed as put back. And P5 has no successor.
