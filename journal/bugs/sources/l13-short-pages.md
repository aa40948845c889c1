# L13: a listing in short pages that broke off was taken for the whole set of tiles

Found by a tester of the clients and their sources.

**How it showed.** A server gave two keys to a page, and failed every later page. Half of the tiles were counted.

**Cause.** GDAL ends a listing in silence when a page fails, so we compare two listings, in pages of 1,000 and of 997. A server with a lower limit ended both at
one place.

**Fix.** The second listing's pages are shorter than the first listing, and do not divide it. Azure and Swift are now given that length too; that was not tried
on their servers.

**Tests.** `test_l13_*` in `tests/regressions/mosaics/test_listed_tiles.py`. The tester's server ignored `max-keys`, which S3 never exceeds. It now keeps to it, and 0.2.0 still fails.

**What failed.** The tester then broke the listing at its third page, where both listings still ended. GDAL passes on a failed page's answer as a message
for debugging, so we now listen for that too.

**Cost.** One more request for each listing of under 1,000 files.

**Second reader.** Broke later pages off in seven ways. An answer in plain text, in JSON, or in HTML with status 200 still hid tiles (E2).
