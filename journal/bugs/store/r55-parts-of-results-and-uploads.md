# R55: a copy of the store that lacked a part of a result or an upload passed

Left by the fix of [G21](g21-incomplete-copy.md) and that of [O54](o54-copy-without-uploads.md), and noticed by their developer.

**How it showed.** The copy had a result's folder without its head, or a pending import's side file without the map. The cluster took it.

**Cause.** Only their folders were looked for. Nor were a map's pictures, the later slices of polygons or results in the trash, and a file that was cut short passed.

**Fix.** Each result's head is read, and all that it names is looked for, with its length where that is known (`control/proof/copied_folders.h`). An import records how many bytes its upload had
when it was accepted. The files that it names would not do, since its user may have left one out.

**Tests.** `test_r55_` in `tests/regressions/store/test_unchecked_copies.py`. They fail without the fix.

**Cost.** The first start after a move takes one or two requests for each result, eight at a time on a bucket. At 20 ms each, that is an estimated 4 to 8 minutes for 100,000 results, and changes are refused meanwhile.
A check that is interrupted goes on where it was. Accepting an import from an upload takes a listing, and a job's record has a new field.

**Limits.** No bytes are compared, and nothing records the length of a picture or of the last slice of polygons. An import that 0.2.0 accepted must only have some file.

**Attacked.** A tester moved stores with 52 results of all five analyses, sliced polygons, trash and pending jobs. A missing slice was noticed, and the whole copy was taken. A check of 601 results that took 40 s read each head once.
