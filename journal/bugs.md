# The bugs that were found after 0.2.0

Each page tells how the bug showed, its cause, the fix, its test and its cost. A hole in a fix is often told on that fix's page.
[The README](../README.md#known-issues) lists those that are still open. The letter of an id says only which review found it.

## Reading a raster: damage, formats and no-data

- [I3: a file that was cut short was counted, with the rest as class 0](bug-i3-cut-short.md)
- [I5: the wheel turned negative bytes into class 0, in a VRT from an older GDAL](bug-i5-signed-bytes-in-vrt.md)
- [K3: a flipped bit in a deflated GeoTIFF gave another census](bug-k3-deflate-checksums.md)
- [K8: damage in a stored zip member was counted](bug-k8-stored-zip-member.md)
- [K10: a missing Zarr chunk became class 0](bug-k10-missing-zarr-chunk.md)
- [K17: a netCDF file without coordinates was read upside down](bug-k17-netcdf-rows.md)
- [K18: negative bytes of a classic netCDF file were 256 too high beneath a VRT](bug-k18-netcdf-bytes-in-vrt.md)
- [K22: one passing disk error made a sound netCDF-4 file "not recognized"](bug-k22-hdf5-broken-handle.md)
- [E5: a gzipped ENVI file that was shorter than its header says was padded with class 0](bug-e5-short-gzipped-envi.md)
- [E9: one passing disk error failed a job on a netCDF-4 file, if the command named a pipe](bug-e9-restart-with-streams.md)
- [E20: a setting of GDAL's changed the census](bug-e20-gdals-settings.md)
- [E23: a disk's outage further on in a netCDF file was reported as damage](bug-e23-outage-within-netcdf.md)
- [E24: JPEG tiles in a GeoPackage and lossy JPEG 2000 got no warning](bug-e24-other-jpegs.md)
- [E35, E36, E39, E40: sound maps were refused](bug-e35-refused-without-need.md)
- [E38, P22: lossy LERC, and JPEG beneath a mosaic, got no warning](bug-e38-lossy-lerc.md)
- [E42: a lossy tile among many, or on a server, got no warning](bug-e42-lossy-tiles.md)
- [E52: a fax that was cut at some lengths was counted](bug-e52-cut-fax.md)
- [E83: in a VRT, cells outside a netCDF file's valid range counted as class 0](bug-e83-invalid-cells-beneath-a-vrt.md)
- [F84: a derived subdataset made class 0 of cells outside a valid range](bug-f84-invalid-cells-in-a-derived-subdataset.md)
- [L14: a tar file that was cut short lost its later tiles and side files](bug-l14-tar-cut-short.md)
- [N70, N71, N72: sound maps that the new checks refused, and a refusal that named the wrong file](bug-n70-sound-maps-refused.md)
- [Q3: a float map was refused though it was opened with its mask](bug-q3-masked-floats.md)
- [T59: a GeoTIFF lost its no-data value under two of GDAL's names](bug-t59-no-data-under-another-name.md)
- [X4: the new limits refused legal maps](bug-x4-legal-maps-refused.md)
- [Four unlikely misreadings](bug-small-misreadings.md)

## Side files, and a map's CRS

- [I4: our own advice made a map's areas a million times too large](bug-i4-inherited-unit.md)
- [I19: a damaged world file was not an error](bug-i19-world-file.md)
- [K15: a side file that the server refused with 403 counted as absent](bug-k15-withheld-side-file.md)
- [K19: a map without a CRS got no warning in ENVI and GeoPackage](bug-k19-placeholder-crs.md)
- [K20: the warning about zeros round a clipped map was missing in most jobs](bug-k20-zeros-round-a-clip.md)
- [G90: one group alone is the whole landscape](bug-g90-lone-group.md)
- [E31: a key with a question mark lost its side files](bug-e31-question-mark-in-a-key.md)
- [E32: the CRS in ArcGIS's metadata counted in only one build](bug-e32-arcgis-metadata.md)
- [E33: Debian's build overlooked the CRS of a Zarr array](bug-e33-zarr-crs.md)
- [E34: a side file that failed beneath an inline VRT counted as absent](bug-e34-side-files-that-gdal-fetches.md)
- [E50: a side file that GDAL failed to fetch by itself still counted as absent](bug-e50-side-files-past-our-file-system.md)
- [E54: the tiles of a folder lost the CRS in their ArcGIS metadata](bug-e54-metadata-of-tiles.md)
- [E61: a tile's ArcGIS metadata was missed in another case, and could change unnoticed](bug-e61-listed-metadata-of-tiles.md)
- [F22: a tile's `.AUX.XML` was passed over](bug-f22-endings-in-capitals.md)
- [F26: a setting for one folder hid side files](bug-f26-settings-for-one-folder.md)
- [L9: one web page from a server made a side file count as absent](bug-l9-page-for-a-side-file.md)
- [L19: a world file whose name differed in case was not found](bug-l19-world-file-in-another-case.md)
- [L30: the CRS in ArcGIS's metadata was still overlooked in three cases](bug-l30-metadata-overlooked.md)
- [L32: map.xml outranks map.tif.xml](bug-l32-two-files-of-metadata.md)
- [L33: through vrt://, stale metadata outranked a GeoTIFF's own CRS](bug-l33-stale-metadata-through-vrt.md)
- [L57: a VRT gave all its tiles the CRS in the first tile's metadata](bug-l57-one-tiles-crs-for-all.md)
- [N73: ArcGIS's metadata in an archive was missed if its name differed in case](bug-n73-metadata-in-an-archive.md)
- [P52: the wheel lacked the datum grids](bug-p52-datum-grids-of-the-wheel.md)
- [T53: ArcGIS's metadata was passed over if it was in capitals, damaged or withheld](bug-t53-arcgis-metadata-as-a-side-file.md)
- [U16: a mask whose name differed in case was passed over](bug-u16-side-files-in-another-case.md)
- [Y21: sandboxes ignored `PROJ_AUX_DB`](bug-y21-proj-settings.md)

## Mosaics, VRTs and STAC items

- [K9: a VRT lost a class that was another member's no-data value](bug-k9-vrt-no-data.md)
- [K16: the gaps of a remote VRT that was named .tif became class 0](bug-k16-vrt-named-tif.md)
- [A80, A81: seams between tiles opened again](bug-a80-seams-opened-again.md)
- [A82: an older GDAL left out the sources that it did not know](bug-a82-sources-of-a-newer-gdal.md)
- [C80: a pixel function over a resampled source counted no cell](bug-c80-arguments-of-a-pixel-function.md)
- [C81: tiles a round distance apart got another cell size](bug-c81-exact-cells-taken-for-rounded.md)
- [E1: the gaps of a remote VRT named .tif still became class 0 beneath a warp](bug-e1-vrt-beneath-a-warp.md)
- [E21: a warped VRT changed classes](bug-e21-values-in-a-warp.md)
- [E41: a STAC item whose only map GDAL skips was a gap](bug-e41-stac-item-without-a-map.md)
- [E43: beneath a VRT, a tile index or STAC items were refused unless their name showed what they are](bug-e43-mosaics-of-any-name.md)
- [E53: with Debian's GDAL, an older STAC item did not show through the no-data of a newer one](bug-e53-covered-stac-items.md)
- [E60: a tile index resampled its tiles to the cell size of the first](bug-e60-tile-index-of-two-cell-sizes.md)
- [E62: following the advice of two refusals made class 0 of gaps](bug-e62-advice-that-made-zeros.md)
- [E80: a tile beside the grid of a user's VRT gained a row and a column](bug-e80-tile-beside-the-grid-of-a-vrt.md)
- [E81: tiles whose rounded cell size drifts over a whole mosaic gained or lost columns](bug-e81-tiles-that-drift.md)
- [F20: a STAC item that GDAL could not place was a gap](bug-f20-skipped-stac-assets.md)
- [F21: a warp by the mode merged class 0 into class 1](bug-f21-warp-by-the-mode.md)
- [F74: tiles that touch got a seam of no-data](bug-f74-seams-between-tiles.md)
- [F80: STAC items after 50 empty pages under one link were left out](bug-f80-empty-pages-under-one-link.md)
- [F81: tiles with a coarsely rounded cell size got a seam](bug-f81-seam-at-a-narrow-gap.md)
- [F82: a coarsened map of odd width was refused beneath another VRT](bug-f82-last-cell-of-a-coarser-vrt.md)
- [F83: tiles that overlap and drift gained or lost columns](bug-f83-overlapping-tiles-that-drift.md)
- [I80: an aligned VRT without a no-data value is refused beneath one that resamples it](bug-i80-aligned-vrt-beneath-another.md)
- [I81, I82: a finer VRT showed the slivers that resampled tiles leave of a cell](bug-i81-slivers-beneath-a-finer-vrt.md)
- [I83: a warped VRT is refused for invalid cells that it does not show](bug-i83-cropped-warp-of-a-valid-range.md)
- [J80: a source beside the grid of a pixel function gains a row and a column](bug-j80-tile-beside-the-grid-of-a-pixel-function.md)
- [M90: a result does not say that GDAL computed its cells](bug-m90-computed-cells.md)
- [J81: tiles with a coarsely rounded size in metres lose a column or get a seam](bug-j81-rounded-size-in-metres.md)
- [L31: the wheel counts one page of STAC items under a name without quotes](bug-l31-stac-name-without-quotes.md)
- [L34: pages of STAC items that need a POST or headers are left out](bug-l34-stac-pages-by-post.md)
- [L56: a last page of STAC items that links to itself was fetched for ever](bug-l56-endless-pages.md)
- [M80: a remark in a VRT was taken for an unknown source](bug-m80-remark-taken-for-a-source.md)
- [M81: beneath `vrt://`, an unknown kind of source was still left out](bug-m81-unknown-source-beneath-a-view.md)
- [M83: a rounded size in degrees that drifts by half a cell within one tile](bug-m83-drift-within-one-tile.md)
- [P20: the wheel counted only the first page of STAC items](bug-p20-next-page-of-items.md)
- [Q5: a large warped VRT was counted from a new source of the same name](bug-q5-large-warped-vrt.md)
- [Q71: a tile half a cell off the grid gained a column from its rounded cell size](bug-q71-rounded-tile-half-a-cell-off.md)
- [R81: `VRT://` in capitals got past the checks of a view](bug-r81-view-in-capitals.md)
- [R82: two sound VRTs are refused for an unknown source](bug-r82-needless-refusal-of-a-source.md)
- [T29: a large warped VRT was counted from a new ERDAS source of the same name](bug-t29-sources-in-other-formats.md)
- [T57: later pages of STAC items were lost in three more cases](bug-t57-more-pages-of-stac.md)
- [T75: pages of STAC items were fetched for ever](bug-t75-endless-stac-pages.md)
- [U5: the gaps of a tile index or of STAC items were counted as class 0](bug-u5-other-mosaics.md)
- [U6: only the first 1,000 items of a STAC collection were counted](bug-u6-stac-items.md)
- [U52: STAC items of two cell sizes were resampled to their mean](bug-u52-stac-items-of-two-cell-sizes.md)
- [Y54, B72: a tile beside the grid of its index gained cells](bug-y54-tile-beside-the-grid.md)
- [P21, P23, P24: holes in the fixes of U5, F20 and F26](bug-p21-resampling-of-an-index.md)

## Maps on servers and in buckets

- [K12: a file that changed on a server without ETag or time gave a mixture](bug-k12-server-without-versions.md)
- [K13: a remote member that changed beneath a warp gave a mixture](bug-k13-change-beneath-a-warp.md)
- [K14: answers through /vsicurl/ were not checked](bug-k14-vsicurl-answers.md)
- [E2: a listing that a proxy broke off was taken for the whole set of tiles](bug-e2-broken-listing.md)
- [E3: a Location or a second Date in an answer made its first 16 kB pass for the file](bug-e3-headers-of-one-answer.md)
- [E4: a redirect's ETag passed for the version of a file that had none](bug-e4-redirects-etag.md)
- [F24: the text of a 426 became cells](bug-f24-status-426.md)
- [L10: tiles that a bucket had archived became gaps](bug-l10-archived-tiles.md)
- [L13: a listing in short pages that broke off was taken for the whole set of tiles](bug-l13-short-pages.md)
- [L15: an answer that broke off inside its head passed for a whole, empty one](bug-l15-broken-head.md)
- [N74: a VRT was refused if its server says 400 or 401 for what it lacks](bug-n74-rejected-side-files.md)
- [V1: the range of an answer from a bucket was not checked](bug-v1-range-from-a-bucket.md)

## Regions, windows and the round Earth

- [K24: a polygon in Mollweide got the wrong cells beside a pole](bug-k24-mollweide-at-the-pole.md)
- [N3: buffers lost their cells beside 180°](bug-n3-buffers-across-180.md)
- [N5: a thresholded map of bytes was refused with regions](bug-n5-thresholded-bytes.md)
- [N6: an empty buffer could go without a warning](bug-n6-empty-buffers.md)
- [N7: only 1,000 regions were checked for lying off the map](bug-n7-regions-off-the-map.md)
- [B74: a cluster accepted a `bbox` across 180° of a cylindrical map, and then failed the job](bug-b74-bad-bbox-accepted.md)
- [J21, J22: `run` and `verify` disagreed where a turn is no whole number of columns](bug-j21-turns-in-verify.md)
- [J23: a world grid of half a degree was refused on a map in Mollweide](bug-j23-world-grid.md)
- [L51: a cylindrical map that 0.2.0 imported kept its wrong numbers](bug-l51-earlier-imports.md)
- [L52: a `--bbox` across 180° lost one side of a cylindrical map](bug-l52-bbox-across-180.md)
- [M1: a buffer was displaced if its point lay in a row that a pole cuts short](bug-m1-buffer-at-a-pole.md)
- [M6: a polygon round the world in Robinson's projection lost cells on 180°](bug-m6-robinson.md)
- [N50, N51, N52, N55: cylindrical maps did not go round the Earth as maps in degrees do](bug-n50-cylindrical-maps.md)
- [N61: a world map with its axes swapped did not wrap](bug-n61-columns-round-the-earth.md)
- [P74: on a map that 0.2.0 imported, a `bbox` across 180° is accepted and then fails](bug-p74-bbox-on-an-earlier-record.md)
- [Q8: names like dates were rewritten in GeoJSON lines](bug-q8-sequences-of-features.md)
- [Q10: a key that JSON gave twice lost one of its values](bug-q10-repeated-keys.md)
- [Q55: an import by 0.2.0 of a world map with swapped axes did not wrap](bug-q55-earlier-import-with-swapped-axes.md)
- [Q57: a `--bbox` across 180° loses one side of a map with a rotated pole](bug-q57-bbox-and-a-rotated-pole.md)
- [R52: a world map with a rotated pole did not wrap](bug-r52-rotated-pole-did-not-wrap.md)
- [R53: an import by 0.2.0 in an unusual CRS kept its wrong numbers](bug-r53-earlier-imports-in-unusual-crss.md)
- [T24: an odd record made a file of GeoJSON lose features](bug-t24-odd-records.md)
- [T72: a cluster refused polygons in an azimuthal equidistant CRS](bug-t72-azimuthal-equidistant.md)
- [X71: an earlier job's regions were refused on the same grid, if its CRS had other words](bug-x71-earlier-regions-crs-as-text.md)
- [Z50: a `--bbox` past the edge of a narrow map with a wrong CRS was refused](bug-z50-narrow-map-in-metres.md)

## Metrics and analyses

- [A12: `focal` took nine times the map's size in memory, on a GeoTIFF in strips](bug-a12-focal-on-strips.md)
- [A13: `synth --part` divided by zero](bug-a13-empty-part.md)
- [A15: `focal --stride` was refused on a very large map](bug-a15-stride-on-a-planet.md)
- [A18: near a pole, a link's ends depended on the tiles](bug-a18-links-near-a-pole.md)
- [K11: in degrees, the nearest neighbour was not the nearest](bug-k11-nearest-on-the-ellipsoid.md)
- [N1: medians failed on a world map with a belt](bug-n1-medians-with-a-belt.md)
- [N2: a limit for one tile was applied to whole seams](bug-n2-pairs-on-a-seam.md)
- [N4: `enn` went the long way round](bug-n4-short-way-round.md)
- [N8: on oblong cells, a tie went to the wrong neighbour](bug-n8-ties-on-oblong-cells.md)
- [N9: the deviation of `prox` overflowed beside a pole](bug-n9-prox-overflow.md)
- [M2: enn between two far shores took quadratic time](bug-m2-far-shores.md)
- [M3: the pairs within a radius filled the memory](bug-m3-waiting-links.md)
- [M4: of two mirror images across the equator, enn_id was the higher](bug-m4-mirror-images.md)
- [M5: on a map of over 540 degrees, distances went the long way](bug-m5-several-turns.md)
- [Q22: `enn` seemed to hang on a map that touches a pole](bug-q22-enn-at-a-pole.md)

## Output files

- [A1: `import --to` deleted the user's own files](bug-a1-import-deletes.md)
- [A2: side files replaced other files without `--overwrite`](bug-a2-side-files-replaced.md)
- [A3: `--overwrite` kept the old output's side files](bug-a3-old-side-files.md)
- [A4: a layer that was cut short replaced the good one](bug-a4-full-disk.md)
- [A5: GeoJSON held metres, but read as degrees](bug-a5-geojson-crs.md)
- [A6: a shapefile turned names into question marks](bug-a6-shapefile-names.md)
- [A7: a table on redirected stdout was damaged](bug-a7-table-on-stdout.md)
- [A8: two imports into one folder destroyed each other](bug-a8-two-imports.md)
- [A9: a job that failed had already replaced some outputs](bug-a9-outputs-together.md)
- [A10: a file that appeared during the job was replaced](bug-a10-file-appears.md)
- [A11: `--regions-out` drew a grid on another map](bug-a11-grid-of-another-map.md)
- [A14: a `.fgb` without rows had no bytes](bug-a14-empty-flatgeobuf.md)
- [A16: a full or closed stderr aborted the program](bug-a16-full-stderr.md)
- [A17: a long outline could not be written as GeoJSON](bug-a17-long-geojson.md)
- [A19: a style that the user had edited was replaced](bug-a19-edited-style.md)
- [I17: names that look like dates were rewritten, and Python lost their polygons](bug-i17-names-like-dates.md)
- [I18: side files were replaced unasked or kept, also by Python and R](bug-i18-side-files-in-clients.md)
- [E6: in KML, a link across 180° went round the Earth](bug-e6-links-in-kml.md)
- [E7: a style that the job read as its legend was replaced](bug-e7-legend-beside-the-output.md)
- [E8: a crash within malloc left the hidden folders](bug-e8-crash-within-malloc.md)
- [E10: some formats changed a region's name](bug-e10-values-in-layers.md)
- [E30: a shapefile could lie far from its map](bug-e30-shapefiles-crs.md)
- [E82: a disk that filled under a geodatabase could lose all its tables](bug-e82-disk-that-fills-under-a-geodatabase.md)
- [F23: an output removed its own map's mask](bug-f23-output-removes-a-mask.md)
- [F25: a link that started on 180° went round the Earth in GeoJSON](bug-f25-link-that-starts-on-180.md)
- [N54: `--regions-out` aborted on a full disk](bug-n54-regions-out-on-a-full-disk.md)
- [Q20: `--regions-out` joined metrics to the attributes of a later file](bug-q20-regions-out-read-twice.md)
- [Q72: SQLite took the polygons' `ogc_fid` for its key](bug-q72-ogc-fid-in-sqlite.md)
- [T71: a GeoPackage turned UTM in feet into metres](bug-t71-utm-in-feet.md)
- [T77: a format without nulls had 0 for an undefined metric](bug-t77-zero-for-undefined.md)
- [Y53: a style that finds no room is lost in silence](bug-y53-style-without-room.md)
- [Y72: a style whose rename failed was left out in silence](bug-y72-last-rename-of-a-style.md)
- [Z76: a disk that filled at the wrong moment cost a GeoPackage its old table](bug-z76-disk-that-fills-under-a-geopackage.md)
- [Five suspected bugs of the outputs](bug-suspected-in-outputs.md)

## The ledger: elections, and old or damaged disks

- [C10: the ledger waited for ever if a disk was lost while another node was rejoining](bug-c10-no-voter-left.md)
- [C11 and K2: a job that was acknowledged while the store was away was lost to two old disks](bug-c11-unmarked-job.md)
- [H6: nothing replaced an etcd that never joined](bug-h6-etcd-never-joins.md)
- [B71: a machine that woke replaced its successor's stamp in the ledger](bug-b71-stamp-of-a-woken-machine.md)
- [C27: good disks that returned as the last node went on alone confirmed jobs that were then lost](bug-c27-two-ledgers.md)
- [D4: three good disks formed no ledger after a repair that was cut off](bug-d4-repair-cut-off.md)
- [D50: a machine that woke after it had been replaced made the cluster refuse its own store](bug-d50-stamp-of-a-paused-machine.md)
- [D51: a control node and its clone were in two quorums](bug-d51-cloned-node.md)
- [D81: nodes that start while the store is away keep no true ceiling on elections](bug-d81-ceiling-without-the-store.md)
- [D83: two good disks formed no quorum if one had just rejoined](bug-d83-promotion-not-on-disk.md)
- [G2: a job that ended while the store was away moved back after two old disks](bug-g2-unmarked-ending.md)
- [G20 (a limit): a job that fails at its deadline while the store is away can run again](bug-g20-deadline-in-an-outage.md)
- [G23: a damaged leader's snapshot made the sound member leave](bug-g23-damaged-snapshot.md)
- [G25: a node that had missed very much never caught up](bug-g25-missed-too-much.md)
- [J62: an admin could not remove an unreadable job, token, upload or item of the trash](bug-j62-unreadable-records.md)
- [O72: an old disk that had forgotten only elections lost acknowledged jobs](bug-o72-forgotten-elections.md)
- [P73: only a restore got a cluster past an unreadable `live/clock`](bug-p73-unreadable-clock.md)
- [R25: an etcd that hung was not restarted unless the others had a quorum](bug-r25-mute-etcd.md)
- [R71: an admin could not remove an unreadable record of an ended job or a closed upload](bug-r71-unreadable-ended-job.md)
- [U70: two of five members confirmed each other's stale answers](bug-u70-two-stale-members.md)
- [U71: a sound member that had missed a skip of terms gave up its vote](bug-u71-needless-rejoin.md)
- [U72: an old disk skipped to the same term as a node that was cut off, and jobs were lost](bug-u72-unmarked-skip.md)
- [V70: an old disk could still lose jobs to elections that the store never heard of](bug-v70-terms-that-nobody-noted.md)
- [V75 (open): a flipped counter in the leader can make the sound member leave](bug-v75-counters-of-a-changed-key.md)
- [V80: on a full store, or with worn skips, an old disk could lose jobs to forgotten elections](bug-v80-elections-without-a-ceiling.md)
- [V81: a node that took part in forgotten elections was no half of a quorum](bug-v81-no-quorum-beside-forgotten-terms.md)
- [V83: a sound member whose last term was never marked may give up its vote](bug-v83-rejoin-after-an-unmarked-election.md)
- [Z9: a machine that had been replaced and its successor threw each other out of the ledger](bug-z9-twin-machines.md)

## Backups, restores and take-overs

- [C1: a former ledger deleted the maps and results of the ledger that took over](bug-c1-former-collector.md)
- [C2: a former ledger went on acknowledging jobs, and they were lost](bug-c2-former-ledger.md)
- [C4: a restore was silently undone if the store was put back with it](bug-c4-founding-identity.md)
- [C5 and H2: restoring an older backup destroyed what a newer one needed](bug-c5-hold-after-take-over.md)
- [C6: a rehearsal with a bad backup threw the real control node out](bug-c6-rehearsal-as-a-twin.md)
- [C16: after a restore, revisions repeated](bug-c16-revisions-repeat.md)
- [C17 and O2: after a restore, the trash offered what had been collected](bug-c17-trash-after-a-restore.md)
- [C20: another cluster's backup could take over a store](bug-c20-another-clusters-backup.md)
- [C21: `ledger backup` returned before its name was on the disk](bug-c21-backup-not-synced.md)
- [C26: a restored node answered 409 to `HEAD`](bug-c26-head-in-a-rehearsal.md)
- [B3: after a restore, one unreadable map closed the whole trash](bug-b3-unreadable-trash.md)
- [B73: `restore --from-disk` named a disk that was no better](bug-b73-wrong-better-disk.md)
- [D22: a restore that is refused left the earlier one](bug-d22-refused-restore.md)
- [D23: a left-over restore answered if its node started first](bug-d23-restore-starts-first.md)
- [F51: a left-over restore on a new disk still answered](bug-f51-restore-on-a-new-disk.md)
- [G51: a backup followed a stranger's link](bug-g51-backup-through-a-strangers-link.md)
- [G52: a take-over that was broken off could not be repeated](bug-g52-repeated-take-over.md)
- [G54: a left-over restore of a backup from before a move still answered](bug-g54-backup-from-before-a-move.md)
- [G71: after any take-over, no result could be restored on a full store](bug-g71-new-result-on-a-full-store.md)
- [O1: a young backup lacked the deleted map of its pending job](bug-o1-map-of-a-pending-job.md)
- [O3: a restore from a disk that lagged destroyed acknowledged jobs](bug-o3-lagging-disk.md)
- [O5: a take-over by a cluster of another size left two ledgers owning the store](bug-o5-another-size.md)
- [O7: two backups at once spoiled each other, and `up --store ./s` could not be repeated](bug-o7-repeated-commands.md)
- [O51: `restore --from-disk` took a disk from before the last take-over](bug-o51-disk-from-before-a-take-over.md)
- [O52: after a restore that was refused, a rehearsal served the earlier one](bug-o52-rehearsal-of-an-earlier-restore.md)
- [O53: a former ledger removed a map that its successor had restored from the trash](bug-o53-former-ledger-deletes.md)
- [O56: one object with a strange name blocked every take-over](bug-o56-strange-name-in-the-store.md)
- [O58: a former ledger's nodes stood aside in the names of the new ones](bug-o58-notes-of-a-former-ledger.md)
- [O76: a former ledger showed an import as done after the take-over](bug-o76-end-after-the-take-over.md)
- [O83: after a take-over, an archived result could not be restored](bug-o83-archived-result.md)
- [P71: a take-over overlooked a set of regions that had only a spare](bug-p71-spare-not-kept.md)
- [R20: a restore that was only looked at answered the cluster's clients](bug-r20-leftover-restore.md)
- [R21: `restore --from-disk` took a lagging disk if the better nodes had once stood aside](bug-r21-better-disk-aside.md)
- [R22: a take-over on a full store failed after it had stopped the former ledger](bug-r22-take-over-on-a-full-store.md)
- [R23: after a failed restore, `take-over` used an earlier one](bug-r23-earlier-restore.md)
- [R50: a folder store was emptied whatever had made the notice fail](bug-r50-failed-notice-in-a-folder.md)
- [R51: a former collector on a full store could destroy what its successor had restored](bug-r51-full-store-without-notice.md)
- [V73: a former collector can destroy an archived item that was restored](bug-v73-archived-head-without-a-spare.md)
- [V74: a node whose store turns into a copy can show an end after a take-over](bug-v74-copy-during-a-take-over.md)
- [V82: a former collector of 0.2.0 can destroy an item that its successor restores](bug-v82-former-collector-of-0-2-0.md)
- [V85: a paused collector of 0.2.0 empties a map that was restored](bug-v85-paused-collector-of-0-2-0.md)
- [V86: a write that strays to a copy is confirmed](bug-v86-stray-writes.md)

## The store: proofs, copies and moves

- [C8: one 403 from the store failed an acknowledged job](bug-c8-refused-key.md)
- [C25: a pack that was cut to nothing in a bucket was taken for an outage](bug-c25-empty-object.md)
- [H1 and K1: a control node on a copy of the store confirmed what the real store never got](bug-h1-copy-of-the-store.md)
- [B1: one map that the bucket refused held up the jobs on all others](bug-b1-unreadable-map.md)
- [D57: an incomplete copy of a bucket passed beneath running nodes](bug-d57-incomplete-bucket.md)
- [D80: nodes with endpoints of their own took a restart for a move](bug-d80-restart-taken-for-a-move.md)
- [D84: a node that stayed on the first store did not check it when the others came back](bug-d84-node-that-never-left.md)
- [G4: a worker on a replica that is kept up to date failed large jobs](bug-g4-worker-on-a-replica.md)
- [G21: a copy of the store that was broken off passed for the store](bug-g21-incomplete-copy.md)
- [G22: a write that was under way landed on a folder that covered the store](bug-g22-write-on-a-cover.md)
- [G24: a restarted node removed the stamp that the ledger held, and the cluster refused its own store](bug-g24-proven-stamp-removed.md)
- [H88: the first round of a proof on a slow store was always given up](bug-h88-first-round-on-a-slow-store.md)
- [M82: one node's new endpoint makes the others check a store that never moved](bug-m82-new-endpoint-of-one-node.md)
- [O54: a copy of the store without `uploads/` passed, and pending jobs failed](bug-o54-copy-without-uploads.md)
- [O80: a store that was moved back to where it had once been was not checked](bug-o80-store-moved-back.md)
- [O81: a store that was moved in the same stop as a take-over was not checked](bug-o81-move-after-a-take-over.md)
- [O82: a round of a proof passed an end that was later than its stamp](bug-o82-look-after-the-stamp.md)
- [O84: a copy whose maps might not be read passed for whole](bug-o84-copy-that-may-not-be-read.md)
- [P70: `run` refused a map's folder that had only a spare manifest](bug-p70-run-on-a-spare-manifest.md)
- [Q53: a bucket that throttled every write was taken for full](bug-q53-every-write-throttled.md)
- [R55: a copy of the store that lacked a part of a result or an upload passed](bug-r55-parts-of-results-and-uploads.md)
- [R70: a bucket's replica with the same name and times was not checked](bug-r70-replica-with-the-same-times.md)
- [R80: after a hang that lost a stamp, a node waits long for one that is down](bug-r80-patience-after-a-lost-stamp.md)
- [V71: a bucket's replica behind the same address is not checked](bug-v71-replica-at-the-same-address.md)
- [V84: a copied map or result whose head is archived is not checked](bug-v84-archived-head-of-a-copy.md)
- [Z2: under the documented S3 policy, control nodes could not read what workers wrote](bug-z2-workers-objects.md)
- [Z8: the versioning that the manual advised made every change ever slower](bug-z8-versioned-bucket.md)
- [P72: reads stop while a store's folder is away](bug-p72-reads-without-the-folder.md)

## Upgrades

- [B2: in an upgrade, a node of 0.2.0 failed the jobs on buffers that it took over](bug-b2-buffers-in-an-upgrade.md)
- [B6: during an upgrade, a node of 0.2.0 can still undo a delete](bug-b6-old-node-in-an-upgrade.md)
- [D52: a late request of an older client undid a delete](bug-d52-abandoned-request.md)
- [D82: in the middle of an upgrade, a sound job was called a bad request](bug-d82-early-job-called-wrong.md)
- [F73: a job that waited through the upgrade counted another window](bug-f73-window-of-a-waiting-job.md)
- [G72: a whole store that 0.2.0 had taken over was refused in the upgrade](bug-g72-restored-under-0-2-0.md)
- [P81: in the middle of an upgrade, a node of 0.2.0 could count other ground](bug-p81-job-run-by-020.md)
- [Q73: a window that 0.2.0 admitted in the middle of an upgrade counted other ground](bug-q73-window-admitted-by-020.md)
- [R54: a store that was moved in the same stop as the upgrade was not checked](bug-r54-move-with-the-upgrade.md)
- [V72: a store that 0.2.0 took over is only partly checked if it moves with the upgrade](bug-v72-taken-over-and-moved.md)
- [W54: after pip had replaced the wheel, a node that started anew died](bug-w54-renewal-after-pip.md)
- [Y22: after pip had upgraded the wheel, a running node could start no sandbox](bug-y22-moved-program.md)
- [Z6: in an upgrade, a node of 0.2.0 took a repeated request for another](bug-z6-key-in-an-upgrade.md)

## Requests, names, quotas and the trash

- [C3: a job had a legend that was replaced before it was submitted](bug-c3-stale-legend.md)
- [C18: one user's legends stopped the collection of garbage](bug-c18-many-legends.md)
- [C22 and H3: a request for a free name undid a later delete](bug-c22-free-names.md)
- [C23: repeating the restore of a result gave 404](bug-c23-repeated-restore.md)
- [C24: a new legend on a restored map failed an import](bug-c24-legend-on-a-restored-map.md)
- [B50: a late purge destroyed a result that had been restored](bug-b50-late-purge-of-a-result.md)
- [B51: a late restore undid a newer delete of its name](bug-b51-late-restore.md)
- [B52: an import ignored `if_revision` in its query](bug-b52-query-of-an-import.md)
- [B70: a late copy of an upload's manifest gave another map, or mixed two](bug-b70-late-manifest.md)
- [B75: the key of an import was accepted for a delete](bug-b75-one-key-for-two-changes.md)
- [B76: what a paused node deleted had no time left in the trash](bug-b76-late-delete.md)
- [C28: a late purge gave up a map that had been restored and deleted again](bug-c28-late-purge.md)
- [C29: the repeat of a successful `PUT` of regions could get 429](bug-c29-repeated-regions.md)
- [D2: on a distant bucket, twenty good imports locked their user out of uploads for a day](bug-d2-leaked-uploads.md)
- [D3: a refused `tokens create` left several tokens](bug-d3-leaked-tokens.md)
- [D53: a request that a proxy has held back can undo a delete](bug-d53-request-held-by-a-proxy.md)
- [D56: failed imports added up past their owner's quota](bug-d56-failed-imports-add-up.md)
- [D58: a key that was used again for another revision succeeded, and changed nothing](bug-d58-key-for-another-revision.md)
- [F50: an import that was read just before a pause undid a delete](bug-f50-import-read-before-a-pause.md)
- [G53: the collector removed a map although its notice had been throttled](bug-g53-throttled-notice.md)
- [G70: an item whose head was archived could not be restored](bug-g70-archived-head.md)
- [L8: a key that was used again with the groups in another order gave the first job](bug-l8-key-and-order-of-groups.md)
- [M73: the advice for freeing an upload purged a map from the trash](bug-m73-purge-of-an-import.md)
- [N63, N64: an import that lacked room misreported it](bug-n63-import-without-room.md)
- [O73: one object with a strange name kept a purged map in the store](bug-o73-strange-name-in-a-map.md)
- [P2: after a purge, other control nodes still charged for the result](bug-p2-purge-on-other-nodes.md)
- [R1: an import that had been refused could still run](bug-r1-refused-import-runs.md)

## Jobs that hung, waited or failed

- [C12, H7: a poisonous job crashed a third control node, while its reason said two](bug-c12-third-crash.md)
- [K4: leaves that had hung kept all of their user's turns](bug-k4-hung-leaves.md)
- [K7: a job whose read hung on the control nodes outlasted its deadline](bug-k7-hang-on-control-nodes.md)
- [S9: a GeoTIFF that was slow to open turned off takeovers, and a cancel did not stop it](bug-s9-slow-to-open.md)
- [W2: time in a queue counted against a job after a fault](bug-w2-fault-that-is-over.md)
- [W3: a task that was computing was taken to hang](bug-w3-computing-is-no-hang.md)
- [W4: a job stood still when a busy cluster shrank](bug-w4-pool-that-is-gone.md)
- [W5: one read that hung in a lead's step stopped its whole worker](bug-w5-hung-step.md)
- [B4: on the only control node, a job's own call to the store that hung was never begun again](bug-b4-hung-step-of-a-job.md)
- [B5: waiting for room in a worker's memory counted against a job](bug-b5-queue-for-memory.md)
- [B53: the fault tests' clock jumps also moved a sandbox's processor time](bug-b53-faked-processor-time.md)
- [D5: one call to the store that hung stopped a part of a node for good](bug-d5-hung-calls.md)
- [J20: a node whose reads of maps all hung kept its queue](bug-j20-queue-behind-stuck-jobs.md)
- [P1: a control node that could end no job kept them all while clients used it](bug-p1-unfit-node-keeps-jobs.md)
- [P3: a task never left a pool whose workers had all lost the store](bug-p3-pool-without-store.md)
- [P4: an import failed if only its control node could not reach the source](bug-p4-driver-without-source.md)
- [P25: two submissions that hung stopped a user's jobs with regions for good](bug-p25-hung-submissions.md)
- [P26: a control node whose writes of results hung kept its jobs ever longer](bug-p26-calls-of-dropped-attempts.md)
- [P27: on the only control node, a job waited for minutes after a hang was mended](bug-p27-mended-hang.md)
- [R73: a start that failed turned a clean stop into a death](bug-r73-note-of-a-clean-stop.md)
- [S70: a sound job could reach its deadline while its retry was still held back](bug-s70-deadline-in-a-delay.md)
- [U80: a job fails although the store returned just before its deadline](bug-u80-store-returns-before-the-deadline.md)
- [W10: a task that was repeated on a new thread named no job](bug-w10-crash-on-a-new-thread.md)
- [W12: with a shared cache, an import waited for its indexes](bug-w12-import-builds-indexes.md)
- [W13: threads of the API that hang were not replaced](bug-w13-hung-downloads.md)
- [W22: one odd answer to a job's last write failed the job](bug-w22-last-write.md)
- [W30: a worker's death could count twice against a job](bug-w30-death-counted-twice.md)
- [W51: workers that shared a cache each spent all of its room](bug-w51-shared-cache.md)
- [W52: a cache did not give way to the store on its disk](bug-w52-cache-on-a-full-disk.md)
- [W53: one cached file whose read hung failed a job](bug-w53-hung-cache-file.md)
- [X52: on a full disk, a job could have its workers killed for ever](bug-x52-note-on-a-full-disk.md)
- [X53: a cache whose writes hung stopped every job on a bucket](bug-x53-cache-that-hangs.md)

## Memory, and other limits of a node

- [K5: an upload of 1.5 MB took every worker to 1.6 GB](bug-k5-huge-tile.md)
- [S4: a job that named one map thousands of times took gigabytes](bug-s4-one-map-many-times.md)
- [S5: a radius with many digits filled a control node's memory](bug-s5-long-radius.md)
- [S6: an upload of 4 MiB made a control node fill 8 GB](bug-s6-claimed-strips.md)
- [S10: a tall map in degrees took nodes far past their memory](bug-s10-tall-map.md)
- [S11: a GeoTIFF of 646 bytes made a worker take 8 GB](bug-s11-wide-strips.md)
- [S12: a result was read before its memory was reserved](bug-s12-huge-result-head.md)
- [S13: polygons took 50 times their text](bug-s13-small-polygons.md)
- [S16: a worker's message took 72 times its size](bug-s16-long-lists.md)
- [S17: a long error page filled a worker's memory](bug-s17-long-error-page.md)
- [W1: building one pack's index took up to 1.5 GB](bug-w1-index-memory.md)
- [W6: the roots of a control node had no limit together](bug-w6-memory-of-roots.md)
- [W7: one user's polygons filled a lane, which then dropped everybody's tasks](bug-w7-full-lane.md)
- [W8: the order of its answers decided whether a job fitted in memory](bug-w8-order-of-answers.md)
- [G80: on a busy worker, gaps in the heap still kept a job from running](bug-g80-gaps-on-a-busy-worker.md)
- [J50: leads that waited left no room for their own leaves](bug-j50-leads-starve-leaves.md)
- [J60: the leads above one leaf could leave it no room](bug-j60-leads-above-one-leaf.md)
- [J63: the vertices that another CRS adds were not reserved first](bug-j63-added-vertices.md)
- [J64: an earlier job's regions were read before their memory was reserved](bug-j64-earlier-regions.md)
- [J70: a worker's messages piled up in a control node](bug-j70-backlog-of-messages.md)
- [J71: a worker's unsent answers were on no budget](bug-j71-unsent-answers.md)
- [J73: the buffers that a worker's threads keep were on no budget](bug-j73-buffers-of-threads.md)
- [O8: a large worker ran out of file descriptors](bug-o8-open-files.md)
- [W9: a worker never raised its limit of open files](bug-w9-open-files.md)
- [W11: all the answers to a lead arrived at once, outside its budget](bug-w11-answers-on-their-way.md)
- [W21: polygons in another CRS took more memory than they reserved](bug-w21-polygons-in-another-crs.md)
- [W55: imports that had ended kept 100 MiB each in a worker](bug-w55-sources-of-ended-imports.md)
- [W56: a small upload could fill a worker's TMPDIR, and the file stayed](bug-w56-temporary-copies.md)
- [W80: gaps in a worker's heap kept a job from running for good](bug-w80-heap-in-pieces.md)
- [W81: large leaves stopped each other again and again](bug-w81-leaves-that-stop-each-other.md)
- [X20: a read that hung under a large sandbox kept a worker's memory](bug-x20-hung-sandbox.md)
- [X50: the names on forged reports of damage piled up on a control node](bug-x50-forged-reports-of-damage.md)
- [X51: a control node kept up to 1 GB that its requests had freed](bug-x51-ends-of-heaps.md)
- [Y2: side files of 200 kB took a worker to 4.4 GB](bug-y2-table-of-empty-cells.md)
- [Y20: the sandbox's limit refused a legal folder of tiles](bug-y20-idle-tiles.md)
- [Y23: one user's idle sandbox starved another's import](bug-y23-starved-import.md)

## Hostile input, floods and secrets

- [H8: a hostile user makes the others' slowest waits 3.9 times as long (open)](bug-h8-hostile-waits.md)
- [I1: one upload of 16 kB killed every worker](bug-i1-damaged-header.md)
- [I2: a huge x in Web Mercator hung `run` and a control node's thread](bug-i2-huge-x.md)
- [K6: TLS handshakes without a token slowed every user](bug-k6-handshakes.md)
- [K21: nested XML from an S3 server crashed the program](bug-k21-nested-xml.md)
- [S1: a CRS's authority made a node send out its own files](bug-s1-crs-authority.md)
- [S2: an area of use that begins at 180 degrees crashed a control node](bug-s2-area-of-use.md)
- [S3: a map whose corner is NaN poisoned the ledger](bug-s3-corner-is-nan.md)
- [S7: one user's legends froze every listing of the maps](bug-s7-legends-in-the-list.md)
- [S8, C9: a revoked token could still replace a set of regions](bug-s8-revoked-token.md)
- [S14: the workers' password could delete the queues](bug-s14-reply-subject.md)
- [S15: one message from a worker cut a control node off from the ledger](bug-s15-long-excuse.md)
- [S18: `patchcensus open` showed its token to every user of the machine](bug-s18-token-on-a-command-line.md)
- [S19: the lines of `cluster up` ran a part of the folder's name](bug-s19-folder-name-in-eval.md)
- [B80: a flood of new connections slows users at known addresses (open)](bug-b80-flood-of-connections.md)
- [C30: a revoked token that repeated a key was shown its job](bug-c30-revoked-repeat.md)
- [C31: a revocation turned a 503 into a 401](bug-c31-revoked-during-an-outage.md)
- [J51: false workers kept a control node from its users](bug-j51-false-workers.md)
- [J52: a flood from very many addresses closed users' new connections](bug-j52-flood-from-many-addresses.md)
- [J61: a flood from very many addresses closes a user's first connection from a new one (open)](bug-j61-first-connection-in-a-flood.md)
- [J72: idle strangers closed a burst of connections from a new address](bug-j72-burst-from-a-new-address.md)
- [M71: other users of a machine could read the store and the cache](bug-m71-readable-store-and-cache.md)
- [O75: a cluster on a folder handed out the operator's own AWS keys](bug-o75-operators-own-keys.md)
- [S20: a small GeoTIFF could fill the store](bug-s20-import-past-the-quota.md)
- [S21: GDAL and PROJ handled a stranger's bytes inside a node](bug-s21-libraries-in-the-node.md)
- [S22: lengths in a worker's answer were not checked](bug-s22-lengths-from-a-worker.md)
- [U50: idle strangers closed a burst of connections from a known address](bug-u50-burst-from-a-known-address.md)
- [W50: a flood without a token still closed other users' new connections](bug-w50-silent-connections.md)
- [W70: idle strangers with many connections each still closed a new address's burst](bug-w70-strangers-with-many-connections.md)
- [X1: a file's name could follow the null grid](bug-x1-after-the-null-grid.md)
- [Z5: revoking a token that did not exist could succeed](bug-z5-revoking-nothing.md)
- [A password in an import's URL was shown to every analyst](bug-url-password.md)

## Running nodes: local clusters, systemd and Slurm

- [C7: `cluster up` on a folder that was moved while it ran hung, and cut off the running members' logs](bug-c7-moved-folder.md)
- [C13: a local node whose port was taken while it was down could not start again](bug-c13-taken-port.md)
- [C14: a port that was taken for a moment made a node delete its good ledger](bug-c14-taken-port-costs-a-disk.md)
- [C15: with one damaged disk and one taken port, `cluster up` disowned the two good disks](bug-c15-founding-from-a-damaged-disk.md)
- [C19: `patchcensus open` deleted a user's own cluster](bug-c19-open-removes-a-cluster.md)
- [H4: a control node exited, blaming etcd's version, if its etcd was killed as the node started](bug-h4-killed-version-check.md)
- [D6: a copy of a local cluster took a dead node's ports if the original was paused](bug-d6-copy-of-a-paused-cluster.md)
- [D54: `cluster up` replaced good S3 keys with wrong ones](bug-d54-untried-s3-keys.md)
- [D55: a renewal moved a relative `shared_cache`](bug-d55-relative-cache-in-a-renewal.md)
- [G50: the same `cluster up` was refused the second time behind a link](bug-g50-up-behind-a-link.md)
- [H89: a local cluster's page could be on a port that browsers refuse](bug-h89-port-that-browsers-refuse.md)
- [M70: under systemd, a sandbox that was killed for memory would restart its node](bug-m70-oom-policy.md)
- [M72: the image had no volume for the ledger](bug-m72-no-volume-for-the-ledger.md)
- [O4: a copy of a local cluster took the place of the original's dead node](bug-o4-copied-folder.md)
- [O6: renewing the credentials undid every edited setting](bug-o6-renewal.md)
- [O9: a requeued Slurm job stopped at once](bug-o9-requeued-job.md)
- [O50: another user of a Slurm node could overwrite the submitter's files](bug-o50-slurm-scratch.md)
- [O55: a copy of a local cluster's folder worked on the original's store](bug-o55-copy-on-the-originals-store.md)
- [O57: the operator's commands replaced files that were not theirs](bug-o57-operators-own-files.md)
- [O70: the last task of a Slurm array stopped the clusters of all the others](bug-o70-slurm-array.md)
- [O71: a requeued Slurm job removed the user's own files](bug-o71-requeue-removes-too-much.md)
- [O74: as a container's first process, a command ignored Ctrl-C](bug-o74-first-process-of-a-container.md)
- [R24: a renewal with the first `init`'s options undid an edited setting](bug-r24-set-in-a-renewal.md)
- [R26: `cluster up` kept new ports although it could not move the ledger](bug-r26-ports-without-a-ledger.md)
- [R72: an `init` that failed kept the store for a cluster that never existed](bug-r72-init-keeps-the-store.md)
- [W20: a control node that started anew left two zombies](bug-w20-zombies.md)
- [Z1: raising `task_memory_bytes` as the manual said did nothing](bug-z1-settings-of-workers.md)
- [Z3: with a proxy in the environment, no ledger formed](bug-z3-proxy.md)
- [Z7: `cluster up` ignored new S3 keys](bug-z7-new-s3-keys.md)

## The command line as a client

- [H5: `--wait` gave up after 8 s if the outage began first](bug-h5-wait-through-an-outage.md)
- [D1: the command line could not submit on a store that takes 0.8 s a call](bug-d1-slow-store.md)
- [E22: a client of HTTP/1.0 got a table in chunks](bug-e22-chunks-in-http-1-0.md)
- [T28: behind a proxy that weakens ETags, the command line could not download a table](bug-t28-weak-etags.md)
- [T55: the command line could not send polygons over a slow line](bug-t55-polygons-on-a-slow-line.md)
- [T78: behind a proxy that rewords ETags, the command line could not download a table](bug-t78-reworded-etags.md)
- [Z4: a download that spanned a restore was made of two files](bug-z4-spliced-download.md)
- [Z77: `download` kept the bytes of another version if their answer broke off](bug-z77-broken-range-of-another-version.md)

## The page

- [I10: the page swapped groups that were named by numbers](bug-i10-numbered-groups.md)
- [I11: ◐ beside a left-out class took all the left-out classes](bug-i11-left-out-class.md)
- [I12: the page's form dropped or hid options of the job that it restored](bug-i12-restored-form.md)
- [I13: the page read other regions from a file than the command line](bug-i13-region-files.md)
- [I14: tables gave FRAGSTATS's units under the convention of landscapemetrics](bug-i14-units-of-convention.md)
- [K23: the page could not run a job again that had radii, or cut polygons](bug-k23-regions-of-a-job.md)
- [L4: the page took a file's CRS for another, and missed a GeoPackage's edits](bug-l4-crs-of-dropped-regions.md)
- [L5: the page garbled the names of regions, and merged some](bug-l5-encodings-on-the-page.md)
- [L11: the page showed the result for a set of regions that had been replaced](bug-l11-replaced-set.md)
- [P53: a link to the page could store files, and replace the reader's token](bug-p53-links-to-the-page.md)
- [U7: behind a proxy, the page saved a download that broke off](bug-u7-page-saves-part.md)
- [U8: the page's buffers were not those of `--radii`](bug-u8-page-buffers.md)

## Python

- [I6: Python counted another file than the rasterio dataset](bug-i6-another-file.md)
- [I15: Python counted the cells that an alpha band hides](bug-i15-alpha-in-python.md)
- [I16: Python ignored a `crs` that GDAL cannot parse](bug-i16-unreadable-crs.md)
- [I20: a result from another process had lost its tables and maps](bug-i20-pickled-result.md)
- [A72: `Result.regions` cannot be joined by `region` if the polygons have a column `REGION`](bug-a72-unnamed-index-of-regions.md)
- [E51: Python's save replaced a tile of the job's tile index or STAC items](bug-e51-save-over-a-tile.md)
- [L1: forked processes got the results of each other's jobs](bug-l1-forked-clients.md)
- [L6: groups from a table lost classes](bug-l6-groups-from-a-table.md)
- [L7: three Python calls ended in a foreign or an untrue exception](bug-l7-foreign-exceptions.md)
- [L12: Python gave up on a healthy cluster, or too early](bug-l12-impatient-python.md)
- [L16: on a cluster, Python and R read a file of regions differently from `run`](bug-l16-arcs-on-a-cluster.md)
- [L18: R and Python let an output replace the map's own file](bug-l18-clients-replace-their-map.md)
- [L50: a decoded array lost a class that equals its file's no-data value](bug-l50-decoded-array-edited.md)
- [N56: Python ignored the names of a `window` or a `bbox`](bug-n56-named-tuples.md)
- [N60: Python refused named tuples that used to work](bug-n60-usual-names-of-a-rectangle.md)
- [P50: an array that was coarsened to one row kept its old cell height](bug-p50-coarsened-row.md)
- [P51: Python gave up a download during an outage](bug-p51-download-in-an-outage.md)
- [P54: Python and R could not send polygons through a slow tunnel](bug-p54-polygons-through-a-tunnel.md)
- [Q1: R, and Python on a cluster, counted a file of regions that was cut short](bug-q1-cut-regions.md)
- [Q2: a DataArray whose bands were renamed crashed, or lost its file's mask](bug-q2-renamed-bands.md)
- [Q4: a masked DataArray counted no-data as a class if its file had a mask band too](bug-q4-no-data-beside-a-mask.md)
- [Q6: Python's save replaced the file behind a DataArray](bug-q6-file-of-an-array.md)
- [Q50: a decoded array lost a class when it was given new integers](bug-q50-decoded-array-with-new-integers.md)
- [Q70: Python heeded an `_Unsigned` that a GeoTIFF had only inherited](bug-q70-inherited-unsigned.md)
- [T1: Python on a cluster still counted regions that were cut short, in a zip, a folder or GeoJSON lines](bug-t1-cut-regions-in-archives.md)
- [T2: an array with a type in its encoding lost its file's mask](bug-t2-type-in-the-encoding.md)
- [T20, T21, T22: holes in the fixes of U1, U2 and U3](bug-t20-files-behind-objects.md)
- [T26: Python on a cluster counted a cut shapefile that was named zip:// or /vsizip/](bug-t26-regions-by-any-name.md)
- [T27: Python's save replaced the file behind an array of a WarpedVRT](bug-t27-file-within-a-name.md)
- [T52: a leftover missing_value hid a class once the no-data value was unset](bug-t52-missing-value-without-no-data.md)
- [T54: a netCDF or Zarr file of a computed array lost its CRS](bug-t54-crs-of-a-saved-array.md)
- [T56: a fill value in an array's encoding passed for its file's mask](bug-t56-encoded-fill-value.md)
- [T70: Python gave polygons a guessed datum](bug-t70-guessed-datum-of-polygons.md)
- [T76: Python ignored `_Unsigned` on an array that was not decoded](bug-t76-unsigned-array.md)
- [U2, U3: Python counted a file's gaps and its missing end as class 0](bug-u2-files-behind-arrays.md)
- [U12: with fiona, Python sent part of a file of regions to a cluster](bug-u12-fiona.md)
- [U13, U14, U15: a field in another case, impatience after a job's end, and foreign exceptions](bug-u13-small-faults-of-clients.md)
- [U51: the advice for one coarsened row gave the old wrong area](bug-u51-advice-for-one-row.md)
- [Y71: Python's patient second try lasted only 5 s with urllib3 1.x](bug-y71-patience-on-a-kept-connection.md)
- [Y73: Python and R misread or refused some regions that the command line takes](bug-y73-region-files-in-clients.md)
- [Z72, Z73: Python guessed a file's unit, and R missed its field](bug-z72-regions-in-python-and-r.md)
- [Z74: `Result.regions` cannot be saved as a GeoPackage if the polygons have a column `region`](bug-z74-column-named-region.md)

## R

- [I8: in R, buffers lost their names, and a cluster refused them](bug-i8-buffers-in-r.md)
- [I9: R ignored the names of a `bbox`](bug-i9-named-bbox.md)
- [I21: on oblong cells, `lsm_p_shape` was not that package's](bug-i21-shape-on-oblong-cells.md)
- [A71: R refuses a file of polygons whose field `Name` is blank](bug-a71-blank-names-in-r.md)
- [C82: in R, a map in kilometres still had tiny areas once it was given another CRS](bug-c82-kilometres-and-a-new-crs.md)
- [E37: in R, a window of a map whose rows run north had other cells](bug-e37-windows-of-south-up-maps.md)
- [L3: R lost the names of regions that were not UTF-8](bug-l3-latin-1-names-in-r.md)
- [L17: in R, Ctrl-C neither ended the wait for a job nor cancelled it](bug-l17-interrupts-in-r.md)
- [L53: a stars proxy lost its new CRS or NA_value, and a cropped one its file's mask](bug-l53-more-stars-proxies.md)
- [Q7: R ignored the names of a bbox that was a row of a matrix](bug-q7-bbox-from-a-matrix.md)
- [Q51: R failed on a stars proxy that stacks files](bug-q51-stack-of-stars-proxies.md)
- [T3: R misread a bbox whose columns are X and Y](bug-t3-corners-as-rows.md)
- [T25: R misread a bbox matrix unless its columns were named X and Y](bug-t25-bbox-matrix.md)
- [T40: R missed a repeated key in regions that only GDAL can open](bug-t40-key-twice-in-r.md)
- [T58: R counted the whole file of an indexed stars proxy](bug-t58-stars-proxy.md)
- [T80: R numbered the classes of a categorical stars map from 1](bug-t80-stars-factors.md)
- [T81: in R, a changed map in kilometres had areas a million times too small](bug-t81-kilometres-in-terra.md)
- [T83: R mixed up the cells of a cropped stars map with four dimensions](bug-t83-four-dimensions.md)
- [U1, U4: R counted what terra had made up](bug-u1-changed-spatraster.md)
- [X70: with terra 1.8.29, a changed map whose rows run north was counted upside down](bug-x70-terra-upside-down.md)
- [Y52: R takes a full disk for an outage of the cluster](bug-y52-r-blames-the-cluster.md)
- [Z78: in R, a harmless change to a south-up map mirrored its `window`](bug-z78-window-of-a-changed-south-up-map.md)

## QGIS

- [I7: in QGIS, polygons that shared an id got the metrics of their union](bug-i7-shared-ids.md)
- [A70: QGIS froze while it compared every cell of a map that had not changed](bug-a70-statistics-beside-a-map.md)
- [F70, F71, F72: three regressions of the fixes in QGIS](bug-f70-holes-in-the-qgis-fixes.md)
- [L2: QGIS dropped any option that came as a list](bug-l2-lists-in-qgis.md)
- [L54, N62: QGIS's destinations were not read as QGIS reads them](bug-l54-names-that-qgis-completes.md)
- [L55: in QGIS, a table in SpatiaLite replaced the job's polygons](bug-l55-tables-in-spatialite.md)
- [N53: QGIS's tables were cut short, or replaced by a job that failed](bug-n53-files-of-qgis.md)
- [P80: QGIS missed a new map on a server that had the old length and date](bug-p80-same-length-and-date.md)
- [Q9: QGIS dropped an option whose expression failed, and NumPy's True](bug-q9-failed-expression.md)
- [Q52: a table that QGIS was told to write into a shapefile deleted the polygons](bug-q52-table-in-a-shapefile.md)
- [Q54: QGIS refused to save a table without shapes to SQLite](bug-q54-table-in-sqlite.md)
- [T23: QGIS's tables still destroyed inputs](bug-t23-qgis-replaces-files.md)
- [T50: on a full disk, QGIS's tables were cut short and the algorithm succeeded](bug-t50-tables-of-qgis-on-a-full-disk.md)
- [T51: in QGIS, a table in a GeoPackage replaced the job's polygons, or another output](bug-t51-tables-in-a-geopackage.md)
- [T73: QGIS refused an ASCII grid whose CRS was set in the layer](bug-t73-ascii-grid-in-qgis.md)
- [T74: QGIS still refused most tables in SQLite](bug-t74-sqlite-by-any-name.md)
- [T82: QGIS counted cells that the layer hid, once its side file was gone](bug-t82-side-file-removed.md)
- [U9, U10, U11, Q21: QGIS guessed a class, replaced a map, wrote formulas and dropped options](bug-u9-qgis-tables.md)
- [Y50: `ogr:all.gpkg` in QGIS appends the rows to another table](bug-y50-rows-in-another-table.md)
- [Y51: QGIS counts the new file behind an open layer](bug-y51-replaced-file-of-an-open-layer.md)
- [Y70: most outputs that began with `ogr:` failed in QGIS](bug-y70-one-way-for-qgis-tables.md)
- [Z51: `ogr:all.fgb` in QGIS loses a table's rows](bug-z51-rows-lost-in-flatgeobuf.md)
- [Z52: `ogr:all.sqlite` in QGIS fails if the file is new](bug-z52-new-sqlite-file.md)
- [Z70: QGIS still counted other cells than the layer's](bug-z70-changes-that-the-comparison-missed.md)
- [Z71: QGIS could count the new map on a server while the layer showed the old](bug-z71-map-replaced-on-a-server.md)
- [Z75: QGIS refused polygons in a plain `.sqlite`](bug-z75-polygons-in-sqlite.md)

## Found in 7bab56d9, and in its fixes

- [A browser could show the pictures of an import's earlier run](bug-pictures-after-a-restore.md)
- [A correction's undeclared 0 became a class](bug-zero-in-a-correction.md)
- [A dead node's note let another go on alone](bug-note-of-a-dead-node.md)
- [A local `rank` once failed with a missing tree](bug-missing-tree.md)
- [A member could confirm its own answer](bug-member-that-confirms-itself.md)
- [A101, Q107: drawing edits and barriers was neither priced nor stopped](bug-a101-drawing.md)
- [A102: abandoned queries with a jagged edit held a control node's threads](bug-a102-abandoned-placing.md)
- [A103: a table over many years, with roads, ran nodes out of memory](bug-a103-index-for-each-map.md)
- [A104: a query with barriers on two grids took gigabytes](bug-a104-plan-for-each-map.md)
- [A105: abandoned requests with wide buffers locked everyone out](bug-a105-wide-buffers.md)
- [A106: abandoned queries for `prox` kept the workers busy](bug-a106-neighbour-search.md)
- [A107: a worker kept its last job's barriers beyond its budget](bug-a107-kept-barriers.md)
- [A108: zones with very many holes were refused on a cluster](bug-a108-zones-with-many-holes.md)
- [A109: a named set was ignored beside `points` or `candidates`](bug-a109-two-kinds-of-regions.md)
- [A110, K112: a request that could not succeed was accepted, and failed later](bug-a110-late-refusals.md)
- [A111: 24 reads of one job's request killed a control node](bug-a111-reading-a-request.md)
- [A201: quick queries were refused for their price](bug-a201-overpriced-queries.md)
- [A202: three more ways round the meters of memory](bug-a202-growing-shapes.md)
- [An import failed at once if STS was busy at a node's first search for keys](bug-throttled-first-keys.md)
- [An upload whose node died while opening it used up its user's room](bug-untold-uploads.md)
- [C101: QGIS took selected features in a random order](bug-c101-order-of-a-selection.md)
- [C102, C103: The no-data of a computed array was counted as land](bug-c102-no-data-of-computed-arrays.md)
- [C104: After `xarray.where`, feet and Mercator were taken as metres](bug-c104-emptied-crs.md)
- [C105: A sliced array without coordinates kept its file's geotransform](bug-c105-stale-geotransform.md)
- [C106: A GeoDataFrame's index was dropped from edits and points](bug-c106-fields-in-an-index.md)
- [C107: `--at` dropped a point without a shape](bug-c107-points-without-a-place.md)
- [C108: A category named "No data" was counted in R and xarray](bug-c108-names-of-categories.md)
- [C109: QGIS ignored a tile layer's no-data settings](bug-c109-tiles-layers.md)
- [C110: `band="all"` on a rasterio dataset gave empty tables](bug-c110-all-bands-of-a-dataset.md)
- [C111: A total loss was a gap in R's trend](bug-c111-loss-as-a-gap.md)
- [C112: A change made text of regions' numbers](bug-c112-types-of-regions.md)
- [C113: R refused a sound table of rules](bug-c113-table-of-rules.md)
- [C114: A cube from stackstac lay half a cell off](bug-c114-coordinates-at-corners.md)
- [C201: The land outside a clip still became a class](bug-c201-land-outside-a-clip.md)
- [C202: `copy(data=...)` of a reprojected or clipped array counted no-data](bug-c202-new-cells-on-another-grid.md)
- [C203: A cube from stackstac was half a cell off after a step in rioxarray](bug-c203-stackstac-after-rioxarray.md)
- [C204: A class named "No data" was counted in a masked or warped array](bug-c204-names-after-masking.md)
- [C205: A masked netCDF variable in feet was measured in metres](bug-c205-crs-of-a-masked-variable.md)
- [C206: Years that were only opened and stacked were refused](bug-c206-stacks-of-years.md)
- [C207: A stack of stars maps lost a class](bug-c207-stacks-in-stars.md)
- [C208: an edge depth in cells was another depth in a year with finer cells](bug-c208-sizes-in-cells.md)
- [C209: Plantings stayed locked after a year with another CRS](bug-c209-sketches-and-another-crs.md)
- [C210: A later mask hid an array's loss of no-data](bug-c210-a-later-mask.md)
- [C212: A class that stars had lost went unnoticed after a further step](bug-c212-classes-that-stars-lost.md)
- [C213: In R, files of one name became one layer](bug-c213-layers-of-one-name.md)
- [C214: A cut answer without a length was not asked for again](bug-c214-cut-answers-without-a-length.md)
- [C215: A point got another's name, and two arguments had no clear answer](bug-c215-unclear-arguments.md)
- [C216: Some steps in stars leave no sign that a factor's numbers are lost](bug-c216-steps-that-leave-no-sign.md)
- [C311: `calculate_lsm` refused landscapes whose cells differ](bug-c311-landscapes-of-two-grains.md)
- [C312: R took a size in cells on maps whose cells differ](bug-c312-sizes-in-cells-in-r.md)
- [C321, C322: A warp hid an array's origin](bug-c321-losses-before-a-warp.md)
- [C322: a comparison that was masked as the guide says is refused after a warp](bug-c322-sound-comparisons-refused.md)
- [C323: A renamed stars factor gets wrong classes after a flip (open)](bug-c323-renamed-factors.md)
- [C324: A plain array beside its projection's origin was refused](bug-c324-plain-arrays-round-a-site.md)
- [C332: R's `patch_table` refuses a grid that is the same on both maps](bug-c332-one-grid-at-two-grains-in-r.md)
- [C401: In QGIS, a polygon that is all background had no share of a class](bug-c401-background-in-qgis.md)
- [C402: A layer whose CRS was set in QGIS lost the names in its `.vat.dbf`](bug-c402-arcgis-names-in-qgis.md)
- [C403: In R's trend, a year of only background was a gap, or vanished](bug-c403-years-of-background.md)
- [C411: Numbers that were derived from a stars factor let its positions pass for classes](bug-c411-derived-numbers-clear-a-factor.md)
- [C412: R refused a list of a cluster's maps on more than 8 grids](bug-c412-lists-on-many-grids.md)
- [C413: R does not compare the codes of a cluster's maps that it counts one by one (open)](bug-c413-cluster-maps-counted-apart.md)
- [C414: The clients refuse two sound maps in memory](bug-c414-two-needless-refusals.md)
- [C413: R does not compare the codes of a cluster's maps that it counts one by one](bug-c413-cluster-maps-counted-apart.md)
- [C414: The clients refuse two sound maps in memory (open)](bug-c414-two-needless-refusals.md)
- [C415: The ids of R's `lsm_p_` functions are not those of `patch_map()` (open)](bug-c415-two-kinds-of-patch-ids.md)
- [C416: Numbers that were derived from a stars factor hide that its comparison lost a class](bug-c416-derived-numbers-clear-a-comparison.md)
- [Classes that JPEG made up were counted](bug-lossy-compression.md)
- [Copies that a bucket made were confirmed unread](bug-copies-in-a-bucket.md)
- [E101: on a map of a wide type, edits with groups were refused, and the advice gave a wrong answer](bug-e101-edits-of-wide-maps.md)
- [E102: a mask's undeclared fill was kept by an open range](bug-e102-fill-of-a-mask.md)
- [E103: an edit in a code that the import's `*` had replaced became a new class](bug-e103-edits-in-replaced-codes.md)
- [E104: `submit --invalid skip --regions-out` always failed](bug-e104-skipped-regions.md)
- [E105: a mask's rule was applied to codes that its import had replaced](bug-e105-masks-in-replaced-codes.md)
- [E106: edits and barriers across the antimeridian went the long way](bug-e106-edges-in-doubt.md)
- [E107: barriers that all missed the map were accepted](bug-e107-shapes-round-the-map.md)
- [H102, K104: after a rest, a large cluster left jobs pending](bug-h102-lost-pulls.md)
- [H104: `import --from` burnt tiles into a version that they were not checked against](bug-h104-corrections-of-another-version.md)
- [H105: a good disk among old ones took 140 s to vote](bug-h105-forgotten-entries.md)
- [H201: on a folder whose syncs took over 2 s, no change was ever confirmed](bug-h201-drafts-of-marks.md)
- [H202: one control node that could not read a map failed jobs for good](bug-h202-one-nodes-rights.md)
- [H203: on a full store, one restore made `maps` and `maps delete` fail](bug-h203-list-on-a-full-store.md)
- [H204: one visitor's polygons got a portal's other visitors refused](bug-h204-visitors-polygons.md)
- [H205: a worker whose log had stalled did not reconnect](bug-h205-stalled-log.md)
- [H206: `--mmu-fill neighbour` did not end on a speckled map](bug-h206-forgotten-patches.md)
- [H207: a retry got 404, and its first try then made a job](bug-h207-late-first-try.md)
- [H301: on a busy cluster, silent workers are never dropped, and small jobs wait behind them](bug-h301-silent-workers-stay.md)
- [H302: the syncs of one put count as one silent call](bug-h302-many-slow-syncs.md)
- [H303: identical queries are each computed anew once the first has outrun its price](bug-h303-slow-identical-queries.md)
- [H304: while the store is away, a warm query on `job:ID` fails](bug-h304-regions-of-a-job-without-the-store.md)
- [H305: one visitor's long queries lock out the other visitors' large ones](bug-h305-visitors-large-queries.md)
- [H311: a node that was paused with forgotten entries keeps the ledger down](bug-h311-paused-with-forgotten-entries.md)
- [H312: three good disks of five stay down if one holds forgotten entries](bug-h312-three-good-disks-of-five.md)
- [H313: a name with a link-local IPv6 address could not be reached](bug-h313-link-local-addresses.md)
- [H314: a page on another site cannot send Patchcensus-Try](bug-h314-tries-from-other-sites.md)
- [H315: an earlier year hides that a class was renumbered](bug-h315-codes-of-three-years.md)
- [H316: a node with forgotten entries spoils a sound one, and all three stay down for 90 s](bug-h316-false-acknowledgements.md)
- [H321: a series that was pending in the upgrade counts a saved legend's no-data](bug-h321-pending-series-and-legends.md)
- [H322: pending edits and barriers still go the long way round the Earth after the upgrade](bug-h322-pending-shapes-the-long-way.md)
- [H323: a pending job on a deleted map counts its legend's no-data after the upgrade](bug-h323-pending-on-a-deleted-map.md)
- [H324: a repeat across the upgrade gets 400 though its key has made a job](bug-h324-repeat-with-an-idle-option.md)
- [H325: sound pending jobs fail in the upgrade for an untrue reason](bug-h325-sound-jobs-fail-in-an-upgrade.md)
- [H326: the no-data of a map that 0.3.0 imported becomes a zone](bug-h326-zones-of-an-earlier-import.md)
- [H401: a reader who sees fewer years was told that the map had been replaced](bug-h401-link-with-unseen-years.md)
- [H402: two control nodes on each other's disks did not vote again](bug-h402-exchanged-disks.md)
- [H403: a control node on a copy of another's disk could stop the cluster](bug-h403-copy-of-another-nodes-disk.md)
- [I101: fill round a continuous map was counted under a threshold](bug-i101-fill-round-amounts.md)
- [I102: two inch marks made a table's rows vanish](bug-i102-inch-marks.md)
- [I103: a legend's "Sin datos" made land of the padding](bug-i103-named-padding.md)
- [I104: padding with an unusual value was counted](bug-i104-padding-of-any-value.md)
- [I105: a band named by a year could not be chosen](bug-i105-band-named-by-a-year.md)
- [I106: a descriptor's background was lost under another title](bug-i106-titles-of-a-descriptor.md)
- [I107, U104: a threshold in real units was applied to stored values](bug-i107-threshold-on-a-scaled-band.md)
- [I108: a folder with a half-downloaded tile gave half a map](bug-i108-unready-tiles.md)
- [I201, I209, I211: valid ranges in real units, or with the wrong sign](bug-i201-limits-in-real-units.md)
- [I202, I203, I204, I205, I207: fill that the rule of standing overlooked](bug-i202-fill-within-the-range.md)
- [I206, I210, I212: the check of a scaled band's thresholds missed two routes, and refused R's probe](bug-i206-scale-of-imported-maps.md)
- [I208: a corrected tile that only erases was refused](bug-i208-tile-that-erases.md)
- [I213: islands and coasts were asked about](bug-i213-seas-with-a-late-code.md)
- [I214: workers asked about fill in a map that `run` takes](bug-i214-fill-judged-by-a-leaf.md)
- [I216: padding near the classes was counted round a clip that was not cropped](bug-i216-padding-near-the-classes.md)
- [I217: the undeclared fill of zones became a zone](bug-i217-fill-of-zones.md)
- [I218: cells of over 5 km round a site's origin were taken as metres](bug-i218-coarse-kilometres-round-a-site.md)
- [I219: the advised copy of a netCDF map counted invalid cells](bug-i219-invalid-cells-in-a-copy.md)
- [I220: workers missed a side file such as LAND.TFW](bug-i220-side-files-on-workers.md)
- [I221: a resampled VRT without a no-data value was refused though it had no gap](bug-i221-gapless-vrts.md)
- [I222: signed cells that are marked `_Unsigned` were refused in netCDF-4](bug-i222-unsigned-cells-of-netcdf-4.md)
- [I223: quotes between spaces, and an index among tiles, were refused](bug-i223-needless-refusals-of-files.md)
- [I224: a legend's column `Pixel` was passed over](bug-i224-pixel-column.md)
- [I225: padding on one side, or in the code of a product's sea, was counted](bug-i225-straight-margins.md)
- [I229: a VRT from `gdalbuildvrt -tap -tr` was refused](bug-i229-aligned-vrt.md)
- [I230: `gdal_translate -mask none` did not unmask a file](bug-i230-mask-none.md)
- [I231: long ids were changed, and their regions merged](bug-i231-long-ids.md)
- [I301: zones of a wide type in a VRT are not read as the map is](bug-i301-wide-zones-in-a-mosaic.md)
- [I302: a world raster of zones in Mollweide, Robinson or Goode is refused](bug-i302-zones-of-the-world.md)
- [I311: a VRT that drops its member's mask counts the masked cells as class 0](bug-i311-masks-beneath-a-vrt.md)
- [I312: the advised copy of a VRT of netCDF tiles counts invalid cells, or loses valid ones](bug-i312-advised-copy-of-a-list.md)
- [I313: zones are refused because one on the rim has a number far from the others](bug-i313-sound-zones-refused.md)
- [I314: a tile that gets its scale from a VRT is said to have none](bug-i314-scale-from-a-tiles-vrt.md)
- [I411: a folder of zones with a tile index was counted by the tiles' outlines](bug-i411-index-among-zones.md)
- [I412: GeoJSON with a long number lost the name of its layer](bug-i412-layer-of-quoted-json.md)
- [I413: padding of 0 was counted if the legend calls 0 "Water"](bug-i413-padding-named-water.md)
- [I414: masked cells were counted through a VRT that was made without `-mask none`](bug-i414-vrt-without-its-mask.md)
- [Items expired from the trash while they could not be restored](bug-trash-that-cannot-be-restored.md)
- [K101: a 0 beside three classes of a product was counted](bug-k101-zero-beside-few-classes.md)
- [K103: `import --from` took original codes on a reclassed map of 0.3.0](bug-k103-unrecorded-imports.md)
- [K105: Two control nodes told the workers of different maps for ever](bug-k105-endless-assignments.md)
- [K106: stale listings failed an import](bug-k106-stale-listings.md)
- [K109: a job goes on getting workers killed (open in part)](bug-k109-killed-workers.md)
- [K111: a refused copy of the store was blamed on the ledger, and a byte order mark was refused](bug-k111-words-for-a-copy.md)
- [K116: kilometres round the origin of a map's own projection were taken as metres](bug-k116-kilometres-round-a-site.md)
- [K117: TopoJSON names that look like dates changed](bug-k117-dates-in-topojson.md)
- [K118: cells of one degree from 0, 0 are taken as metres](bug-k118-degrees-from-the-origin.md)
- [K120: fill between the squares of the sample was counted](bug-k120-fill-between-the-squares.md)
- [K121: a rare class that the legend lacks got no warning](bug-k121-rare-class-and-legend.md)
- [K122: overlapping tiles of a VRT hid each other](bug-k122-tiles-that-hide-each-other.md)
- [K125: a side file in another case was missed on a web server](bug-k125-side-file-in-capitals.md)
- [N101, Q101: `mesh_cbc` of a large region was wrong on an imported map](bug-n101-smaller-side.md)
- [N102, E108: `whole_area_ha` held another measure, and `--at` or `--largest` failed](bug-n102-misplaced-column.md)
- [N103: a region that is all background had no rows for the classes](bug-n103-all-background.md)
- [N104: `--regions-out` asked for the `--regions` that was given](bug-n104-regions-on-the-cluster.md)
- [N105: 255 classes and barriers were called more than 255 classes](bug-n105-barriers-among-255-classes.md)
- [N106: `verify --region-table` refused a metric that nobody named](bug-n106-verify-on-a-distorted-map.md)
- [N201: a focal radius gave another window if a cell's sides differed in their last digit](bug-n201-last-digits.md)
- [N202: `--min-area` dropped the patches of exactly that area](bug-n202-least-area.md)
- [N203: a wide circle in degrees lacked cells at its east and west](bug-n203-wide-circles.md)
- [N204: `focal` gave shares of cells where the projection spoils shares](bug-n204-shares-in-wide-windows.md)
- [N205: moving windows on several maps were always refused](bug-n205-focal-on-several-maps.md)
- [N206: Python's `Result.metrics` looked only at the first region](bug-n206-metrics-of-a-result.md)
- [N207: `of_class=False` mapped the whole landscape's metric](bug-n207-the-class-false.md)
- [N208: a scattered region that lay half off the map was `ok`](bug-n208-scattered-regions.md)
- [N209: degrees under `x` and `y` were taken for metres](bug-n209-degrees-as-points.md)
- [N210: `change` compared the codes of a file's sample only](bug-n210-rare-codes-in-a-change.md)
- [N301: any single rule for a code turns off `change`'s check of two imports](bug-n301-a-rule-passes-for-consent.md)
- [N302: `change` compares imports with different thresholds or exchanged codes](bug-n302-two-thresholds.md)
- [N303: with any `--fill`, `change` takes a class that is no-data in the other file](bug-n303-fill-hides-a-lost-class.md)
- [N304: with any `--reclass`, a corrected tile erases the class that it declares as no-data](bug-n304-a-tile-erases-a-class.md)
- [N305: a mask cannot keep the class 0 that its import made](bug-n305-a-masks-new-zero.md)
- [N306: `--mmu-fill CLASS` is taken on maps that name that class differently](bug-n306-mmu-fill-in-a-series.md)
- [N311: `focal` refuses shares in a window of 3 cells on a Robinson or Winkel map of the world](bug-n311-small-windows-on-world-maps.md)
- [N312: a region of overlapping features is `ok` though over a tenth of it is off the map](bug-n312-overlapping-features-off-the-map.md)
- [N313: a region that leaves a sinusoidal map across 180 degrees is `ok`](bug-n313-regions-beyond-the-seam.md)
- [N314: sizes in cells on several maps go by a cylindrical map's own metres, and not those on the ground](bug-n314-cells-of-cylindrical-maps.md)
- [N315: a focal circle stops at the side of a map that is a little short of 360 degrees](bug-n315-circles-across-a-gap.md)
- [N316: a raster of counties from two states is refused as holding fill](bug-n316-zones-from-two-states.md)
- [N317: a cluster accepts a moving window that is too wide for the projection, and the job then fails](bug-n317-wide-windows-at-submission.md)
- [N321: a region of many overlapping features gets a wrong `partly_off` status](bug-n321-many-overlapping-features.md)
- [N322: the no-data of zones that were cast to another type becomes a region](bug-n322-cast-no-data-of-zones.md)
- [N323: a legend's count of cells, titled `Pixel`, is taken for its classes](bug-n323-legends-with-pixel-counts.md)
- [N324: `focal` no longer judges its windows near the edge of the Earth](bug-n324-windows-near-the-earths-edge.md)
- [N325: tiles that get their scale from a VRT of their list are said to have none](bug-n325-scale-from-a-lists-vrt.md)
- [N326: `focal` underrates the distortion of small windows at the very edge of the Earth](bug-n326-small-windows-at-the-earths-edge.md)
- [N401: on a rotated map, a patch's `bbox` was too large](bug-n401-bbox-on-a-rotated-map.md)
- [N411: `focal` refused shares on equal-area maps that reach a pole](bug-n411-equal-area-maps-at-a-pole.md)
- [N412: the summaries of `bbox` changed, but not the format's number](bug-n412-format-of-boxes.md)
- [O101: a token never expired if control nodes of 0.3.0 made it](bug-o101-ignored-expiry.md)
- [O102: back on 0.3.0, a pending `import --from` was done with a wrong map](bug-o102-misread-by-0.3.0.md)
- [O103: a large set that 0.3.0 had restored crashed a control node](bug-o103-set-that-lost-its-flag.md)
- [O104: an expired token worked again after a restore](bug-o104-expired-tokens-return.md)
- [O105: after a restore, the collector removed a map whose import was pending in the upgrade](bug-o105-kept-under-another-name.md)
- [O106: deleting a map with a legend failed a pending `import --from`](bug-o106-legend-of-a-deleted-map.md)
- [O107: a purged set could stay in the store for good](bug-o107-purged-set-stays.md)
- [O201: a host's name led to another control node](bug-o201-names-that-lag.md)
- [O202: a former address was used for a minute](bug-o202-cached-addresses.md)
- [O203: after a restore, an expired result got no new term in the trash](bug-o203-term-of-an-expired-result.md)
- [O204: lowering `collect_every_seconds` made results expire early](bug-o204-shorter-steps.md)
- [O205: a slow name server stopped the cluster](bug-o205-slow-name-server.md)
- [O206: `labels`, `download` and R began a broken download afresh](bug-o206-downloads-begun-afresh.md)
- [O207: R reported a damaged output as an outage](bug-o207-damage-in-r.md)
- [O208: `store check` left out several kinds of object](bug-o208-kinds-that-were-not-checked.md)
- [O209: after a restore, a map in the trash that lacked an object was given up in silence](bug-o209-trash-given-up.md)
- [O210: `cluster up` gave up during a sound restore](bug-o210-impatient-cluster-up.md)
- [O211: a local cluster's roster lost a change](bug-o211-lost-change-of-the-roster.md)
- [O301: a job that was pending in the upgrade ends as done with a wrong number](bug-o301-pending-in-an-upgrade.md)
- [O302: once the new package is installed, a running 7bab56d9 cannot be backed up](bug-o302-backup-before-the-restart.md)
- [O303: `ledger backup --overwrite` replaces the file of its own `--config`](bug-o303-backup-over-its-config.md)
- [O304: a map that 0.3.0 imported with a legend counts that legend's no-data](bug-o304-legends-of-earlier-imports.md)
- [O305: Python and R called a damaged large result an outage](bug-o305-damaged-large-results.md)
- [O306: `trash purge` failed for its own purge](bug-o306-purge-without-an-answer.md)
- [O307: an interrupted backup leaves a partial file and the node's private keys](bug-o307-interrupted-backups.md)
- [O308: `store check` misses a result's polygons on any grid but the first](bug-o308-unchecked-further-grids.md)
- [O309: a plain job on a map of 0.3.0 was accepted, and then failed with a question](bug-o309-plain-job-on-an-earlier-import.md)
- [O401: a cancelled Slurm job could leave its store and credentials](bug-o401-cancelled-slurm-job.md)
- [O402: an interrupted `import` kept its upload for a day](bug-o402-interrupted-upload.md)
- [O403: under Slurm, a node that crashed stayed down and lost its ledger](bug-o403-crashes-under-slurm.md)
- [O404: `pip install` kept the program of 7bab56d9](bug-o404-pip-keeps-an-earlier-build.md)
- [Q102: `change` read the later map by the earlier one's legend](bug-q102-legends-of-two-dates.md)
- [Q103: three analyses, masks and zones counted a saved legend's no-data](bug-q103-saved-legends.md)
- [Q104, H101: `job:ID` ended with the job's old map](bug-q104-regions-of-an-earlier-job.md)
- [Q105: `job:ID` was refused on the job's own maps](bug-q105-regions-on-several-grids.md)
- [Q106, H103: while the store was away, a query on a whole stored set failed](bug-q106-whole-sets.md)
- [Q202: a mask without a CRS kept another place in a year with another CRS](bug-q202-mask-without-a-crs.md)
- [Q203: an anchored grid was refused with the advice to give what was given](bug-q203-advice-for-grids.md)
- [Q204: `--mmu-fill neighbour` did not end where equal small patches form long chains](bug-q204-chains-of-small-patches.md)
- [Q205: a job with too many polygons as barriers got advice that could not help](bug-q205-advice-for-barriers.md)
- [Q206: a cancel did not stop the sieve](bug-q206-cancelled-sieve.md)
- [R301: Python and R had their own check of maps that they count one by one](bug-r301-copies-of-a-check.md)
- [R302: `--geoparquet` beside a CSV table was ignored](bug-r302-geoparquet-beside-csv.md)
- [R303: an island is asked about, though its legend names the sea](bug-r303-named-sea.md)
- [R304: a VRT of netCDF-4 with `_Unsigned` cells was refused](bug-r304-unsigned-cells-in-a-list.md)
- [R305: a warp to another CRS was refused for invalid cells that it does not show](bug-r305-warp-of-valid-cells.md)
- [R306: zones in a folder of tiles are refused](bug-r306-zones-in-a-folder.md)
- [R307: a lost answer left a second token](bug-r307-token-whose-answer-is-lost.md)
- [R309: on a full store, Python and the page got no list of maps](bug-r309-lists-on-a-full-store.md)
- [R310: two visitors' long queries held up the other visitors' large ones](bug-r310-two-long-visitors.md)
- [R401: a revoked token went on working while the store's folder was away](bug-r401-withdrawals-without-the-folder.md)
- [R404: pending jobs that run after an upgrade, although they would now be refused](bug-r404-pending-jobs-that-still-run.md)
- [R405: a former ledger gave the wrong reason for stopping](bug-r405-take-over-in-the-middle-of-a-look.md)
- [S101, K102: on a bucket, `import --from` confirmed a map with a damaged pack](bug-s101-damaged-pack-copied.md)
- [S102: a side file that seemed absent for a moment was left out for good](bug-s102-side-file-absent-for-a-moment.md)
- [S103: a control node with a wrong clock failed imports from a bucket](bug-s103-wrong-clock.md)
- [S104: a 400 that means "try again" failed an import](bug-s104-400-that-passes.md)
- [S105, S209, S206: keys that are still valid stop serving while their renewal fails](bug-s105-valid-keys.md)
- [S106: the collector never finished with a folder that had a marker](bug-s106-markers-of-folders.md)
- [S107: `init --renew` undid edits of the store's settings](bug-s107-renewal-undid-edits.md)
- [S108, K107: a `credential_process` that hung was blamed on a mount](bug-s108-hung-credential-process.md)
- [S109: one object that always got 500 hid all losses from `store check`](bug-s109-one-failing-object.md)
- [S110: on a Ceph that encrypts, jobs with regions failed, and a restored cluster lost its trash](bug-s110-buckets-that-cannot-copy.md)
- [S111: the remedy for a full ledger did nothing for a week](bug-s111-remedy-for-a-full-ledger.md)
- [S112: the Slurm script failed in a folder with `%` in its name](bug-s112-percent-in-a-folder.md)
- [S201: an item that lacked objects could not be purged](bug-s201-purge-of-an-incomplete-item.md)
- [S202: back on 0.3.0, a pending import with `--fill` counted its fill](bug-s202-pending-fill.md)
- [S203: a token did not expire while the store's folder was away](bug-s203-expiry-in-an-outage.md)
- [S204: an item of the trash whose whole folder a copy lacked was given up in silence](bug-s204-folder-that-a-copy-lacks.md)
- [S205: `store check` blamed the wrong object of a large set that 0.3.0 had restored](bug-s205-set-restored-by-0-3-0.md)
- [S207: an import failed with the former error of a `credential_process`](bug-s207-former-error.md)
- [S208: an object with a key of over 1,016 bytes could not be imported](bug-s208-long-keys.md)
- [S210: back on 0.3.0, `jobs` failed if a job had been pending in the upgrade](bug-s210-unlisted-jobs.md)
- [S311: an item expires from the trash, and is collected, while a bucket that takes no writes lets nobody restore it](bug-s311-trash-without-writes.md)
- [S311: items expired from the trash while a bucket took no writes](bug-s311-store-without-writes.md)
- [S312, S313: what was duly collected since a backup was called a loss](bug-s312-collected-since-a-backup.md)
- [S312: after a restore, a long request that was duly collected is called a loss, and a whole copy of the store is refused](bug-s312-collected-request.md)
- [S313: after a restore, an expired result that was duly collected is called a loss, and a whole copy of the store is refused](bug-s313-collected-result.md)
- [S314: with three control nodes, a damaged picture kept a map from being restored as a copy](bug-s314-copy-without-a-picture.md)
- [S314: with three control nodes, one damaged picture keeps a map from being restored as a copy](bug-s314-damaged-picture.md)
- [S315: Behind a proxy that compresses, one break failed a download](bug-s315-downloads-behind-a-compressor.md)
- [S316: `result` does not ask again for a cut result of a grid that has no length](bug-s316-cut-result.md)
- [S411: `tokens revoke` and `trash purge` sent nothing while the store's folder was away](bug-s411-commands-without-the-folder.md)
- [S412: the receipts of tokens could fill the ledger](bug-s412-receipts-of-tokens.md)
- [S413: a refusal that was cut off was not asked for again](bug-s413-cut-refusal.md)
- [S414: a repair of counters stalled the ledger for over a minute](bug-s414-stalled-repair.md)
- [S421: imports that differ only in their `*` showed a false change](bug-s421-stars-that-differ.md)
- [S422: a trend joined a code although one import lacked one of its rules](bug-s422-rule-that-one-import-lacks.md)
- [S423: a legend of colours still lifts the refusal of conflicting saved names](bug-s423-colours-and-saved-names.md)
- [S424: a sound trend of WorldCover and NLCD was refused](bug-s424-products-that-share-a-code.md)
- [S425: two exchanged disks stopped the cluster if the third node was behind](bug-s425-exchanged-disks-and-a-node-behind.md)
- [S426: an import that was interrupted in its upload still replaced the map](bug-s426-import-after-an-interrupt.md)
- [Some options were passed over in silence, and some jobs were accepted only to fail](bug-idle-options.md)
- [T101: a unit test of the shared memory limit failed by chance](bug-t101-race-in-a-test-of-memory.md)
- [T102: the tests' S3 server now and then did not start](bug-t102-ceph-that-did-not-start.md)
- [T103: the other tests that came and went](bug-t103-tests-that-come-and-go.md)
- [U101: netCDF in the form of ESA CCI was read as all no-data](bug-u101-unsigned-netcdf.md)
- [U102, C115: `change` paired codes that the two maps name differently](bug-u102-names-of-two-dates.md)
- [U103: tiles that name a code differently were joined](bug-u103-names-of-tiles.md)
- [U105: a mask's rule that named its no-data value kept none of those cells](bug-u105-rule-that-names-no-data.md)
- [U106: a part of a GeoJSON shape that lacked brackets was dropped](bug-u106-missing-brackets.md)
- [U107: a map and its copy did not lie on the same grid](bug-u107-order-of-axes.md)
- [U109, U108: zones were not read as maps are](bug-u109-zones-and-the-reader-of-maps.md)
- [U110: a VRT joined tiles that name a code differently](bug-u110-names-in-a-vrt.md)
- [W101: Compare paired unrelated classes by their codes](bug-w101-false-pairs.md)
- [W102: A moving window dropped the form's circle, edits, mask and mapping unit](bug-w102-dropped-options.md)
- [W103: After Sign out, another tab still showed a private result](bug-w103-other-tabs.md)
- [W104: A moving window or a change ran on a replaced map](bug-w104-replaced-maps.md)
- [W105: A dead control node was shown as up](bug-w105-dead-node-up.md)
- [W106: The page sent cells to years that have another grid](bug-w106-the-pages-places.md)
- [W106: a window counted another place in a year that has another grid](bug-w106-one-place.md)
- [W107: Changing a class rewrote the rules for other years' classes](bug-w107-rules-of-other-years.md)
- [W108: With a road drawn, the patch card showed only an error](bug-w108-card-beside-a-road.md)
- [W109: Fourteen plantings were lost on Back](bug-w109-lost-plantings.md)
- [W110: A total loss was a gap in the page's trend](bug-w110-loss-as-a-gap.md)
- [W111: The patch card named the wrong class after a mapping unit](bug-w111-cards-class.md)
- [W112: A link did not notice a replaced mask](bug-w112-replaced-mask.md)
- [W113: Five smaller faults in drawing](bug-w113-faults-in-drawing.md)
- [W401: Changing a colour in the page's legend made a class of its no-data](bug-w401-edited-legend.md)
- [W402, W403, R403, W411: the page mixed a result with a newer mask or set](bug-w402-replaced-masks-and-sets.md)
- [W404, R402: Compare paired unrelated codes](bug-w404-pairs-of-bare-codes.md)
- [W405: six smaller faults of the page](bug-w405-smaller-faults-of-the-page.md)
- [W406: a `.vat.dbf` that was dropped with its map was ignored](bug-w406-dropped-attribute-table.md)
- [W407: the patch card showed only an error](bug-w407-cards-with-only-an-error.md)
- [W412: a job's card uses a legend that was saved later](bug-w412-legends-saved-later.md)
- [W413: a new colour made a class of another year's no-data](bug-w413-legends-of-other-years.md)
- [W414: a series lacked the year that had a second edition](bug-w414-second-editions.md)
- [W415: a legend of colours lifted the refusal of conflicting names](bug-w415-legends-of-colours.md)
- [W416: Compare pairs two products' codes if a map is gone and its job had few classes](bug-w416-few-classes-of-a-deleted-map.md)
- [I501: a VRT lost the names of its tiles' classes](bug-i501-names-beneath-a-vrt.md)
- [I502: zones ignored `--region-layer`](bug-i502-layer-of-zones.md)
- [I503: the wheel read no `.xlsx` or `.ods`](bug-i503-sheets-in-the-wheel.md)
- [I504: the conda package could be installed with libraries that crash it](bug-i504-two-libtiffs.md)
- [I505: a VRT lacks the names that only a later tile on a server has](bug-i505-names-of-remote-tiles.md)
- [N501: an edit with a group's number went into another group](bug-n501-edit-with-a-groups-number.md)
- [N502: a mask's open range of imported codes was refused](bug-n502-open-range-of-imported-codes.md)
- [N503: a row of a GeoDataFrame as regions raised AttributeError](bug-n503-row-as-regions.md)
- [N504: Python refused a table of regions for a dict of maps, or for arrays](bug-n504-table-of-named-maps.md)
- [N505: a local projection in kilometres got no areas](bug-n505-local-projection-in-kilometres.md)
- [O501: a backup of a running store was taken for a store of 0.2.0](bug-o501-backup-taken-for-0-2-0.md)
- [O503: empty disks founded a new ledger on a backup of the store](bug-o503-new-ledger-on-a-backup.md)
- [B502: a trend joined the codes of imports whose ranges differed, if those ended at 100](bug-b502-ranges-that-end-at-100.md)
- [B503: a metric of patches made R's trend join the codes of any imports](bug-b503-patch-metrics-hid-unlike-classes.md)
- [B504: R's trend of a cluster's maps missed an import beside a map without rules](bug-b504-r-and-the-classes-of-a-clusters-maps.md)
- [B506: the name of a GeoPackage's only raster was refused if it had a title](bug-b506-title-of-a-geopackages-raster.md)
- [B507: imports whose rules differ only in values that their source lacks are refused](bug-b507-rules-that-differ-in-absent-values.md)
- [C601: a comment in an .ods became part of its cell](bug-c601-comments-in-an-ods.md)
- [C602: R's `lsm_p_` functions failed for a point in no patch](bug-c602-a-point-in-no-patch.md)
- [C603: the page could not measure a patch in a job on several maps with saved legends](bug-c603-patches-of-maps-with-saved-legends.md)
- [C604: the page dropped the sites after an open quote, and moved one in a row that was too wide](bug-c604-open-quotes-on-the-page.md)
- [C605: R's trend joined a code that two maps name differently](bug-c605-trend-of-two-names-in-r.md)
- [C606: `patch_classes` was taken on maps that name its code differently](bug-c606-patch-classes-of-two-maps.md)
- [C607: a tile's "No data" was counted if another tile had another name for it](bug-c607-no-data-named-in-one-tile.md)
- [H601: warm queries are refused while the store's folder is away](bug-h601-queries-without-the-folder.md)
- [H602: wall clocks decided whether a pending job survived the upgrade](bug-h602-clocks-in-an-upgrade.md)
- [H603: a change by many small regions took a worker past its memory](bug-h603-sums-of-small-regions.md)
- [H604: a worker that had just been started was missing from `cluster.json`](bug-h604-started-worker-not-listed.md)
- [H605: clocks still decide for a pending job whose zones are in the trash](bug-h605-clocks-and-deleted-zones.md)
- [O502: on one machine, the way back to 0.3.0 lacked a step](bug-o502-the-way-back-to-0.3.0.md)
- [O601: without the store's marks, any disk passed for the best](bug-o601-best-disk-without-marks.md)
- [O602: a backup of a store of 0.3.0 was still taken for one of 0.2.0](bug-o602-backup-of-a-store-of-0.3.0.md)
- [O603: a store that was once a folder is taken for one of 0.2.0](bug-o603-folder-moved-to-a-bucket.md)
- [O604: O602 came back if the take-over needed a second try](bug-o604-second-try-at-a-take-over.md)
- [R501: a renewal dropped the edits of `worker.json`](bug-r501-renewed-workers-file.md)
- [R502: running control nodes of 7bab56d9 were not seen](bug-r502-nodes-of-7bab56d9-unseen.md)
- [S501: Compare paired a merged class with that of a map without rules](bug-s501-compare-and-a-map-without-rules.md)
- [S502: any legend settled the conflicting names of tiles](bug-s502-any-legend-settles-tiles.md)
- [T601: an interrupted backup now and then left its empty folder](bug-t601-a-folder-left-by-an-interrupt.md)
- [T602: the check for fill took minutes on a map in very wide strips](bug-t602-small-reads-of-wide-strips.md)
- [B601: a VRT's name for a code did not overrule "No data" beneath another VRT](bug-b601-renamed-beneath-a-vrt.md)
- [B602: a table of regions read shapes without a CRS in each map's own](bug-b602-table-of-named-maps-in-two-crss.md)
- [B603: a mask's range was taken for imported codes, though its end is a threshold too](bug-b603-mask-that-ends-at-a-threshold.md)
- [B604: without pyarrow, Python read the layers of a table of regions as numbers](bug-b604-layers-read-as-numbers.md)
- [C608: the page took `x` and `y` where the command line takes `Lon_DD` and `Lat_DD`](bug-c608-titles-of-degrees-on-the-page.md)
- [C609: a time in a workbook was read as a coordinate](bug-c609-times-as-coordinates.md)
- [D601: a renewal dropped the S3 keys that `init` gave the workers](bug-d601-workers-keys-in-a-renewal.md)
- [D602: a sound pending job on maps in two zones of UTM failed in the upgrade](bug-d602-pending-shapes-in-two-zones.md)
- [D603: a renewal from an outdated `worker.json` named the old store](bug-d603-outdated-workers-file.md)
- [D604: a pending polygon without a CRS still ran if it began at a map's edge](bug-d604-pending-polygons-at-the-edge.md)
- [E601: a trend showed a class as lost if its name had moved to another code](bug-e601-a-name-that-has-moved.md)
- [E602: Compare paired a class that an open end had merged, once the other map was gone](bug-e602-open-rules-and-a-map-that-is-gone.md)
- [E603: the page refused a table of sites with a space before a quote](bug-e603-space-before-a-quote.md)
- [E604: a named class that an import had merged away had a trend down to 0](bug-e604-named-class-merged-away.md)
- [B605: a mask's range is read in imported codes that are also the import's thresholds](bug-b605-mask-whose-codes-are-its-thresholds.md)
- [F601: a legend of other classes hid that a name had moved](bug-f601-a-moved-name-under-a-partial-legend.md)
- [F602: sites from a workbook took memory for all its other sheets](bug-f602-other-sheets-in-memory.md)
- [F603: a legend no longer gives two products a trend of a class that one lacks](bug-f603-two-products-and-an-absent-class.md)
- [F604: a time in a workbook with macros was read as a coordinate](bug-f604-times-in-a-workbook-with-macros.md)
- [W701, W702: a sign-out missed a tab that was away, and Back showed the last user's form](bug-w701-sign-out-of-absent-tabs.md)
- [W703, W706 to W710: the page counted something else than the reader had asked for](bug-w703-what-the-form-meant.md)
- [W711: a frozen control node was shown as up](bug-w711-frozen-node-up.md)
- [Smaller faults of the page of 0.4.0](bug-smaller-faults-of-the-page.md)
- [A result's last digit depended on the version of Boost](bug-last-digit-and-boost.md)
- [The tutorial ran one edge depth, and told the reader to report another](bug-tutorials-edge-depth.md)
