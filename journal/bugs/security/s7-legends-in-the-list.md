# S7: one user's legends froze every listing of the maps

Found by an outside reviewer of 0.2.0.

**How it showed.** With 1,000 legends of 2,040 keys, anybody's `GET /v1/maps` held the scheduling thread for 7 s.

**Cause.** The list had each map's legend, parsed in time that grows with the square of its keys.

**Fix.** The list leaves legends out. Splicing in their text would have spared the node, but every client would still have had to fetch and parse 40 MB of another user's.

**Tests.** `test_s7_` in `tests/regressions`. It replaces one that timed a listing of 600 maps, and wants no part of a legend in the list.

**Cost.** The API changes: a legend comes only from `GET /v1/maps/NAME`, which is where the page read it already. Python's `maps()` loses that column.

**Second reader.** Gave ten maps the largest legend, ran a job on each and deleted five. No legend showed in the lists of maps, jobs or the trash, which had 6 KB at most.
