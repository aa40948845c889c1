# F80: STAC items after 50 empty pages under one link were left out

Found by a tester of [T75](t75-endless-stac-pages.md).

**How it showed.** A server kept the place itself, and so gave the same `next` link each time. An item after 60 empty pages was not counted, with no warning.

**Cause.** After 50 pages, an empty page that came again for the same request counted as a circle.

**Fix.** A server's empty page never shows a circle, nor does any page while announced items are due. Such pages end as other idle pages do.

**Test.** `test_f80_*` in `tests/regressions/in_python/test_edited_objects_and_odd_mosaics.py`.

**Cost.** A server whose empty last page links to itself, and which states no number of items, is asked 1,000 times and then refused. Its items must be saved in one file.
