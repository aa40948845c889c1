# S201: an item that lacked objects could not be purged

Found by the independent test of the store's fixes.

**How it showed.** `trash purge` removed only the upload of the map's import and exited with 0, or refused.

**Cause.** The client learns an item's revision from the list, which [hid such items](../backups/o209-trash-given-up.md).

**Fix.** `GET /v1/trash` lists them apart, under `incomplete`, and `trash` names them. A mark within the usual list would have offered them to clients that do not know the mark.

**Test.** `test_s201_` in `tests/regressions/requests/test_unlisted_trash.py`.

**Cost.** A further member in that answer. An item stays there after its objects are back, and can then be restored.
