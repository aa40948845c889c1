# O209: after a restore, a map in the trash that lacked an object was given up in silence

Found by the independent test of the operator's tools.

**How it showed.** With one pack of a deleted map missing, as in a faulty copy of the store, a restored cluster said "Nothing is lost". With the pack back, the map was no longer in the trash.

**Cause.** The review of the trash took any missing or damaged object to mean that the item had been collected.

**Fix.** Only a collector's notice or an empty folder means that. An item that lacks objects keeps its time, and each restore after a take-over looks whether it is whole. It is left out of the list, so that nobody is offered what is not whole.

**Test.** `test_o209_` in `tests/regressions/requests/test_time_in_the_trash.py`.

**Cost.** A record in the trash has a further field. If a collector was stopped midway and could leave no notice, as on a full store, the rest is reported as a loss until it is purged.

**Afterwards.** This left out [a missing folder](../requests/s204-folder-that-a-copy-lacks.md), and [the purge](../requests/s201-purge-of-an-incomplete-item.md) of such an item.
