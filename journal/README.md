# Journal

Each entry tells of one decision that shaped the system: the problem, the options with their numbers, the choice, and what we
got wrong on the way. It opens with a summary of three lines.

## Read these first

1. [The stored form](stored-form.md), and [the folded index](folds.md) that followed it. Why an imported map is thirty times as fast.
2. [The merge](merge-topology.md). How patches are joined across tiles: a tree beat two rivals.
3. [The cell kernel](kernel.md). How one core labels hundreds of millions of cells a second.
4. [Exact sums](exact-sums.md). Why the last bit of a metric depends on no order and no processor.
5. [Shards](shards.md). How workers keep their own part of a map, and its index. [One list of wanted files](wanted-files.md) says what fills a cache.
6. [The ledger](ledger-and-takeover.md). How a job is acknowledged, and taken over when its node dies.
7. [The fault campaign](fault-campaign.md). What thousands of faults under load did, and did not, break.
8. [Unsafe readers, floats and degrees](unsafe-readers.md). Three ways in which we gave a wrong number with every test passing.

## After 0.2.0

The bugs have a page each, and [an index by subject](bugs/README.md). Beside them stand the [first](checks/promise-check-1.md), the [second](checks/promise-check-2.md), the [third](checks/promise-check-3.md), the [fourth](checks/promise-check-4.md), the [fifth](checks/promise-check-5.md), the [sixth](checks/promise-check-6.md) and the [seventh](checks/promise-check-7.md) check of the promises, [the gaps in our own judge](judge-gaps.md),
[the suite's rare failures](rare-failures.md), [the check of the changed tests](changed-tests.md), [what the checks of reading cost](cost-of-reading-checks.md) and [why FRAGSTATS counts fewer cores](fragstats-cores.md).

[The release of 0.4.0](release-0.4.0.md) has its last checks.

## The other entries

Figures are of the code of their day, and "0.1" is an earlier version that was never published. The manual has
[the present speed](../docs/explanation/performance.md), and [a glossary](../docs/reference/glossary.md). Older entries use some
[older names](older-names.md).

| The census | |
|---|---|
| [One rule for units](units.md) | Which guesses went, why a warp is no longer advised for a small distortion, and six misread values. |
| [Fill, and background](fill.md) | One rule for undeclared padding, tried on 277 outlines. Land that is in no patch. |
| [Fill, and background](fill.md) | Undeclared padding is known by the rim and the hull of the other cells. Land that is in no patch. |
| [Objects in Python and R](objects.md) | A verdict depends only on the object and its own file. The pairs of objects that nothing tells apart. |
| [Many plots from Python and R](many-plots.md) | Shapes and results as columns, and files read by the program. |
| [Small landscapes](small-landscapes.md) | A report as text, and true sizes inside the scan. |
| [One folded index](folds.md) | What can become of each small patch, worked out once. It replaced graphs and chips. |
| [Cheaper folds](cheap-folds.md) | Flat lists, one heap for an import, and jobs that touch fewer pages. Legends of 26 and 44 classes. |
| [Packs that a border cuts](cut-packs.md) | Quicker cells, small folds and chips, raced. Chips came back, for the maps that get small regions. |
| [A pyramid of summaries](pyramid.md) | What is remembered for a reclass, when, and under which key. Chips were raced again, and stay. |
| [Folds for parts of packs](part-folds.md) | An index for districts that keep coming, named by a hash of their cells. |
| [Totals for each class that a job leaves alone](prepared-totals.md) | A hundredth more index, which halves a census under a new legend. |
| [Following a place's patches](following-patches.md) | `mesh_cbc` under a new legend, from the rims of the folds and only as far as the patches reach. |
| [Landmarks](landmarks.md) | `mesh_cbc` for a farm from a few blocks, on workers that hold only some shards. |
| [The census from graphs](graph-census.md) | Exact sums in vectors, and links that do not wait for each other. |
| [One index](one-index.md) | Chips against graphs of small blocks, and against no index. |
| [Core areas, a bit for each cell](cores-by-bits.md) | Erosion on words of bits. |
| [An edge depth in metres is a distance](euclidean-depth.md) | A circle on the ground, on the same words. |
| [A metre is a metre on the ground](true-metres.md) | Cylindrical maps go row by row, and other distortions leave figures empty. |
| [Moving windows](moving-windows.md) | Sliding counts, and patches from two wings that share a column. Beside landschaft. |
| [Cloud-optimised maps](cloud-optimised.md) | The same tiles in another order, one style for every client, and the page as a reader. |
| [Morphology](morphology.md) | Edge or perforation, exactly, from rectangles that overlap. |
| [The patch table](patch-table.md) | Columns of packed bits, straight from the graphs. |
| [The patch table as Parquet](parquet.md) | Row groups from the workers, served as one file by ranges. |
| [One machine's threads](threads.md) | What 32 cores can give, and where `run` lost the rest. |
| [Ranges, thresholds and metres](saying-what-one-means.md) | Where a threshold is applied, and how a length becomes cells. |
| [Declared once](declared-once.md) | Options and outputs are declared by their analysis, and all else follows. |
| [One description](one-description.md) | `run` and the cluster execute the same passes. |
| [One union-find, two seam walks](one-union-find.md) | Which copies paid for themselves. |
| [Medians](medians.md) | Exact, from bounded histograms, mostly in one pass and also by region. |
| [Reading rasters](reading-rasters.md) | Where GDAL is trusted, and where it is not. |
| [One version, or an error](one-version.md) | A file system beneath GDAL, so that no outage or replaced file becomes a number. |
| [A second attack](second-attack.md) | New wrong answers of the old classes, what held, and what is left. |
| [Georeferencing](georeferencing.md) | One function places files and arrays alike, and a result says what it measured. |
| [Synthetic landscapes](synthetic-landscapes.md) | Maps of any size that are as ragged as real ones. |
| [A synthetic series](synthetic-series.md) | Years that differ as real ones do, and a benchmark that asks about them. |

| The cluster | |
|---|---|
| [Stored tables](stored-tables.md) | The totals for every set of classes, so that any legend on a whole map reads a few kB. |
| [Many maps](many-maps.md) | A poll that leaves out the maps, and the quotas that hold an atlas. |
| [The index job](index-job.md) | Where stored indexes lie, and how they are built, withdrawn and collected. |
| [A query is a read](queries.md) | One request with no record, whole or in parts, and several maps as layers. |
| [A query's path through a control node](query-path.md) | A probe of the ledger beside the work, one offloaded step, and text that is copied once. |
| [Remembered answers](remembered-answers.md) | Layers keyed by their whole order, for each account, and pieces that queries share. |
| [A portal's tokens](portal-tokens.md) | One view through which names are found, an expiry by majority, and what `run` gave away. |
| [The Helm chart](kubernetes.md) | Why it is thin, when a pod is ready, and what workers scale by. |
| [Usage](usage.md) | Each user's counts, in one bounded record for each day. |
| [Compressed answers](compressed-answers.md) | Workers compress each layer, and control nodes pass it on as it is. |
| [Admitting queries](query-admission.md) | A backlog that is bounded by its measured time, and what becomes of a query that crashes nodes. |
| [Large queries under load](large-queries.md) | Cheap states pass costly ones, and `mesh_cbc` labels the smaller side of a border. |
| [One dispatcher](one-dispatcher.md) | Every task is pushed to a worker. What each step gained, and what the queues used to do. |
| [Direct dispatch](direct-dispatch.md) | Queries go straight to workers, with credits and hedges. The race against JetStream's queues for jobs. |
| [Dispatch](dispatch.md) | Pools, the number of leaves, and when to ask twice. The baseline's figures. |
| [Caches](caches.md) | The first jobs on a map in release 0.1, and finding the worker that had a leaf. |
| [Bursts](bursts.md) | A burst waited for one pool that owned a city, and not for the brokers. |
| [The engine](engine-lanes.md) | Independent NATS servers. |
| [Overload](overload.md) | Timers that ate a slow cluster, and rates that yield. |
| [Bounded queues](bounded-queues.md) | A crowd of impatient clients, and what a long queue cost the ledger. |
| [Small caches](small-caches.md) | Why caches that could hold one copy of everything still thrashed, and what they keep now. |
| [Corrected imports](corrected-imports.md) | `import --from` copies the unchanged packs, and shares no object. |
| [Cold caches](cold-caches.md) | Workers that were too busy to become quick, the first question, and building an index once. |
| [One cache of ranges](read-through-cache.md) | Blocks, tables and histories are read through memory and a log on disk. The shard loader stays, for its folds. |
| [Saying why a query was slow](slow-queries.md) | Every query is traced, and `--explain` only shows it. |
| [Histories](histories.md) | A place in all its years is one read and one task. |
| [A cold place in three round trips](few-round-trips.md) | A task keeps what it fetched, and reads for all its maps at once. |
| [One cache](one-cache.md) | What the memory keeps, reading single blocks, and any number of maps. |
| [Shared shards](shared-shards.md) | One home for a place in all its years. |
| [Hung reads](hung-reads.md) | Workers that took task after task, and hung on each. |
| [The scheduling rules](scheduling-rules.md) | Each rule, its script, and what happens without it. |
| [Recovery](recovery.md) | The extra wait under each fault, and a node that loses only the store. |
| [Old and empty disks](old-disks.md) | Closing the case in which etcd loses a write. |
| [A full ledger](full-ledger.md) | A share for each user, long requests in the store, and upkeep of etcd. |
| [Control nodes upgrade together](upgrades.md) | Why rolling upgrades went, and how two releases are kept apart. |
| [One ledger owns a store](one-owner.md) | Why a restore has two steps, and how a rehearsal used to delete real data. |
| [A damaged ledger](damaged-ledger.md) | One flipped bit on one control node, and why two members give each answer. |
| [Sharing a control node](sharing-a-node.md) | Memory, threads and sockets, counted for each user. |
| [Group commit](group-commit.md) | What a burst of jobs, and no job at all, cost the control nodes. |
| [Untrusted text](untrusted-text.md) | Names in spreadsheets and on terminals, and what schemathesis found. |
| [A ledger in the store](log-in-the-store.md) | Why etcd stays. |
| [A proof in two steps](two-step-proof.md) | A model of the proof, and a job in seven calls in a row, where it made 17. |
| [The cost at rest](cost-at-rest.md) | What an idle cluster paid its bucket for. |
| [A slow leader and a slow tail](slow-ledger-and-store.md) | Handing the ledger's leadership on, and repeating a bucket's slow calls. |
| [One check of the store](store-check.md) | Reading every object, in place of guessing whether a copy is whole. |
| [Breaking the store check](breaking-the-store-check.md) | Upgrades, take-overs and moves, tried as an operator would, and what gave way. |
| [Deleting needs proof](deleting-needs-proof.md) | Tombstones, the trash, and a store that names its cluster. |
| [Conditional names](conditional-names.md) | Why a late request needs both a receipt and a revision. |
| [Results in parts](results-in-parts.md) | Regions finish by place, and are read in order, a page at a time. |
| [Jobs that are too heavy](heavy-jobs.md) | A meter on each task's memory, and telling a poisonous job from bad luck. |
| [When a job has failed](failure-policy.md) | Reports in place of guesses, and one deadline. |
| [Operations](operations.md) | Watching a cluster, and keeping it from filling up. |

| The proof | |
|---|---|
| [Sharing workers](sharing-workers.md) | The machine is the worker, its pools overlap, and each user has queues of their own. |
| [The planet](planet.md) | Three runs on 800 cores, with 3.4 trillion cells and with the continent, a rule for the number of machines, and the cost model. |
| [Fewer messages](fewer-messages.md) | In a burst a job is one task for each pool, and why merging on each machine lost. |
| [The slowest part](slowest-part.md) | Cities, and not the building of copies, held up the planet and the bursts. |
| [Accounts of processor time](processor-accounts.md) | Whoever has computed much runs at a low priority, on every node; and a lock in malloc. |
| [A hostile user](hostile-user.md) | What one user can still do to the others, and fault tests that had stopped hitting. |
| [Simulation](simulation.md) | Seeds, fuzzers and planted bugs. |
| [The whole suite in one run](one-run.md) | Stages side by side, and what failed only on a busy or a small machine. |
| [Faster builds](faster-builds.md) | Files compiled in groups that cannot see each other's names, and a quicker linker. |
| [Where the time goes](where-the-time-goes.md) | The atlas and the continent against their limits. |
| [The same class in two maps](same-classes.md) | An import records its source's values, and one function compares them. |
| [No code for old programs](old-programs.md) | A running cluster upgrades from the last release, and stored data always opens. |
| [A faster suite](faster-suite.md) | Two phases, how many tests run at once, and the tests that could not fail. |
| [Versions 0.1 and 0.2](two-versions.md) | Every benchmark and target, met or missed. |
| [`run` against two earlier versions](release-timings.md) | Every kind of job on one machine, with one false alarm and one real regression. |
| [What the fixes cost](cost-of-the-fixes.md) | 0.3.0 against 0.2.0: a census, an import, polygons and a burst. |
| [The observatory before any tuning](observatory-baseline.md) | Queries against 0.3.0's jobs, with the targets that they miss, and the plain census. |
| [The observatory after the first tuning](observatory-tuned.md) | The targets met and missed, the workers' profiles, and a wrong guess at the headline's miss. |
| [The observatory on real machines](observatory-on-machines.md) | Five bottlenecks that one machine hid, and every row of the target. |
| [The continent on 800 workers](eight-hundred-machines.md) | Bursts, districts and empty caches all miss their targets, on noisy machines. |
| [A busy worker keeps its heap](busy-heaps.md) | How `malloc_trim` stalled small questions, and a race of three allocators. |
| [What a place costs a worker](small-places.md) | Farms to towns beside their floors, and the caches against 0.3.0. |
| [Measuring the peers](peers.md) | scikit-image, GRASS and Dask, run by run. |
| [Nearest neighbours on bits](measures-on-bits.md) | Planes of bits, a cache of shapes, and what each gained. |
| [The halo on the globe](halo-on-the-globe.md) | Which cells a map in degrees can forget, and who does the upper merges. |
| [Racing landschaft](racing-landschaft.md) | Where the time of every metric went, and what took a third of it away. |
| [Reading it again](reading-it-again.md) | What a read of the whole tree found, with every test green. |
| [The first check of the promises](checks/promise-check-1.md) | The fixes after 0.2.0 under load and faults: seeds, verdicts and five new bugs. |
| [The second check of the promises](checks/promise-check-2.md) | The same on later code: three runs that failed, one death that is not explained, and five new bugs. |
| [The third check of the promises](checks/promise-check-3.md) | The same again, with the rows that had been left out, 120 billion cells, and three new bugs. |
| [The fourth check of the promises](checks/promise-check-4.md) | The same again, with a checker of linearizability, attacks on thirteen fixes, and seven new bugs. |
| [The fifth check of the promises](checks/promise-check-5.md) | The same again, with bad disks on five control nodes, bad caches, cut downloads and floods, and one new bug. |
| [The sixth check of the promises](checks/promise-check-6.md) | The same again, with 1,000 workers and the simulator, part of a sweep, and no new bug. |
| [The seventh check of the promises](checks/promise-check-7.md) | Queries and several maps under load and faults, and a second reading of the fault tests that changed for 0.4. |
| [The eighth check of the promises](checks/promise-check-8.md) | What is remembered, under load and faults; copies of a bucket against the two-step proof; and a second reading of the fault tests. |
| [The ninth check of the promises](checks/promise-check-9.md) | A portal's rights, expiries, usage, temporary keys, cold queries and straying uploads, under load and faults. |
| [The eleventh check of the promises](checks/promise-check-11.md) | Five control nodes with TLS, wrong clocks, and a folder that is slow, full or failing, under load. |

| Further questions | |
|---|---|
| [Regions](regions.md) | Polygons as landscapes of their own. |
| [Maps as they are published](published-maps.md) | Catalogues become lists of tiles, and an exact warp costs half an import more. |
| [Sets of tiles](tile-sets.md) | Thousands of GeoTIFFs as one map, with each header read once. |
| [Trying to break fill, true metres and legends](breaking-the-maps.md) | Clouds that have the padding's value were counted as land. |
| [The wrong answers that were left](last-wrong-answers.md) | More fill is asked about, and what stays a limit looks just like a sound map. |
| [Mosaics](mosaics.md) | Either we place the tiles or GDAL does, and no cell size is guessed. |
| [Files as people save them](files-as-people-save-them.md) | Legends and sites by their columns' titles, rings that touch, and features without names. |
| [The round Earth](round-earth.md) | Polygons in any pair of CRSs, with no rule for any one projection. |
| [Placing a polygon](placing.md) | Each by itself, and without a sandbox if it is in the map's CRS. |
| [Registers](registers.md) | Ten million polygons in pages, picked by name or counted into one table. |
| [Picks from a distant store](far-picks.md) | A pick reads only its own bytes, and holds up no other query. |
| [The bucket's client](bucket-client.md) | One pool for all reads, and a pace that follows a bucket's limit. |
| [A read that waits holds no place](waiting-reads.md) | Four places that a silent bucket filled, and what frees each. |
| [A million vertices](many-polygons.md) | Reading polygons quickly, and sending each task only its own. |
| [Regions in a second](regions-in-a-second.md) | The wait was bytes on one link: compressed results, shared vertices and early merges. |
| [Chips](chips.md) | Small graphs for the inside of a region, and why districts still miss their target. |
| [True areas and core areas](true-areas-and-cores.md) | More sums for each patch. |
| [A measure is one file](measures.md) | States beside the summary, at no cost to other jobs. |
| [Isolation](isolation.md) | Nearest neighbours at any distance, from the outermost cells alone. |
| [Outlines and links](outlines.md) | Corners add up, so polygons need no stitching and no second pass. |
| [Patches joined across gaps](gaps.md) | Each group hides its own cells, so a gap has no limit, even on the ellipsoid. |
| [Buffers and borders](buffers-and-borders.md) | 300,000 discs without polygons, and mesh size from whole patches. |
| [Edits, barriers and masks](edits.md) | Whole numbers make lines watertight, and placed shapes ride on the request. |
| [The patch tree](patch-tree.md) | One stored tree for rankings, the patch at a point, whole areas and largest neighbours. |
| [The antimeridian](antimeridian.md) | One last merge, for a map that goes round the Earth. |
| [The labelled map](labelled-map.md) | The pass back down the tree. |
| [Change between two dates](change.md) | Fates from the least and the greatest link, and a second map in the caches. |
| [Drawing the map](drawing-the-map.md) | 120 billion cells in a browser. |
| [The patch under a click](page-patch.md) | Traced in the browser, and measured by a census. |
| [Finding keys](finding-keys.md) | Roles in place of stored keys, and what else a cloud's buckets demand. |
| [ARM and conda](other-platforms.md) | What another processor and current libraries broke. |
| [Windows](windows.md) | One seam to the system, a wheel that Wine has run, and clients without the program. |
| [The wheel](the-wheel.md) | Which GDAL to ship, and how old a Linux it fits. |
| [Debian 13, R, QGIS and Slurm](other-systems.md) | Four bugs that only a second system showed, and clients that interpret nothing. |
| [Several maps in Python and R](layers-in-clients.md) | What a client adds to a query, and when maps share a command. |

## After 7bab56d9

- [Breaking the fill rule](breaking-the-fill-rule.md)
- [Trying to break the fixes of answers and hangs](breaking-the-fixes-of-answers.md)
- [Breaking the fixes of the clients](breaking-the-fixes-of-clients.md)
- [Breaking the store's fixes](breaking-the-stores-fixes.md)
- [Promises that the documents contradict or have weakened](contradicting-promises.md)
- [The eleventh check of the promises](checks/promise-check-11.md)
- [Tests that had come to ask for less](restored-strictness.md)
- [The independent test of the analyses](testing-the-analyses.md)
- [The independent test of the operator's tools](testing-the-operators-tools.md)
- [Features and speed work that are not shipped](unshipped-0.4.md)
- [The independent test of stopped work](breaking-stopped-work.md)
- [The question about fill, on 620 independent maps](fill-question-on-620-maps.md)
- [The twelfth check of the promises](checks/promise-check-12.md)
- [Faults that strain a busy cluster](strained-clusters.md)
- [The targets for speed on 800 cores](speed-targets.md)
- [The leads about inputs](leads-about-inputs.md)
- [Leads about the store](leads-about-the-store.md)
- [The thirteenth check of the promises](checks/promise-check-13.md)
- [Breaking the last fixes of the clients](breaking-the-last-fixes-of-clients.md)
- [What the fixes of 0.4.0 cost](cost-of-0.4.0.md)
- [A second reading of the four rules](second-reading-0.5.md)
- [The fourteenth check of the promises](checks/promise-check-14.md)
- [The second independent test of the operator's tools in 0.4.0](testing-backups-of-a-running-store.md)
- [The independent test of plain use](testing-plain-use.md)
- [The independent test of the upgrade to 0.4.0](testing-the-upgrade-to-0.4.0.md)
- [Breaking the last fixes of trends and of the page](breaking-the-fixes-of-trends.md)
- [The independent test of the last fixes of nodes in 0.4.0](breaking-the-last-fixes-of-nodes.md)
- [The fifteenth check of the promises](checks/promise-check-15.md)
- [The sixteenth check of the promises](checks/promise-check-16.md)
- [The seventeenth check of the promises](checks/promise-check-17.md)
- [An independent test of the last fixes of inputs](testing-the-fixes-of-inputs.md)
