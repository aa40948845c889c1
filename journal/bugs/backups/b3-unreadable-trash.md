# B3: after a restore, one unreadable map closed the whole trash

Found by a tester of the fixes. The fix of [C17](c17-trash-after-a-restore.md) caused it.

**How it showed.** The bucket refused to read the manifest of one deleted map, as it does for an archived object. The trash gave 503, and nothing was collected.

**Cause.** The review of the trash stopped at the first item that it could not check.

**Fix.** If the store answers otherwise, such an item is kept unless its folder is empty. It is checked when it is restored.

**Test.** `tests/regressions/requests/test_trash_review.py`. The fix cost nothing.

**Second reader.** Let one manifest give 500. The other map was restored, and so was that one once it could be read.
