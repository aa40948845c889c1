# L56: a last page of STAC items that links to itself was fetched for ever

Found by a tester of the fix of [T57](t57-more-pages-of-stac.md), which caused it.

**How it showed.** The job never ended if the items had signed addresses.

**Cause.** A page was known again by its whole text.

**Fix.** It is known by its items' ids.

**Tests.** `test_l56_*`.

**Cost.** None.

**Attacked.** A tester read the change and ran the first case again. It held.
Against a server on loopback, a circle of three pages, an empty page that links to itself and a repeated link all ended with every item. Empty pages that go on counting, and a last page whose link has a new token each time, never ended (T75).
