# A job with a million vertices

A job with 3,000 districts spent over two seconds in being submitted, and then every worker read all of its polygons.
Now a control node reads them in a fraction of that time, and each task carries only the vertices that matter to it.
No answer changed. On 800 workers the whole wait fell from 20 s to about 2 s, against a target of 1.2 s ([the figures](two-versions.md#an-analysts-day)).

## The problem

`bench/day.py` makes 3,000 districts of 320 vertices, which are 38.6 MB of GeoJSON and 15.4 MB of doubles. On real machines
with Ceph, submitting took 2.25 s, and the target for the whole job is 1.2 s. After that:

- The root read back the object that its own node had just written.
- Every worker read and decoded that one object too. On 800 workers that comes to 12 GB.
- After the last merge, the root wrote the polygons once more, as the result's outlines.
- For a grid, every worker built every square.

The old checks missed this because they use a few polygons, and `bench/regions.py` times only `run`.

## What changed

**Reading.** The text was validated twice by nlohmann's lexer, which converts every number, and then scanned a byte at a time
for each member that was looked up. Now it is validated once without conversions, lookups count brackets 64 bytes at a time, and
features are parsed on up to eight threads. Memory is still independent of whatever else the text holds.

**Checking.** A ring without holes is valid if it is simple, and a tree of boxes proves that in about 40 ms for a million
vertices. GEOS took about 300 ms. It still judges every polygon that has holes or that the proof leaves in doubt, so refusals and
their words are the same. GEOS also read the thread's processor clock, a system call, at each of its interruption points. The
wall clock is now asked first, since a thread's time cannot pass faster.

**Our own clients** send each geometry as WKB in base64, inside the same GeoJSON. So there is still one request format,
and one path for names, CRSs, limits and retries. The body shrinks to 21 MB. Python took 4.2 s of processor time to make the body,
and now takes 0.23 s.

**Tasks.** The control node hands the polygons to the job's root in memory. The stored copy is read only after a takeover, or
if over 64 MiB of later jobs' polygons came while the job was queued. Each lead attaches to each part its subset
(`regions/region_subset.h`). Clipping would move edges by a rounding error, and with them a cell now and then. So we only leave out
vertices whose two edges lie beyond one side of the task, which provably changes no crossing. The root writes the outlines while the
parts run. A task makes only its own squares of a grid, and a square has no polygon.

## Measurements

A local cluster of one control node and eight workers, with a folder as its store and a continent of 3 billion cells. Builds kept
the 32-core machine at a load of 60 to 150, so trust the processor times. Each figure is the least of 3 to 5 runs, in seconds,
before and after the commit "regions, cluster: each task carries only its own polygons, and a job's polygons are read and checked quickly".

| job | submit | control node's processor | workers' processors |
|---|--:|--:|--:|
| 3,000 districts | 2.31, 0.30 | 2.84, 0.63 | 2.33, 1.54 |
| the same in longitude and latitude | not measured, 0.42 | not measured, 0.69 | not measured, 1.44 |
| 48 countries | 0.24, 0.06 | 0.38, 0.12 | 1.42, 1.08 |
| a grid of 133,600 squares | 0.01, 0.02 | 0.80, 0.41 | 7.25, 3.96 |

Other changes landed between the two builds, and may account for part of the workers' gain.
One job of 100,000 circles of 64 vertices took 3.5 s to submit. The control node peaked at 630 MB, and two workers at 92 and 65 MB.

## Options

| Option | Outcome |
|---|---|
| One object in the store for each task | Not built. It puts a write and a read on every level's path, and all 15 MB would still be read. It remains for subsets too large for a queue. |
| zstd on the stored polygons, whose borders are shared | 15.4 MB became 10.7 at 117 MB/s, or 8.6 at 103 MB/s. That is over 0.1 s to save at most 7 MB. Dropped. |
| simdjson | Not tried. It indexes the whole text first, so the sender would again choose how much memory padding takes. |
| GEOS on eight threads, and nothing else | Kept for polygons with holes. It saves no processor time, so a control node with two cores would gain little. |
| Huge pages for the request's body and the result's pages ("api: huge pages for large bodies and pages of results") | Page faults were a fifth of the profile, but the submission took 0.22 to 0.44 s with them and 0.22 to 0.38 s without. Clearing the pages took the time instead. Removed. |
| Merging early at the root | Not built. The root's merges were a few per cent of the control node's profile. |

## Wrong guesses

- We wrote the bracket scan with Highway's static target, and it took 0.56 s. Without compiler flags that target does not use the
  processor's vectors. The compiler's own 16-byte vectors took 0.14 s, and counting whole blocks 0.08 s.
- We expected tasks of a megabyte to pass, as NATS allows that. Our own engine allowed 512 KiB, and the first job stopped its control node.
  The limit is now 5 MiB, of which polygons may take 4.

## What was left

[Regions in a second](regions-in-a-second.md) has since traced and shortened most of these.

- No one step holds up a submission of the districts. Of 0.3 s on a busy machine, receiving took up to 0.10, validating 0.05, finding the features 0.04,
  parsing 0.03, checking and placing 0.03, and storing 0.05. On real machines it has taken from 0.5 to 1.6 s, which we did not trace.
- Polygons in another CRS are still moved on one thread, which adds about 0.1 s for a million vertices.
- `submit` reads a GeoJSON file through OGR, which is slow: converting these districts with `ogr2ogr` took 1.3 s. A GeoPackage is quick.
- The result of a fine grid is large, 69 MB here, and takes 0.2 s or more to download.

## Later: once through NATS, and a shared check

The subsets passed through one lane twice, about 15 MB on each level of the tree, and on real machines a lane has carried only about 45 MB/s.
A lead's subset now goes through the store if it has over 64 KiB, and the root writes up to eight at a time ("analyses: a lead reads its
polygons from the store, so that they cross NATS once"). Those objects stay as long as the result does. Reading ranges of the job's own
object would save that write. We did not build it, since the object would have to be sorted by place, with a checksum for each range.

Checking the syntax was the longest step of a submission that ran on one thread: 65 ms of processor time for the districts. One thread now only finds where each
feature ends, which takes about a fifth of that, and up to eight check the features ("regions: threads share the check of a large GeoJSON text").
