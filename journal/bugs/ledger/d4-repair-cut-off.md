# D4: three good disks formed no ledger after a repair that was cut off

Found by a tester of the fixes.

**How it showed.** One node had put its note that it goes on alone, and all three were restarted on good disks. Nothing answered for 60 s. The fix of C27 caused this.

**Cause.** The two others stepped back in, saw the note, and stood aside again, over and over. The third never saw both aside at once.

**Fix.** A node looks for such a note before it steps back in, as well as after.

**A second cause.** If the third's own ledger was damaged meanwhile, it kept its note, since its new marks might still be on their way. But it never sent them again.
Now the copy that it founds gets the file `claiming` just before they are sent. While the note stands, nobody has voted. So a node that finds both sends the marks again, and
goes on from the copy. Without that file, or with a damaged copy, it takes the note back.

**Tests.** Both cases of `test_d4_...` in `tests/regressions/ledger/test_cut_off_repairs.py`.

**Cost.** One more file is synced in such a repair.

**Second reader.** Found O22: a disk from an earlier repair that was cut off finished that repair under a later note, and a confirmed import was lost.

**What failed.** At first any note of the node would do. A tester of the fixes brought back a disk with the copy of an earlier repair, which then replaced two good disks, and a confirmed import was lost (O22).
Now `claiming` holds the word of its attempt, and only that note counts. The test is `test_o22_` in `tests/regressions/ledger/test_rare_states.py`.
