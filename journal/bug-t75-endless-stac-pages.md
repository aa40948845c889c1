# T75: pages of STAC items were fetched for ever

Found by a tester of [L56](bug-l56-endless-pages.md).

**How it showed.** `run` never ended if the server gave a new `next` link on every page, also on empty ones. Version 0.2.0 did the same.

**Cause.** Only the same answer to the same request ended the pages.

**Fix.** They also end after 50 pages in a row without a new item. An item is known by its id, collection and place, since the rest may vary.
The first such page is not enough, since a server that filters late may have items after it.
If the last page still links on, nothing can show whether items follow, so the result has a warning that says so.

**Test.** `test_t75_*`.

**Cost.** Such a server is asked 50 times in vain. Items after that many empty pages would be missed; pystac-client stops at the first.
A server that keeps giving new items is followed for as long as it does, since it looks like any large catalogue.

**Attacked.** A tester read the first fix and ran the first case again. It held. But that fix stopped in silence, and still went on for ever if the last items came back altered.

**Attacked.** A tester of the second fix tried 49 empty pages in between, items without ids, and endless pages through an import and beneath a VRT. It held, and the warning reached each result. The test asks for more than before.
Different items that share one id and have no place of their own, which STAC forbids, now end after 50 pages, with the warning.
