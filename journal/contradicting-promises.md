# Promises that the documents contradict or have weakened

The independent review of the promises found these by reading the documents of 7bab56d9. The ids are those of [the list of promises](../tests/promises/README.md). [The last section](#how-each-was-settled) has the verdicts.

## Where documents disagree

| Id | The stronger wording | Against it |
|---|---|---|
| X1 | A job's state "never moves back, whichever node is asked" (reference/api.md, row 6). | reference/limits.md: a job that failed at its deadline in an outage of the store can run again. See also X14. |
| X2 | Without proof, "a cancel, a revocation or a purge takes effect all the same" (operations/recovery.md). | reference/api.md: neither a revocation nor an expiry "can be recorded while a store that is a folder is unmounted". |
| X3 | "Any two with good disks" carry on (explanation/faults.md), and rows 16 and 17. | reference/known-issues.md, V81: the two may answer 503 until the third is started again. |
| X4 | Never lose data that was confirmed as saved (U3), and row 22. | reference/limits.md: after switches between the store and a copy, "data can be confirmed that only the copy has". |
| X5 | While the store is away, "reads go on" (operations/recovery.md), and so do warm queries (32). | explanation/faults.md: reads get 503 if a control node is down too, and so do lists that hold a job which has just ended. |
| X6 | A hostile user at most doubles the others' waits (25), and a client without a token cannot "slow down users" (SECURITY). | explanation/promises.md calls 25 a goal. On 8 cores, reference/limits.md has 4 to 5 times and known-issues.md 3.9; its J61 and B80 have floods that delay or close users' connections. |
| X7 | "Every table" has a row for a class that a region lacks, and "only JSON leaves those rows out" (guide/regions.md). | guide/registers.md: "A farm without forest has no row for forest." |
| X8 | The page starts `change` (guide/page.md, CHANGELOG). | reference/limits.md: it "cannot be started from the web page". |
| X9 | In the map's CRS a region equals `gdal_rasterize` "to the last bit" (guide/regions.md, M8). | CHANGELOG: a centre exactly on an edge of GeoJSON for a map in degrees "may change sides", so one of the two releases differs from it. |
| X10 | "A mask of two values ... is never asked about" (reference/rasters.md). | The same page asks about -9999, and a value named `No data`, "wherever it lies". |
| X11 | Python's `Client` "needs only Python" (guide/python.md), and R on a cluster "needs no program" (guide/r.md). | guide/regions.md: for sites, archives and KML folders they "call the program, even for a job on a cluster"; so do imports. |
| X12 | "Removals, uploads and stamps" are never sent twice (explanation/faults.md). | O19 leaves out stamps. |
| X13 | A former owner stops "within about a second" (27). | explanation/faults.md: in a quiet bucket it looks every ten seconds, though it confirms nothing meanwhile. |

## Weaker than in 6f1dbab0

| Id | The stronger wording, in 6f1dbab0 | Now |
|---|---|---|
| X14 | 6: "A job is pending, done or failed, and never moves back, whichever node is asked." | explanation/promises.md adds "The limits have one exception." |
| X15 | 5: "Each cell counts toward one patch, once"; the brief has "exactly one patch, exactly once". | explanation/promises.md and tests/promises/README.md both except no-data and background, though the latter says that no row may be weakened. |
| X16 | 15: "A token works until it is revoked, and then on no node." SECURITY: "tokens do not expire". | "until it is revoked or has expired". T1 keeps the old words for tokens without an expiry. |
| X17 | M6: "What cannot be measured gets `null` and a warning, as does a projection that distorts areas by over 1%." | The row was rewritten: distortion is stated from 1%, and figures are `null` or refused only over a tenth. |
| X18 | SECURITY: "GeoTIFFs, their side files, polygons and CRSs go to child processes". | Only "polygons that need PROJ or GEOS" do, so a node handles the others itself. |

## How each was settled

| Id | Verdict |
|---|---|
| X1, X14 | Promise 6 has its old words again. G20 breaks it, and is a known issue with a failing test. |
| X2 | The program broke the stronger wording, for cancels and purges too. It is mended as [R401](bugs/security/r401-withdrawals-without-the-folder.md). An expiry is still recorded only once the folder is back, but the token gets 503 from its date on. |
| X3 | V81 is mended. |
| X4 | It stays a limit, since [no program can tell](bugs/backups/v86-stray-writes.md#what-no-program-can-do) such a copy from the store. |
| X5 | The text was too short. A read must not show what two old disks could undo (promises 6 and 13), and those promises come first. recovery.md now names the conditions, as P103 always did. |
| X6 | 25 is a promise again. What breaks it is among the known issues. |
| X7 | P159 and P170 cannot both hold for the file of `--regions-out`. P170 is the one about that file, so it stands, and regions.md names the exception. The file is written in parts, before any worker knows which classes the other regions have. Programs that count a class's rows, to learn how many farms have it, would also become wrong in silence. |
| X8 | limits.md was stale. |
| X9 | Today's program equals `gdal_rasterize`. `cluster/test_centres_on_edges.py` shows that on four maps in degrees, for 300 polygons each, most with their vertices on centres, edges and corners: from a GeoPackage, from GeoJSON, in a job and in a query. |
| X10 | The text was too short. A mask of two values is not asked about for its 0 or 1, but -9999 is no class of a mask. |
| X11 | The guides to Python and R were stale. |
| X12 | O19 is the older and shorter wording. The manual keeps the stronger one. |
| X13 | **Not mended.** Row 27's second and P297's 25 calls a minute cannot both hold for an idle node on a bucket. With clients, or on a folder, it looks every second. An idle one takes up to ten, and confirms nothing meanwhile. |
| X15, X16 | Background and tokens that expire are features. Both rows keep their old meaning for jobs and tokens that use neither. |
| X17 | The new row promises no less. Distortion is still stated from 1%, and figures that were once given with a warning are now `null` or refused. |
| X18 | The text is true: a node never loads those libraries. It reads plain polygons with its own code, which `tests/fuzz/regions.cpp` fuzzes. |
