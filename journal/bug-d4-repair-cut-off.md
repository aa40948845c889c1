# D4: three good disks formed no ledger after a repair that was cut off (partly open)

Found by a tester of the fixes.

**How it showed.** One node had put its note that it goes on alone, and all three were restarted on good disks. Nothing answered for 60 s. The fix of C27 caused this.

**Cause.** The two others stepped back in, saw the note, and stood aside again, over and over. The third never saw both aside at once.

**Fix.** A node looks for such a note before it steps back in, as well as after.

**What is left.** If the third's own ledger is damaged meanwhile, it keeps its note, since its new marks may still be on their way to the store. No fix was tried for that.

**Tests.** `test_d4_...` in `tests/regressions/test_cut_off_repairs.py`. Its case `sound` fails without the fix.

**Cost.** None.
