# F50: an import that was read just before a pause undid a delete

Found by a tester of the fixes. It is a hole in the fix of [D52](../upgrades/d52-abandoned-request.md).

**How it showed.** Its client hung up, filled the name and deleted it. The node woke, and the map was back.

**Cause.** The socket was looked at only as the body ended.

**Fix.** It is looked at after the name's last delete has been read, on which the commit is conditional.

**Test.** `TrashTest.AnImportWhoseClientHangsUpWhileItIsJudgedDoesNotUndoADelete`.

**Cost.** None.
