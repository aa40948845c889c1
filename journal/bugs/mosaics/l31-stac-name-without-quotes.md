# L31: the wheel counts one page of STAC items under a name without quotes

Found by a tester of the fix of [P20](p20-next-page-of-items.md).

**How it showed.** `STACIT:items.json` gave 200 cells of 300, with no warning.

**Cause.** `open_every_item` finds the file only between quotes, so the pages are not joined.

**Fix.** It is found without them too.

**Tests.** `test_l31_*`.
