# Y52: R takes a full disk for an outage of the cluster

Found by a tester who saved every kind of map from R onto a full tmpfs.

**How it shows.** With room for a part, `patch_map` on a cluster's map failed after 30 s with "No control node answers", or said that the download "keeps breaking off".
With no room at all, it was still trying after 50 s; the code allows 300. The old files stayed as they were. Python fails at once with "No space left on device".

**Cause.** `try_node` takes nearly every error of curl for the node's, a failed write included. If only the last buffered write fails, curl reports nothing, and the short file looks like a broken download.

**Fix.** R fails at once, and names the user's folder (at first the hidden one in it), if curl reports a failed write, or if a short file cannot take one more byte.

**Cost.** R no longer waits for someone to make room.

**Test.** `test_y52_` in `tests/regressions/outputs/test_full_disks_and_open_layers.py`.

**Attacked.** A tester saved a cluster's maps onto a tmpfs with four amounts of room. It held: each try asked whether the disk is full, and left no map or style.
