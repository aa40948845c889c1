# T75: pages of STAC items were fetched for ever

Found by a tester of [L56](bug-l56-endless-pages.md).

**How it showed.** `run` never ended if the server gave a new `next` link on every page, also on empty ones. Version 0.2.0 did the same.

**Cause.** Only the same answer to the same request ended the pages.

**Fix.** They also end after 50 pages in a row that are empty, or repeat the last items. The first such page is not enough, since a server that filters late may have items after it.

**Test.** `test_t75_*`.

**Cost.** Such a server is asked 50 times in vain. Items after that many empty pages would be missed; pystac-client stops at the first.
A server that both renews its link and alters its last items on every page is still followed for ever.

**Attacked.** A tester read the change and ran the first case again. It held.
