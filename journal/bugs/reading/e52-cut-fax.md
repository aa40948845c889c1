# E52: a fax that was cut at some lengths was counted

Found as we cut a file of each driver once more.

**How it showed.** A CALS file that had lost its last 3% had 406 patches for 439. This was a hole in the fix of [I3](i3-cut-short.md).

**Cause.** libtiff only warns, and in other words if the cut falls elsewhere within a row.

**Fix.** Those warnings are errors too.

**Tests.** `test_e52_*`.

**Cost.** None.

**Second reader.** A tester wrote 160 sound faxes, in each compression and layout. None was refused or miscounted.
