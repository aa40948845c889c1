# T75: pages of STAC items were fetched for ever

Found by a tester of [L56](l56-endless-pages.md).

**How it showed.** `run` never ended if the server gave a new `next` link on every page, also on empty ones. Version 0.2.0 did the same.

**Cause.** Only the same answer to the same request ended the pages.

**Fix.** Pages without a new item are followed, since a server that filters late may have items after them. An item is known by its id, collection and place, since the rest may vary.
After 50 such pages in a row they end if the server has stated a number of items, and that many have come. After 1,000 the map is refused, since nothing can show whether items follow.
An empty page that comes again for the same request is no circle, since a server may keep the place itself ([F80](f80-empty-pages-under-one-link.md)).

**Test.** `test_t75_*` in `tests/regressions/in_python/test_edited_objects_and_odd_mosaics.py`.

**Cost.** Such a server is asked 50 or 1,000 times in vain. If it states no number, its items must be saved in one file.
A server that keeps giving new items is followed for as long as it does, since it looks like any large catalogue.

**What failed.** The second fix stopped after 50 pages with a warning, and so gave a census without the items that came later.

**Attacked.** A tester read the first fix and ran the first case again. It held. But that fix stopped in silence, and still went on for ever if the last items came back altered.

**Attacked.** A tester of the second fix tried 49 empty pages in between, items without ids, and endless pages through an import and beneath a VRT. It held, and the warning reached each result. The test asks for more than before.
Different items that share one id and have no place of their own, which STAC forbids, count as nothing new.

**Attacked** by a tester: the new tests of refusal and of late items fail without the third fix. But if the link stays the same, an item after 60 empty pages was still dropped in silence, though the server had announced it (F80).
