# Sets of tiles

A folder of GeoTIFFs is now one map, on one machine and on a cluster.
Workers read each header once in a first pass, and later tasks open only the tiles that they touch.
A second listing at the end names any tile that changed meanwhile.

## The problem

ESA WorldCover is 2,651 files. In 0.1, workers could read only one GeoTIFF. A mosaic needed a VRT, and all of it passed
through the user's machine as an upload.

## Options

Only the last was built, so the others have reasons and no timings.

- **Write a VRT in memory.** GDAL would open the pieces itself, and so bypass our defences against a stranger's file. A VRT
  also accepts overlaps and fractional offsets silently.
- **Let the control node read the headers.** That saves a pass, but the control node would parse thousands of untrusted files.
- **Let workers read them in a first pass.** Each task lists the folder and takes a share, so no task carries the list.

Cells are read by the same `BandReader` as a single file's, and the gaps come from the VRT reader's `view_of`. An R-tree finds
the tiles, because a plan of the planet asks about 445,000 packs several times.

One listing at the end replaces a check on every read, and works alike for folders and S3. It reports a change late.
In a shared folder, we open each name with `O_NOFOLLOW` and give GDAL the descriptor, so a link cannot be swapped in after a check.

## Measurements

All are from a 32-core machine that was busy with other work.

- `run` with a tiny window on 2,651 local tiles of 36,000 x 36,000 cells takes 0.7 s, which includes every header.
- One worker imports and indexes 486 M cells of `typical` land in 11.0 core-seconds from the synthesizer, 10.8 from tiles and
  11.0 from an upload. We expected decoding to matter, but the largest items are the index's `find_links` (15%) and
  `find_touches` (13%).
- A fifth of that time was in the kernel, as the worker returned about 50 MB after each pack and faulted it in again. With
  higher thresholds for `malloc`, page faults fell from 480,000 to about 100,000, and the time from 9.7 to 8.8 core-seconds.
  Peak memory went from 304 to 309 MB (commit "node: a worker keeps the memory that indexing a pack needs").
