# Y72: a style whose rename failed was left out in silence

Left by the fix of [Y53](y53-style-without-room.md).

**How it showed.** If the disk failed at that rename, `run --labels` ended with status 0, and the new map had no style, or the old map's.

**Cause.** `put_style_in_place` ignored every error, since the name may be taken by a style of the user's own.

**Fix.** It ignores only that, and a name that is too long. Any other error takes all renames back. Python already raised such an error, and R warns of it.

**Test.** `test_a_rename_that_fails_takes_back_the_others` in `tests/cli/test_publishing.py`, which used to leave the style out.

**Cost.** A job fails if an old style of ours cannot be moved, as when it is another user's in a shared folder.

**Attacked.** A tester put a folder, links and a user's own file in the style's place, and tried the longest name. The map was published each time.
