# Bugs, by subject

<!-- Written by tools/index_bugs.py from the pages' titles. -->

Each page tells how a bug showed, its cause, the fix, its test and its cost. A hole in a fix is often told on that fix's page.
[The README](../../README.md#known-issues) lists those that are still open. The letter of an id says only which review found it.

## Reading a raster: damage, formats, side files, no-data and fill

- [B506: the name of a GeoPackage's only raster was refused if it had a title](reading/b506-title-of-a-geopackages-raster.md)
- [C201: The land outside a clip still became a class](reading/c201-land-outside-a-clip.md)
- [E20: a setting of GDAL's changed the census](reading/e20-gdals-settings.md)
- [E23: a disk's outage further on in a netCDF file was reported as damage](reading/e23-outage-within-netcdf.md)
- [E24: JPEG tiles in a GeoPackage and lossy JPEG 2000 got no warning](reading/e24-other-jpegs.md)
- [E31: a key with a question mark lost its side files](reading/e31-question-mark-in-a-key.md)
- [E32: the CRS in ArcGIS's metadata counted in only one build](reading/e32-arcgis-metadata.md)
- [E33: Debian's build overlooked the CRS of a Zarr array](reading/e33-zarr-crs.md)
- [E34: a side file that failed beneath an inline VRT counted as absent](reading/e34-side-files-that-gdal-fetches.md)
- [E35, E36, E39, E40: sound maps were refused](reading/e35-refused-without-need.md)
- [E38, P22: lossy LERC, and JPEG beneath a mosaic, got no warning](reading/e38-lossy-lerc.md)
- [E42: a lossy tile among many, or on a server, got no warning](reading/e42-lossy-tiles.md)
- [E5: a gzipped ENVI file that was shorter than its header says was padded with class 0](reading/e5-short-gzipped-envi.md)
- [E50: a side file that GDAL failed to fetch by itself still counted as absent](reading/e50-side-files-past-our-file-system.md)
- [E52: a fax that was cut at some lengths was counted](reading/e52-cut-fax.md)
- [E54: the tiles of a folder lost the CRS in their ArcGIS metadata](reading/e54-metadata-of-tiles.md)
- [E61: a tile's ArcGIS metadata was missed in another case, and could change unnoticed](reading/e61-listed-metadata-of-tiles.md)
- [E83: in a VRT, cells outside a netCDF file's valid range counted as class 0](reading/e83-invalid-cells-beneath-a-vrt.md)
- [E9: one passing disk error failed a job on a netCDF-4 file, if the command named a pipe](reading/e9-restart-with-streams.md)
- [F22: a tile's `.AUX.XML` was passed over](reading/f22-endings-in-capitals.md)
- [F26: a setting for one folder hid side files](reading/f26-settings-for-one-folder.md)
- [F84: a derived subdataset made class 0 of cells outside a valid range](reading/f84-invalid-cells-in-a-derived-subdataset.md)
- [G90: one group alone is the whole landscape](reading/g90-lone-group.md)
- [H401: a reader who sees fewer years was told that the map had been replaced](reading/h401-link-with-unseen-years.md)
- [I104: padding with an unusual value was counted](reading/i104-padding-of-any-value.md)
- [I105: a band named by a year could not be chosen](reading/i105-band-named-by-a-year.md)
- [I106: a descriptor's background was lost under another title](reading/i106-titles-of-a-descriptor.md)
- [I19: a damaged world file was not an error](reading/i19-world-file.md)
- [I201, I209, I211: valid ranges in real units, or with the wrong sign](reading/i201-limits-in-real-units.md)
- [I202, I203, I204, I205, I207: fill that the rule of standing overlooked](reading/i202-fill-within-the-range.md)
- [I213: islands and coasts were asked about](reading/i213-seas-with-a-late-code.md)
- [I214: workers asked about fill in a map that `run` takes](reading/i214-fill-judged-by-a-leaf.md)
- [I216: padding near the classes was counted round a clip that was not cropped](reading/i216-padding-near-the-classes.md)
- [I218: cells of over 5 km round a site's origin were taken as metres](reading/i218-coarse-kilometres-round-a-site.md)
- [I219: the advised copy of a netCDF map counted invalid cells](reading/i219-invalid-cells-in-a-copy.md)
- [I220: workers missed a side file such as LAND.TFW](reading/i220-side-files-on-workers.md)
- [I222: signed cells that are marked `_Unsigned` were refused in netCDF-4](reading/i222-unsigned-cells-of-netcdf-4.md)
- [I230: `gdal_translate -mask none` did not unmask a file](reading/i230-mask-none.md)
- [I3: a file that was cut short was counted, with the rest as class 0](reading/i3-cut-short.md)
- [I4: our own advice made a map's areas a million times too large](reading/i4-inherited-unit.md)
- [I5: the wheel turned negative bytes into class 0, in a VRT from an older GDAL](reading/i5-signed-bytes-in-vrt.md)
- [K10: a missing Zarr chunk became class 0](reading/k10-missing-zarr-chunk.md)
- [K101: a 0 beside three classes of a product was counted](reading/k101-zero-beside-few-classes.md)
- [K116: kilometres round the origin of a map's own projection were taken as metres](reading/k116-kilometres-round-a-site.md)
- [K118: cells of one degree from 0, 0 are taken as metres](reading/k118-degrees-from-the-origin.md)
- [K120: fill between the squares of the sample was counted](reading/k120-fill-between-the-squares.md)
- [K15: a side file that the server refused with 403 counted as absent](reading/k15-withheld-side-file.md)
- [K17: a netCDF file without coordinates was read upside down](reading/k17-netcdf-rows.md)
- [K18: negative bytes of a classic netCDF file were 256 too high beneath a VRT](reading/k18-netcdf-bytes-in-vrt.md)
- [K19: a map without a CRS got no warning in ENVI and GeoPackage](reading/k19-placeholder-crs.md)
- [K20: the warning about zeros round a clipped map was missing in most jobs](reading/k20-zeros-round-a-clip.md)
- [K22: one passing disk error made a sound netCDF-4 file "not recognized"](reading/k22-hdf5-broken-handle.md)
- [K3: a flipped bit in a deflated GeoTIFF gave another census](reading/k3-deflate-checksums.md)
- [K8: damage in a stored zip member was counted](reading/k8-stored-zip-member.md)
- [L14: a tar file that was cut short lost its later tiles and side files](reading/l14-tar-cut-short.md)
- [L19: a world file whose name differed in case was not found](reading/l19-world-file-in-another-case.md)
- [L30: the CRS in ArcGIS's metadata was still overlooked in three cases](reading/l30-metadata-overlooked.md)
- [L32: map.xml outranks map.tif.xml](reading/l32-two-files-of-metadata.md)
- [L33: through vrt://, stale metadata outranked a GeoTIFF's own CRS](reading/l33-stale-metadata-through-vrt.md)
- [L57: a VRT gave all its tiles the CRS in the first tile's metadata](reading/l57-one-tiles-crs-for-all.md)
- [L9: one web page from a server made a side file count as absent](reading/l9-page-for-a-side-file.md)
- [Classes that JPEG made up were counted](reading/lossy-compression.md)
- [N209: degrees under `x` and `y` were taken for metres](reading/n209-degrees-as-points.md)
- [N316: a raster of counties from two states is refused as holding fill](reading/n316-zones-from-two-states.md)
- [N505: a local projection in kilometres got no areas](reading/n505-local-projection-in-kilometres.md)
- [N70, N71, N72: sound maps that the new checks refused, and a refusal that named the wrong file](reading/n70-sound-maps-refused.md)
- [N73: ArcGIS's metadata in an archive was missed if its name differed in case](reading/n73-metadata-in-an-archive.md)
- [P52: the wheel lacked the datum grids](reading/p52-datum-grids-of-the-wheel.md)
- [Q104, H101: `job:ID` ended with the job's old map](reading/q104-regions-of-an-earlier-job.md)
- [Q105: `job:ID` was refused on the job's own maps](reading/q105-regions-on-several-grids.md)
- [Q202: a mask without a CRS kept another place in a year with another CRS](reading/q202-mask-without-a-crs.md)
- [Q203: an anchored grid was refused with the advice to give what was given](reading/q203-advice-for-grids.md)
- [Q206: a cancel did not stop the sieve](reading/q206-cancelled-sieve.md)
- [Q3: a float map was refused though it was opened with its mask](reading/q3-masked-floats.md)
- [R305: a warp to another CRS was refused for invalid cells that it does not show](reading/r305-warp-of-valid-cells.md)
- [S102: a side file that seemed absent for a moment was left out for good](reading/s102-side-file-absent-for-a-moment.md)
- [Four unlikely misreadings](reading/small-misreadings.md)
- [T53: ArcGIS's metadata was passed over if it was in capitals, damaged or withheld](reading/t53-arcgis-metadata-as-a-side-file.md)
- [T59: a GeoTIFF lost its no-data value under two of GDAL's names](reading/t59-no-data-under-another-name.md)
- [T602: the check for fill took minutes on a map in very wide strips](reading/t602-small-reads-of-wide-strips.md)
- [U101: netCDF in the form of ESA CCI was read as all no-data](reading/u101-unsigned-netcdf.md)
- [U107: a map and its copy did not lie on the same grid](reading/u107-order-of-axes.md)
- [U16: a mask whose name differed in case was passed over](reading/u16-side-files-in-another-case.md)
- [X4: the new limits refused legal maps](reading/x4-legal-maps-refused.md)
- [Y21: sandboxes ignored `PROJ_AUX_DB`](reading/y21-proj-settings.md)

## Mosaics, VRTs and STAC items

- [A80, A81: seams between tiles opened again](mosaics/a80-seams-opened-again.md)
- [A82: an older GDAL left out the sources that it did not know](mosaics/a82-sources-of-a-newer-gdal.md)
- [C607: a tile's "No data" was counted if another tile had another name for it](mosaics/c607-no-data-named-in-one-tile.md)
- [C80: a pixel function over a resampled source counted no cell](mosaics/c80-arguments-of-a-pixel-function.md)
- [C81: tiles a round distance apart got another cell size](mosaics/c81-exact-cells-taken-for-rounded.md)
- [E1: the gaps of a remote VRT named .tif still became class 0 beneath a warp](mosaics/e1-vrt-beneath-a-warp.md)
- [E21: a warped VRT changed classes](mosaics/e21-values-in-a-warp.md)
- [E41: a STAC item whose only map GDAL skips was a gap](mosaics/e41-stac-item-without-a-map.md)
- [E43: beneath a VRT, a tile index or STAC items were refused unless their name showed what they are](mosaics/e43-mosaics-of-any-name.md)
- [E53: with Debian's GDAL, an older STAC item did not show through the no-data of a newer one](mosaics/e53-covered-stac-items.md)
- [E60: a tile index resampled its tiles to the cell size of the first](mosaics/e60-tile-index-of-two-cell-sizes.md)
- [E62: following the advice of two refusals made class 0 of gaps](mosaics/e62-advice-that-made-zeros.md)
- [E80: a tile beside the grid of a user's VRT gained a row and a column](mosaics/e80-tile-beside-the-grid-of-a-vrt.md)
- [E81: tiles whose rounded cell size drifts over a whole mosaic gained or lost columns](mosaics/e81-tiles-that-drift.md)
- [F20: a STAC item that GDAL could not place was a gap](mosaics/f20-skipped-stac-assets.md)
- [F21: a warp by the mode merged class 0 into class 1](mosaics/f21-warp-by-the-mode.md)
- [F74: tiles that touch got a seam of no-data](mosaics/f74-seams-between-tiles.md)
- [F80: STAC items after 50 empty pages under one link were left out](mosaics/f80-empty-pages-under-one-link.md)
- [F81: tiles with a coarsely rounded cell size got a seam](mosaics/f81-seam-at-a-narrow-gap.md)
- [F82: a coarsened map of odd width was refused beneath another VRT](mosaics/f82-last-cell-of-a-coarser-vrt.md)
- [F83: tiles that overlap and drift gained or lost columns](mosaics/f83-overlapping-tiles-that-drift.md)
- [H104: `import --from` burnt tiles into a version that they were not checked against](mosaics/h104-corrections-of-another-version.md)
- [I208: a corrected tile that only erases was refused](mosaics/i208-tile-that-erases.md)
- [I221: a resampled VRT without a no-data value was refused though it had no gap](mosaics/i221-gapless-vrts.md)
- [I223: quotes between spaces, and an index among tiles, were refused](mosaics/i223-needless-refusals-of-files.md)
- [I229: a VRT from `gdalbuildvrt -tap -tr` was refused](mosaics/i229-aligned-vrt.md)
- [I301: zones of a wide type in a VRT are not read as the map is](mosaics/i301-wide-zones-in-a-mosaic.md)
- [I311: a VRT that drops its member's mask counts the masked cells as class 0](mosaics/i311-masks-beneath-a-vrt.md)
- [I312: the advised copy of a VRT of netCDF tiles counts invalid cells, or loses valid ones](mosaics/i312-advised-copy-of-a-list.md)
- [I314: a tile that gets its scale from a VRT is said to have none](mosaics/i314-scale-from-a-tiles-vrt.md)
- [I411: a folder of zones with a tile index was counted by the tiles' outlines](mosaics/i411-index-among-zones.md)
- [I414: masked cells were counted through a VRT that was made without `-mask none`](mosaics/i414-vrt-without-its-mask.md)
- [I505: a VRT counted a class that only a later tile on a server calls "No data"](mosaics/i505-names-of-remote-tiles.md)
- [I80: an aligned VRT without a no-data value is refused beneath one that resamples it](mosaics/i80-aligned-vrt-beneath-another.md)
- [I81, I82: a finer VRT showed the slivers that resampled tiles leave of a cell](mosaics/i81-slivers-beneath-a-finer-vrt.md)
- [I83: a warped VRT is refused for invalid cells that it does not show](mosaics/i83-cropped-warp-of-a-valid-range.md)
- [J80: a source beside the grid of a pixel function gains a row and a column](mosaics/j80-tile-beside-the-grid-of-a-pixel-function.md)
- [J81: tiles with a coarsely rounded size in metres lose a column or get a seam](mosaics/j81-rounded-size-in-metres.md)
- [K122: overlapping tiles of a VRT hid each other](mosaics/k122-tiles-that-hide-each-other.md)
- [K16: the gaps of a remote VRT that was named .tif became class 0](mosaics/k16-vrt-named-tif.md)
- [K9: a VRT lost a class that was another member's no-data value](mosaics/k9-vrt-no-data.md)
- [L31: the wheel counts one page of STAC items under a name without quotes](mosaics/l31-stac-name-without-quotes.md)
- [L34: pages of STAC items that need a POST or headers are left out](mosaics/l34-stac-pages-by-post.md)
- [L56: a last page of STAC items that links to itself was fetched for ever](mosaics/l56-endless-pages.md)
- [M80: a remark in a VRT was taken for an unknown source](mosaics/m80-remark-taken-for-a-source.md)
- [M81: beneath `vrt://`, an unknown kind of source was still left out](mosaics/m81-unknown-source-beneath-a-view.md)
- [M83: a rounded size in degrees that drifts by half a cell within one tile](mosaics/m83-drift-within-one-tile.md)
- [M90: a result does not say that GDAL computed its cells](mosaics/m90-computed-cells.md)
- [N325: tiles that get their scale from a VRT of their list are said to have none](mosaics/n325-scale-from-a-lists-vrt.md)
- [P20: the wheel counted only the first page of STAC items](mosaics/p20-next-page-of-items.md)
- [P21, P23, P24: holes in the fixes of U5, F20 and F26](mosaics/p21-resampling-of-an-index.md)
- [Q5: a large warped VRT was counted from a new source of the same name](mosaics/q5-large-warped-vrt.md)
- [Q71: a tile half a cell off the grid gained a column from its rounded cell size](mosaics/q71-rounded-tile-half-a-cell-off.md)
- [R304: a VRT of netCDF-4 with `_Unsigned` cells was refused](mosaics/r304-unsigned-cells-in-a-list.md)
- [R306: zones in a folder of tiles are refused](mosaics/r306-zones-in-a-folder.md)
- [R81: `VRT://` in capitals got past the checks of a view](mosaics/r81-view-in-capitals.md)
- [R82: two sound VRTs are refused for an unknown source](mosaics/r82-needless-refusal-of-a-source.md)
- [T29: a large warped VRT was counted from a new ERDAS source of the same name](mosaics/t29-sources-in-other-formats.md)
- [T57: later pages of STAC items were lost in three more cases](mosaics/t57-more-pages-of-stac.md)
- [T75: pages of STAC items were fetched for ever](mosaics/t75-endless-stac-pages.md)
- [U5: the gaps of a tile index or of STAC items were counted as class 0](mosaics/u5-other-mosaics.md)
- [U52: STAC items of two cell sizes were resampled to their mean](mosaics/u52-stac-items-of-two-cell-sizes.md)
- [U6: only the first 1,000 items of a STAC collection were counted](mosaics/u6-stac-items.md)
- [Y54, B72: a tile beside the grid of its index gained cells](mosaics/y54-tile-beside-the-grid.md)
- [A correction's undeclared 0 became a class](mosaics/zero-in-a-correction.md)

## Maps on servers and in buckets

- [B507: imports whose rules differ only in values that their source lacks are refused](sources/b507-rules-that-differ-in-absent-values.md)
- [E2: a listing that a proxy broke off was taken for the whole set of tiles](sources/e2-broken-listing.md)
- [E3: a Location or a second Date in an answer made its first 16 kB pass for the file](sources/e3-headers-of-one-answer.md)
- [E4: a redirect's ETag passed for the version of a file that had none](sources/e4-redirects-etag.md)
- [F24: the text of a 426 became cells](sources/f24-status-426.md)
- [K12: a file that changed on a server without ETag or time gave a mixture](sources/k12-server-without-versions.md)
- [K125: a side file in another case was missed on a web server](sources/k125-side-file-in-capitals.md)
- [K13: a remote member that changed beneath a warp gave a mixture](sources/k13-change-beneath-a-warp.md)
- [K14: answers through /vsicurl/ were not checked](sources/k14-vsicurl-answers.md)
- [L10: tiles that a bucket had archived became gaps](sources/l10-archived-tiles.md)
- [L13: a listing in short pages that broke off was taken for the whole set of tiles](sources/l13-short-pages.md)
- [L15: an answer that broke off inside its head passed for a whole, empty one](sources/l15-broken-head.md)
- [N74: a VRT was refused if its server says 400 or 401 for what it lacks](sources/n74-rejected-side-files.md)
- [S103: a control node with a wrong clock failed imports from a bucket](sources/s103-wrong-clock.md)
- [S104: a 400 that means "try again" failed an import](sources/s104-400-that-passes.md)
- [S105, S209, S206: keys that are still valid stop serving while their renewal fails](sources/s105-valid-keys.md)
- [S108, K107: a `credential_process` that hung was blamed on a mount](sources/s108-hung-credential-process.md)
- [S207: an import failed with the former error of a `credential_process`](sources/s207-former-error.md)
- [S208: an object with a key of over 1,016 bytes could not be imported](sources/s208-long-keys.md)
- [An import failed at once if STS was busy at a node's first search for keys](sources/throttled-first-keys.md)
- [V1: the range of an answer from a bucket was not checked](sources/v1-range-from-a-bucket.md)

## Classes, legends, and comparing maps

- [B502: a trend joined the codes of imports whose ranges differed, if those ended at 100](classes/b502-ranges-that-end-at-100.md)
- [B601: a VRT's name for a code did not overrule "No data" beneath another VRT](classes/b601-renamed-beneath-a-vrt.md)
- [B603: a mask's range was taken for imported codes, though its end is a threshold too](classes/b603-mask-that-ends-at-a-threshold.md)
- [B605: a mask's range is read in imported codes that are also the import's thresholds](classes/b605-mask-whose-codes-are-its-thresholds.md)
- [C606: `patch_classes` was taken on maps that name its code differently](classes/c606-patch-classes-of-two-maps.md)
- [E101: on a map of a wide type, edits with groups were refused, and the advice gave a wrong answer](classes/e101-edits-of-wide-maps.md)
- [E102: a mask's undeclared fill was kept by an open range](classes/e102-fill-of-a-mask.md)
- [E103: an edit in a code that the import's `*` had replaced became a new class](classes/e103-edits-in-replaced-codes.md)
- [E105: a mask's rule was applied to codes that its import had replaced](classes/e105-masks-in-replaced-codes.md)
- [E601: a trend showed a class as lost if its name had moved to another code](classes/e601-a-name-that-has-moved.md)
- [E604: a named class that an import had merged away had a trend down to 0](classes/e604-named-class-merged-away.md)
- [F601: a legend of other classes hid that a name had moved](classes/f601-a-moved-name-under-a-partial-legend.md)
- [F603: a legend no longer gives two products a trend of a class that one lacks](classes/f603-two-products-and-an-absent-class.md)
- [H315: an earlier year hides that a class was renumbered](classes/h315-codes-of-three-years.md)
- [I101: fill round a continuous map was counted under a threshold](classes/i101-fill-round-amounts.md)
- [I103: a legend's "Sin datos" made land of the padding](classes/i103-named-padding.md)
- [I224: a legend's column `Pixel` was passed over](classes/i224-pixel-column.md)
- [I225: padding on one side, or in the code of a product's sea, was counted](classes/i225-straight-margins.md)
- [I413: padding of 0 was counted if the legend calls 0 "Water"](classes/i413-padding-named-water.md)
- [I501: a VRT lost the names of its tiles' classes](classes/i501-names-beneath-a-vrt.md)
- [K103: `import --from` took original codes on a reclassed map of 0.3.0](classes/k103-unrecorded-imports.md)
- [K121: a rare class that the legend lacks got no warning](classes/k121-rare-class-and-legend.md)
- [N304: with any `--reclass`, a corrected tile erases the class that it declares as no-data](classes/n304-a-tile-erases-a-class.md)
- [N305: a mask cannot keep the class 0 that its import made](classes/n305-a-masks-new-zero.md)
- [N306: `--mmu-fill CLASS` is taken on maps that name that class differently](classes/n306-mmu-fill-in-a-series.md)
- [N323: a legend's count of cells, titled `Pixel`, is taken for its classes](classes/n323-legends-with-pixel-counts.md)
- [N501: an edit with a group's number went into another group](classes/n501-edit-with-a-groups-number.md)
- [N502: a mask's open range of imported codes was refused](classes/n502-open-range-of-imported-codes.md)
- [O304: a map that 0.3.0 imported with a legend counts that legend's no-data](classes/o304-legends-of-earlier-imports.md)
- [Q103: three analyses, masks and zones counted a saved legend's no-data](classes/q103-saved-legends.md)
- [R303: an island is asked about, though its legend names the sea](classes/r303-named-sea.md)
- [S422: a trend joined a code although one import lacked one of its rules](classes/s422-rule-that-one-import-lacks.md)
- [S424: a sound trend of WorldCover and NLCD was refused](classes/s424-products-that-share-a-code.md)
- [S502: any legend settled the conflicting names of tiles](classes/s502-any-legend-settles-tiles.md)
- [U103: tiles that name a code differently were joined](classes/u103-names-of-tiles.md)
- [U105: a mask's rule that named its no-data value kept none of those cells](classes/u105-rule-that-names-no-data.md)
- [U110: a VRT joined tiles that name a code differently](classes/u110-names-in-a-vrt.md)

## Regions, windows and the round Earth

- [B602: a table of regions read shapes without a CRS in each map's own](regions/b602-table-of-named-maps-in-two-crss.md)
- [B74: a cluster accepted a `bbox` across 180° of a cylindrical map, and then failed the job](regions/b74-bad-bbox-accepted.md)
- [C107: `--at` dropped a point without a shape](regions/c107-points-without-a-place.md)
- [C215: A point got another's name, and two arguments had no clear answer](regions/c215-unclear-arguments.md)
- [C601: a comment in an .ods became part of its cell](regions/c601-comments-in-an-ods.md)
- [C609: a time in a workbook was read as a coordinate](regions/c609-times-as-coordinates.md)
- [F604: a time in a workbook with macros was read as a coordinate](regions/f604-times-in-a-workbook-with-macros.md)
- [H326: the no-data of a map that 0.3.0 imported becomes a zone](regions/h326-zones-of-an-earlier-import.md)
- [I102: two inch marks made a table's rows vanish](regions/i102-inch-marks.md)
- [I217: the undeclared fill of zones became a zone](regions/i217-fill-of-zones.md)
- [I302: a world raster of zones in Mollweide, Robinson or Goode is refused](regions/i302-zones-of-the-world.md)
- [I313: zones are refused because one on the rim has a number far from the others](regions/i313-sound-zones-refused.md)
- [I412: GeoJSON with a long number lost the name of its layer](regions/i412-layer-of-quoted-json.md)
- [I502: zones ignored `--region-layer`](regions/i502-layer-of-zones.md)
- [I503: the wheel read no `.xlsx` or `.ods`](regions/i503-sheets-in-the-wheel.md)
- [J21, J22: `run` and `verify` disagreed where a turn is no whole number of columns](regions/j21-turns-in-verify.md)
- [J23: a world grid of half a degree was refused on a map in Mollweide](regions/j23-world-grid.md)
- [K24: a polygon in Mollweide got the wrong cells beside a pole](regions/k24-mollweide-at-the-pole.md)
- [L51: a cylindrical map that 0.2.0 imported kept its wrong numbers](regions/l51-earlier-imports.md)
- [L52: a `--bbox` across 180° lost one side of a cylindrical map](regions/l52-bbox-across-180.md)
- [M1: a buffer was displaced if its point lay in a row that a pole cuts short](regions/m1-buffer-at-a-pole.md)
- [M6: a polygon round the world in Robinson's projection lost cells on 180°](regions/m6-robinson.md)
- [N103: a region that is all background had no rows for the classes](regions/n103-all-background.md)
- [N208: a scattered region that lay half off the map was `ok`](regions/n208-scattered-regions.md)
- [N3: buffers lost their cells beside 180°](regions/n3-buffers-across-180.md)
- [N312: a region of overlapping features is `ok` though over a tenth of it is off the map](regions/n312-overlapping-features-off-the-map.md)
- [N313: a region that leaves a sinusoidal map across 180 degrees is `ok`](regions/n313-regions-beyond-the-seam.md)
- [N314: sizes in cells on several maps go by a cylindrical map's own metres, and not those on the ground](regions/n314-cells-of-cylindrical-maps.md)
- [N321: a region of many overlapping features gets a wrong `partly_off` status](regions/n321-many-overlapping-features.md)
- [N322: the no-data of zones that were cast to another type becomes a region](regions/n322-cast-no-data-of-zones.md)
- [N5: a thresholded map of bytes was refused with regions](regions/n5-thresholded-bytes.md)
- [N50, N51, N52, N55: cylindrical maps did not go round the Earth as maps in degrees do](regions/n50-cylindrical-maps.md)
- [N6: an empty buffer could go without a warning](regions/n6-empty-buffers.md)
- [N61: a world map with its axes swapped did not wrap](regions/n61-columns-round-the-earth.md)
- [N7: only 1,000 regions were checked for lying off the map](regions/n7-regions-off-the-map.md)
- [P74: on a map that 0.2.0 imported, a `bbox` across 180° is accepted and then fails](regions/p74-bbox-on-an-earlier-record.md)
- [Q10: a key that JSON gave twice lost one of its values](regions/q10-repeated-keys.md)
- [Q55: an import by 0.2.0 of a world map with swapped axes did not wrap](regions/q55-earlier-import-with-swapped-axes.md)
- [Q57: a `--bbox` across 180° loses one side of a map with a rotated pole](regions/q57-bbox-and-a-rotated-pole.md)
- [Q8: names like dates were rewritten in GeoJSON lines](regions/q8-sequences-of-features.md)
- [R302: `--geoparquet` beside a CSV table was ignored](regions/r302-geoparquet-beside-csv.md)
- [R52: a world map with a rotated pole did not wrap](regions/r52-rotated-pole-did-not-wrap.md)
- [R53: an import by 0.2.0 in an unusual CRS kept its wrong numbers](regions/r53-earlier-imports-in-unusual-crss.md)
- [T24: an odd record made a file of GeoJSON lose features](regions/t24-odd-records.md)
- [T72: a cluster refused polygons in an azimuthal equidistant CRS](regions/t72-azimuthal-equidistant.md)
- [U106: a part of a GeoJSON shape that lacked brackets was dropped](regions/u106-missing-brackets.md)
- [U109, U108: zones were not read as maps are](regions/u109-zones-and-the-reader-of-maps.md)
- [X71: an earlier job's regions were refused on the same grid, if its CRS had other words](regions/x71-earlier-regions-crs-as-text.md)
- [Z50: a `--bbox` past the edge of a narrow map with a wrong CRS was refused](regions/z50-narrow-map-in-metres.md)

## Metrics and analyses

- [A12: `focal` took nine times the map's size in memory, on a GeoTIFF in strips](metrics/a12-focal-on-strips.md)
- [A13: `synth --part` divided by zero](metrics/a13-empty-part.md)
- [A15: `focal --stride` was refused on a very large map](metrics/a15-stride-on-a-planet.md)
- [A18: near a pole, a link's ends depended on the tiles](metrics/a18-links-near-a-pole.md)
- [C208: an edge depth in cells was another depth in a year with finer cells](metrics/c208-sizes-in-cells.md)
- [E106: edits and barriers across the antimeridian went the long way](metrics/e106-edges-in-doubt.md)
- [E107: barriers that all missed the map were accepted](metrics/e107-shapes-round-the-map.md)
- [H206: `--mmu-fill neighbour` did not end on a speckled map](metrics/h206-forgotten-patches.md)
- [K11: in degrees, the nearest neighbour was not the nearest](metrics/k11-nearest-on-the-ellipsoid.md)
- [A result's last digit depended on the version of Boost](metrics/last-digit-and-boost.md)
- [M2: enn between two far shores took quadratic time](metrics/m2-far-shores.md)
- [M3: the pairs within a radius filled the memory](metrics/m3-waiting-links.md)
- [M4: of two mirror images across the equator, enn_id was the higher](metrics/m4-mirror-images.md)
- [M5: on a map of over 540 degrees, distances went the long way](metrics/m5-several-turns.md)
- [A local `rank` once failed with a missing tree](metrics/missing-tree.md)
- [N1: medians failed on a world map with a belt](metrics/n1-medians-with-a-belt.md)
- [N101, Q101: `mesh_cbc` of a large region was wrong on an imported map](metrics/n101-smaller-side.md)
- [N102, E108: `whole_area_ha` held another measure, and `--at` or `--largest` failed](metrics/n102-misplaced-column.md)
- [N105: 255 classes and barriers were called more than 255 classes](metrics/n105-barriers-among-255-classes.md)
- [N106: `verify --region-table` refused a metric that nobody named](metrics/n106-verify-on-a-distorted-map.md)
- [N2: a limit for one tile was applied to whole seams](metrics/n2-pairs-on-a-seam.md)
- [N201: a focal radius gave another window if a cell's sides differed in their last digit](metrics/n201-last-digits.md)
- [N202: `--min-area` dropped the patches of exactly that area](metrics/n202-least-area.md)
- [N203: a wide circle in degrees lacked cells at its east and west](metrics/n203-wide-circles.md)
- [N204: `focal` gave shares of cells where the projection spoils shares](metrics/n204-shares-in-wide-windows.md)
- [N205: moving windows on several maps were always refused](metrics/n205-focal-on-several-maps.md)
- [N207: `of_class=False` mapped the whole landscape's metric](metrics/n207-the-class-false.md)
- [N311: `focal` refuses shares in a window of 3 cells on a Robinson or Winkel map of the world](metrics/n311-small-windows-on-world-maps.md)
- [N315: a focal circle stops at the side of a map that is a little short of 360 degrees](metrics/n315-circles-across-a-gap.md)
- [N317: a cluster accepts a moving window that is too wide for the projection, and the job then fails](metrics/n317-wide-windows-at-submission.md)
- [N324: `focal` no longer judges its windows near the edge of the Earth](metrics/n324-windows-near-the-earths-edge.md)
- [N326: `focal` underrates the distortion of small windows at the very edge of the Earth](metrics/n326-small-windows-at-the-earths-edge.md)
- [N4: `enn` went the long way round](metrics/n4-short-way-round.md)
- [N411: `focal` refused shares on equal-area maps that reach a pole](metrics/n411-equal-area-maps-at-a-pole.md)
- [N8: on oblong cells, a tie went to the wrong neighbour](metrics/n8-ties-on-oblong-cells.md)
- [N9: the deviation of `prox` overflowed beside a pole](metrics/n9-prox-overflow.md)
- [Q204: `--mmu-fill neighbour` did not end where equal small patches form long chains](metrics/q204-chains-of-small-patches.md)
- [Q205: a job with too many polygons as barriers got advice that could not help](metrics/q205-advice-for-barriers.md)
- [Q22: `enn` seemed to hang on a map that touches a pole](metrics/q22-enn-at-a-pole.md)
- [The tutorial ran one edge depth, and told the reader to report another](metrics/tutorials-edge-depth.md)

## Output files and downloads

- [A1: `import --to` deleted the user's own files](outputs/a1-import-deletes.md)
- [A10: a file that appeared during the job was replaced](outputs/a10-file-appears.md)
- [A11: `--regions-out` drew a grid on another map](outputs/a11-grid-of-another-map.md)
- [A14: a `.fgb` without rows had no bytes](outputs/a14-empty-flatgeobuf.md)
- [A16: a full or closed stderr aborted the program](outputs/a16-full-stderr.md)
- [A17: a long outline could not be written as GeoJSON](outputs/a17-long-geojson.md)
- [A19: a style that the user had edited was replaced](outputs/a19-edited-style.md)
- [A2: side files replaced other files without `--overwrite`](outputs/a2-side-files-replaced.md)
- [A3: `--overwrite` kept the old output's side files](outputs/a3-old-side-files.md)
- [A4: a layer that was cut short replaced the good one](outputs/a4-full-disk.md)
- [A5: GeoJSON held metres, but read as degrees](outputs/a5-geojson-crs.md)
- [A6: a shapefile turned names into question marks](outputs/a6-shapefile-names.md)
- [A7: a table on redirected stdout was damaged](outputs/a7-table-on-stdout.md)
- [A8: two imports into one folder destroyed each other](outputs/a8-two-imports.md)
- [A9: a job that failed had already replaced some outputs](outputs/a9-outputs-together.md)
- [C214: A cut answer without a length was not asked for again](outputs/c214-cut-answers-without-a-length.md)
- [E10: some formats changed a region's name](outputs/e10-values-in-layers.md)
- [E104: `submit --invalid skip --regions-out` always failed](outputs/e104-skipped-regions.md)
- [E30: a shapefile could lie far from its map](outputs/e30-shapefiles-crs.md)
- [E6: in KML, a link across 180° went round the Earth](outputs/e6-links-in-kml.md)
- [E7: a style that the job read as its legend was replaced](outputs/e7-legend-beside-the-output.md)
- [E8: a crash within malloc left the hidden folders](outputs/e8-crash-within-malloc.md)
- [E82: a disk that filled under a geodatabase could lose all its tables](outputs/e82-disk-that-fills-under-a-geodatabase.md)
- [F23: an output removed its own map's mask](outputs/f23-output-removes-a-mask.md)
- [F25: a link that started on 180° went round the Earth in GeoJSON](outputs/f25-link-that-starts-on-180.md)
- [I108: a folder with a half-downloaded tile gave half a map](outputs/i108-unready-tiles.md)
- [I17: names that look like dates were rewritten, and Python lost their polygons](outputs/i17-names-like-dates.md)
- [I18: side files were replaced unasked or kept, also by Python and R](outputs/i18-side-files-in-clients.md)
- [N104: `--regions-out` asked for the `--regions` that was given](outputs/n104-regions-on-the-cluster.md)
- [N401: on a rotated map, a patch's `bbox` was too large](outputs/n401-bbox-on-a-rotated-map.md)
- [N54: `--regions-out` aborted on a full disk](outputs/n54-regions-out-on-a-full-disk.md)
- [Q20: `--regions-out` joined metrics to the attributes of a later file](outputs/q20-regions-out-read-twice.md)
- [Q72: SQLite took the polygons' `ogc_fid` for its key](outputs/q72-ogc-fid-in-sqlite.md)
- [S315: Behind a proxy that compresses, one break failed a download](outputs/s315-downloads-behind-a-compressor.md)
- [S316: `result` does not ask again for a cut result of a grid that has no length](outputs/s316-cut-result.md)
- [Five suspected bugs of the outputs](outputs/suspected-in-outputs.md)
- [T71: a GeoPackage turned UTM in feet into metres](outputs/t71-utm-in-feet.md)
- [T77: a format without nulls had 0 for an undefined metric](outputs/t77-zero-for-undefined.md)
- [Y53: a style that finds no room is lost in silence](outputs/y53-style-without-room.md)
- [Y72: a style whose rename failed was left out in silence](outputs/y72-last-rename-of-a-style.md)
- [Z76: a disk that filled at the wrong moment cost a GeoPackage its old table](outputs/z76-disk-that-fills-under-a-geopackage.md)

## The ledger: elections, and old or damaged disks

- [B71: a machine that woke replaced its successor's stamp in the ledger](ledger/b71-stamp-of-a-woken-machine.md)
- [C10: the ledger waited for ever if a disk was lost while another node was rejoining](ledger/c10-no-voter-left.md)
- [C11 and K2: a job that was acknowledged while the store was away was lost to two old disks](ledger/c11-unmarked-job.md)
- [C27: good disks that returned as the last node went on alone confirmed jobs that were then lost](ledger/c27-two-ledgers.md)
- [D4: three good disks formed no ledger after a repair that was cut off](ledger/d4-repair-cut-off.md)
- [D50: a machine that woke after it had been replaced made the cluster refuse its own store](ledger/d50-stamp-of-a-paused-machine.md)
- [D51: a control node and its clone were in two quorums](ledger/d51-cloned-node.md)
- [D81: nodes that start while the store is away keep no true ceiling on elections](ledger/d81-ceiling-without-the-store.md)
- [D83: two good disks formed no quorum if one had just rejoined](ledger/d83-promotion-not-on-disk.md)
- [G2: a job that ended while the store was away moved back after two old disks](ledger/g2-unmarked-ending.md)
- [G20 (a limit): a job that fails at its deadline while the store is away can run again](ledger/g20-deadline-in-an-outage.md)
- [G23: a damaged leader's snapshot made the sound member leave](ledger/g23-damaged-snapshot.md)
- [G25: a node that had missed very much never caught up](ledger/g25-missed-too-much.md)
- [H105: a good disk among old ones took 140 s to vote](ledger/h105-forgotten-entries.md)
- [H201: on a folder whose syncs took over 2 s, no change was ever confirmed](ledger/h201-drafts-of-marks.md)
- [H302: the syncs of one put count as one silent call](ledger/h302-many-slow-syncs.md)
- [H311: a node that was paused with forgotten entries keeps the ledger down](ledger/h311-paused-with-forgotten-entries.md)
- [H312: three good disks of five stay down if one holds forgotten entries](ledger/h312-three-good-disks-of-five.md)
- [H316: a node with forgotten entries spoils a sound one, and all three stay down for 90 s](ledger/h316-false-acknowledgements.md)
- [H402: two control nodes on each other's disks did not vote again](ledger/h402-exchanged-disks.md)
- [H403: a control node on a copy of another's disk could stop the cluster](ledger/h403-copy-of-another-nodes-disk.md)
- [H6: nothing replaced an etcd that never joined](ledger/h6-etcd-never-joins.md)
- [J62: an admin could not remove an unreadable job, token, upload or item of the trash](ledger/j62-unreadable-records.md)
- [K111: a refused copy of the store was blamed on the ledger, and a byte order mark was refused](ledger/k111-words-for-a-copy.md)
- [A member could confirm its own answer](ledger/member-that-confirms-itself.md)
- [A dead node's note let another go on alone](ledger/note-of-a-dead-node.md)
- [O403: under Slurm, a node that crashed stayed down and lost its ledger](ledger/o403-crashes-under-slurm.md)
- [O601: without the store's marks, any disk passed for the best](ledger/o601-best-disk-without-marks.md)
- [O72: an old disk that had forgotten only elections lost acknowledged jobs](ledger/o72-forgotten-elections.md)
- [P73: only a restore got a cluster past an unreadable `live/clock`](ledger/p73-unreadable-clock.md)
- [R25: an etcd that hung was not restarted unless the others had a quorum](ledger/r25-mute-etcd.md)
- [R71: an admin could not remove an unreadable record of an ended job or a closed upload](ledger/r71-unreadable-ended-job.md)
- [S111: the remedy for a full ledger did nothing for a week](ledger/s111-remedy-for-a-full-ledger.md)
- [S414: a repair of counters stalled the ledger for over a minute](ledger/s414-stalled-repair.md)
- [S425: two exchanged disks stopped the cluster if the third node was behind](ledger/s425-exchanged-disks-and-a-node-behind.md)
- [U70: two of five members confirmed each other's stale answers](ledger/u70-two-stale-members.md)
- [U71: a sound member that had missed a skip of terms gave up its vote](ledger/u71-needless-rejoin.md)
- [U72: an old disk skipped to the same term as a node that was cut off, and jobs were lost](ledger/u72-unmarked-skip.md)
- [V70: an old disk could still lose jobs to elections that the store never heard of](ledger/v70-terms-that-nobody-noted.md)
- [V75: a flipped counter in the leader made the sound member leave](ledger/v75-counters-of-a-changed-key.md)
- [V80: on a full store, or with worn skips, an old disk could lose jobs to forgotten elections](ledger/v80-elections-without-a-ceiling.md)
- [V81: a node that took part in forgotten elections was no half of a quorum](ledger/v81-no-quorum-beside-forgotten-terms.md)
- [V83: a sound member whose last term was never marked may give up its vote](ledger/v83-rejoin-after-an-unmarked-election.md)
- [Z9: a machine that had been replaced and its successor threw each other out of the ledger](ledger/z9-twin-machines.md)

## Backups, restores and take-overs

- [B3: after a restore, one unreadable map closed the whole trash](backups/b3-unreadable-trash.md)
- [B73: `restore --from-disk` named a disk that was no better](backups/b73-wrong-better-disk.md)
- [C1: a former ledger deleted the maps and results of the ledger that took over](backups/c1-former-collector.md)
- [C16: after a restore, revisions repeated](backups/c16-revisions-repeat.md)
- [C17 and O2: after a restore, the trash offered what had been collected](backups/c17-trash-after-a-restore.md)
- [C2: a former ledger went on acknowledging jobs, and they were lost](backups/c2-former-ledger.md)
- [C20: another cluster's backup could take over a store](backups/c20-another-clusters-backup.md)
- [C21: `ledger backup` returned before its name was on the disk](backups/c21-backup-not-synced.md)
- [C26: a restored node answered 409 to `HEAD`](backups/c26-head-in-a-rehearsal.md)
- [C4: a restore was silently undone if the store was put back with it](backups/c4-founding-identity.md)
- [C5 and H2: restoring an older backup destroyed what a newer one needed](backups/c5-hold-after-take-over.md)
- [C6: a rehearsal with a bad backup threw the real control node out](backups/c6-rehearsal-as-a-twin.md)
- [D22: a restore that is refused left the earlier one](backups/d22-refused-restore.md)
- [D23: a left-over restore answered if its node started first](backups/d23-restore-starts-first.md)
- [F51: a left-over restore on a new disk still answered](backups/f51-restore-on-a-new-disk.md)
- [G51: a backup followed a stranger's link](backups/g51-backup-through-a-strangers-link.md)
- [G52: a take-over that was broken off could not be repeated](backups/g52-repeated-take-over.md)
- [G54: a left-over restore of a backup from before a move still answered](backups/g54-backup-from-before-a-move.md)
- [G71: after any take-over, no result could be restored on a full store](backups/g71-new-result-on-a-full-store.md)
- [H203: on a full store, one restore made `maps` and `maps delete` fail](backups/h203-list-on-a-full-store.md)
- [O1: a young backup lacked the deleted map of its pending job](backups/o1-map-of-a-pending-job.md)
- [O104: an expired token worked again after a restore](backups/o104-expired-tokens-return.md)
- [O203: after a restore, an expired result got no new term in the trash](backups/o203-term-of-an-expired-result.md)
- [O209: after a restore, a map in the trash that lacked an object was given up in silence](backups/o209-trash-given-up.md)
- [O210: `cluster up` gave up during a sound restore](backups/o210-impatient-cluster-up.md)
- [O3: a restore from a disk that lagged destroyed acknowledged jobs](backups/o3-lagging-disk.md)
- [O303: `ledger backup --overwrite` replaces the file of its own `--config`](backups/o303-backup-over-its-config.md)
- [O307: an interrupted backup leaves a partial file and the node's private keys](backups/o307-interrupted-backups.md)
- [O5: a take-over by a cluster of another size left two ledgers owning the store](backups/o5-another-size.md)
- [O501: a backup of a running store was taken for a store of 0.2.0](backups/o501-backup-taken-for-0-2-0.md)
- [O503: empty disks founded a new ledger on a backup of the store](backups/o503-new-ledger-on-a-backup.md)
- [O51: `restore --from-disk` took a disk from before the last take-over](backups/o51-disk-from-before-a-take-over.md)
- [O52: after a restore that was refused, a rehearsal served the earlier one](backups/o52-rehearsal-of-an-earlier-restore.md)
- [O53: a former ledger removed a map that its successor had restored from the trash](backups/o53-former-ledger-deletes.md)
- [O56: one object with a strange name blocked every take-over](backups/o56-strange-name-in-the-store.md)
- [O58: a former ledger's nodes stood aside in the names of the new ones](backups/o58-notes-of-a-former-ledger.md)
- [O602: a backup of a store of 0.3.0 was still taken for one of 0.2.0](backups/o602-backup-of-a-store-of-0.3.0.md)
- [O604: O602 came back if the take-over needed a second try](backups/o604-second-try-at-a-take-over.md)
- [O7: two backups at once spoiled each other, and `up --store ./s` could not be repeated](backups/o7-repeated-commands.md)
- [O76: a former ledger showed an import as done after the take-over](backups/o76-end-after-the-take-over.md)
- [O83: after a take-over, an archived result could not be restored](backups/o83-archived-result.md)
- [P71: a take-over overlooked a set of regions that had only a spare](backups/p71-spare-not-kept.md)
- [R20: a restore that was only looked at answered the cluster's clients](backups/r20-leftover-restore.md)
- [R21: `restore --from-disk` took a lagging disk if the better nodes had once stood aside](backups/r21-better-disk-aside.md)
- [R22: a take-over on a full store failed after it had stopped the former ledger](backups/r22-take-over-on-a-full-store.md)
- [R23: after a failed restore, `take-over` used an earlier one](backups/r23-earlier-restore.md)
- [R405: a former ledger gave the wrong reason for stopping](backups/r405-take-over-in-the-middle-of-a-look.md)
- [R50: a folder store was emptied whatever had made the notice fail](backups/r50-failed-notice-in-a-folder.md)
- [R51: a former collector on a full store could destroy what its successor had restored](backups/r51-full-store-without-notice.md)
- [S110: on a Ceph that encrypts, jobs with regions failed, and a restored cluster lost its trash](backups/s110-buckets-that-cannot-copy.md)
- [S311: an item expires from the trash, and is collected, while a bucket that takes no writes lets nobody restore it](backups/s311-trash-without-writes.md)
- [S312: after a restore, a long request that was duly collected is called a loss, and a whole copy of the store is refused](backups/s312-collected-request.md)
- [S312, S313: what was duly collected since a backup was called a loss](backups/s312-collected-since-a-backup.md)
- [S313: after a restore, an expired result that was duly collected is called a loss, and a whole copy of the store is refused](backups/s313-collected-result.md)
- [S314: with three control nodes, a damaged picture kept a map from being restored as a copy](backups/s314-copy-without-a-picture.md)
- [S314: with three control nodes, one damaged picture keeps a map from being restored as a copy](backups/s314-damaged-picture.md)
- [T601: an interrupted backup now and then left its empty folder](backups/t601-a-folder-left-by-an-interrupt.md)
- [Items expired from the trash while they could not be restored](backups/trash-that-cannot-be-restored.md)
- [V73: a former collector can destroy an archived item that was restored](backups/v73-archived-head-without-a-spare.md)
- [V74: a node whose store turns into a copy can show an end after a take-over](backups/v74-copy-during-a-take-over.md)
- [V82: a former collector of 0.2.0 can destroy an item that its successor restores](backups/v82-former-collector-of-0-2-0.md)
- [V85: a paused collector of 0.2.0 empties a map that was restored](backups/v85-paused-collector-of-0-2-0.md)
- [V86: a write that strays to a copy is confirmed](backups/v86-stray-writes.md)

## The store: proofs, copies and moves

- [B1: one map that the bucket refused held up the jobs on all others](store/b1-unreadable-map.md)
- [C25: a pack that was cut to nothing in a bucket was taken for an outage](store/c25-empty-object.md)
- [C8: one 403 from the store failed an acknowledged job](store/c8-refused-key.md)
- [Copies that a bucket made were confirmed unread](store/copies-in-a-bucket.md)
- [D57: an incomplete copy of a bucket passed beneath running nodes](store/d57-incomplete-bucket.md)
- [D80: nodes with endpoints of their own took a restart for a move](store/d80-restart-taken-for-a-move.md)
- [D84: a node that stayed on the first store did not check it when the others came back](store/d84-node-that-never-left.md)
- [G21: a copy of the store that was broken off passed for the store](store/g21-incomplete-copy.md)
- [G22: a write that was under way landed on a folder that covered the store](store/g22-write-on-a-cover.md)
- [G24: a restarted node removed the stamp that the ledger held, and the cluster refused its own store](store/g24-proven-stamp-removed.md)
- [G4: a worker on a replica that is kept up to date failed large jobs](store/g4-worker-on-a-replica.md)
- [H1 and K1: a control node on a copy of the store confirmed what the real store never got](store/h1-copy-of-the-store.md)
- [H304: while the store is away, a warm query on `job:ID` fails](store/h304-regions-of-a-job-without-the-store.md)
- [H601: warm queries were refused while the store's folder was away](store/h601-queries-without-the-folder.md)
- [H88: the first round of a proof on a slow store was always given up](store/h88-first-round-on-a-slow-store.md)
- [I107, U104: a threshold in real units was applied to stored values](store/i107-threshold-on-a-scaled-band.md)
- [K106: stale listings failed an import](store/k106-stale-listings.md)
- [M82: one node's new endpoint makes the others check a store that never moved](store/m82-new-endpoint-of-one-node.md)
- [O204: lowering `collect_every_seconds` made results expire early](store/o204-shorter-steps.md)
- [O308: `store check` misses a result's polygons on any grid but the first](store/o308-unchecked-further-grids.md)
- [O54: a copy of the store without `uploads/` passed, and pending jobs failed](store/o54-copy-without-uploads.md)
- [O603: a store that was once a folder is taken for one of 0.2.0](store/o603-folder-moved-to-a-bucket.md)
- [O80: a store that was moved back to where it had once been was not checked](store/o80-store-moved-back.md)
- [O81: a store that was moved in the same stop as a take-over was not checked](store/o81-move-after-a-take-over.md)
- [O82: a round of a proof passed an end that was later than its stamp](store/o82-look-after-the-stamp.md)
- [O84: a copy whose maps might not be read passed for whole](store/o84-copy-that-may-not-be-read.md)
- [P70: `run` refused a map's folder that had only a spare manifest](store/p70-run-on-a-spare-manifest.md)
- [P72: reads stop while a store's folder is away](store/p72-reads-without-the-folder.md)
- [Q106, H103: while the store was away, a query on a whole stored set failed](store/q106-whole-sets.md)
- [Q53: a bucket that throttled every write was taken for full](store/q53-every-write-throttled.md)
- [R55: a copy of the store that lacked a part of a result or an upload passed](store/r55-parts-of-results-and-uploads.md)
- [R70: a bucket's replica with the same name and times was not checked](store/r70-replica-with-the-same-times.md)
- [R80: after a hang that lost a stamp, a node waits long for one that is down](store/r80-patience-after-a-lost-stamp.md)
- [S101, K102: on a bucket, `import --from` confirmed a map with a damaged pack](store/s101-damaged-pack-copied.md)
- [S106: the collector never finished with a folder that had a marker](store/s106-markers-of-folders.md)
- [S109: one object that always got 500 hid all losses from `store check`](store/s109-one-failing-object.md)
- [V71: a bucket's replica behind the same address is not checked](store/v71-replica-at-the-same-address.md)
- [V84: a copied map or result whose head is archived is not checked](store/v84-archived-head-of-a-copy.md)
- [Z2: under the documented S3 policy, control nodes could not read what workers wrote](store/z2-workers-objects.md)
- [Z8: the versioning that the manual advised made every change ever slower](store/z8-versioned-bucket.md)

## Upgrades

- [B2: in an upgrade, a node of 0.2.0 failed the jobs on buffers that it took over](upgrades/b2-buffers-in-an-upgrade.md)
- [B6: during an upgrade, a node of 0.2.0 can still undo a delete](upgrades/b6-old-node-in-an-upgrade.md)
- [D52: a late request of an older client undid a delete](upgrades/d52-abandoned-request.md)
- [D602: a sound pending job on maps in two zones of UTM failed in the upgrade](upgrades/d602-pending-shapes-in-two-zones.md)
- [D604: a pending polygon without a CRS still ran if it began at a map's edge](upgrades/d604-pending-polygons-at-the-edge.md)
- [D82: in the middle of an upgrade, a sound job was called a bad request](upgrades/d82-early-job-called-wrong.md)
- [F73: a job that waited through the upgrade counted another window](upgrades/f73-window-of-a-waiting-job.md)
- [G72: a whole store that 0.2.0 had taken over was refused in the upgrade](upgrades/g72-restored-under-0-2-0.md)
- [H102, K104: after a rest, a large cluster left jobs pending](upgrades/h102-lost-pulls.md)
- [H321: a series that was pending in the upgrade counts a saved legend's no-data](upgrades/h321-pending-series-and-legends.md)
- [H322: pending edits and barriers still go the long way round the Earth after the upgrade](upgrades/h322-pending-shapes-the-long-way.md)
- [H323: a pending job on a deleted map counts its legend's no-data after the upgrade](upgrades/h323-pending-on-a-deleted-map.md)
- [H324: a repeat across the upgrade gets 400 though its key has made a job](upgrades/h324-repeat-with-an-idle-option.md)
- [H325: sound pending jobs fail in the upgrade for an untrue reason](upgrades/h325-sound-jobs-fail-in-an-upgrade.md)
- [H602: wall clocks decided whether a pending job survived the upgrade](upgrades/h602-clocks-in-an-upgrade.md)
- [H605: clocks still decide for a pending job whose zones are in the trash](upgrades/h605-clocks-and-deleted-zones.md)
- [N412: the summaries of `bbox` changed, but not the format's number](upgrades/n412-format-of-boxes.md)
- [O101: a token never expired if control nodes of 0.3.0 made it](upgrades/o101-ignored-expiry.md)
- [O102: back on 0.3.0, a pending `import --from` was done with a wrong map](upgrades/o102-misread-by-0.3.0.md)
- [O103: a large set that 0.3.0 had restored crashed a control node](upgrades/o103-set-that-lost-its-flag.md)
- [O105: after a restore, the collector removed a map whose import was pending in the upgrade](upgrades/o105-kept-under-another-name.md)
- [O106: deleting a map with a legend failed a pending `import --from`](upgrades/o106-legend-of-a-deleted-map.md)
- [O301: a job that was pending in the upgrade ends as done with a wrong number](upgrades/o301-pending-in-an-upgrade.md)
- [O302: once the new package is installed, a running 7bab56d9 cannot be backed up](upgrades/o302-backup-before-the-restart.md)
- [O404: `pip install` kept the program of 7bab56d9](upgrades/o404-pip-keeps-an-earlier-build.md)
- [O502: on one machine, the way back to 0.3.0 lacked a step](upgrades/o502-the-way-back-to-0.3.0.md)
- [P81: in the middle of an upgrade, a node of 0.2.0 could count other ground](upgrades/p81-job-run-by-020.md)
- [Q73: a window that 0.2.0 admitted in the middle of an upgrade counted other ground](upgrades/q73-window-admitted-by-020.md)
- [R404: pending jobs that run after an upgrade, although they would now be refused](upgrades/r404-pending-jobs-that-still-run.md)
- [R502: running control nodes of 7bab56d9 were not seen](upgrades/r502-nodes-of-7bab56d9-unseen.md)
- [R54: a store that was moved in the same stop as the upgrade was not checked](upgrades/r54-move-with-the-upgrade.md)
- [S202: back on 0.3.0, a pending import with `--fill` counted its fill](upgrades/s202-pending-fill.md)
- [S205: `store check` blamed the wrong object of a large set that 0.3.0 had restored](upgrades/s205-set-restored-by-0-3-0.md)
- [S210: back on 0.3.0, `jobs` failed if a job had been pending in the upgrade](upgrades/s210-unlisted-jobs.md)
- [V72: a store that 0.2.0 took over is only partly checked if it moves with the upgrade](upgrades/v72-taken-over-and-moved.md)
- [W54: after pip had replaced the wheel, a node that started anew died](upgrades/w54-renewal-after-pip.md)
- [Y22: after pip had upgraded the wheel, a running node could start no sandbox](upgrades/y22-moved-program.md)
- [Z6: in an upgrade, a node of 0.2.0 took a repeated request for another](upgrades/z6-key-in-an-upgrade.md)

## Requests, names, quotas and the trash

- [A109: a named set was ignored beside `points` or `candidates`](requests/a109-two-kinds-of-regions.md)
- [A110, K112: a request that could not succeed was accepted, and failed later](requests/a110-late-refusals.md)
- [B50: a late purge destroyed a result that had been restored](requests/b50-late-purge-of-a-result.md)
- [B51: a late restore undid a newer delete of its name](requests/b51-late-restore.md)
- [B52: an import ignored `if_revision` in its query](requests/b52-query-of-an-import.md)
- [B70: a late copy of an upload's manifest gave another map, or mixed two](requests/b70-late-manifest.md)
- [B75: the key of an import was accepted for a delete](requests/b75-one-key-for-two-changes.md)
- [B76: what a paused node deleted had no time left in the trash](requests/b76-late-delete.md)
- [C18: one user's legends stopped the collection of garbage](requests/c18-many-legends.md)
- [C22 and H3: a request for a free name undid a later delete](requests/c22-free-names.md)
- [C23: repeating the restore of a result gave 404](requests/c23-repeated-restore.md)
- [C24: a new legend on a restored map failed an import](requests/c24-legend-on-a-restored-map.md)
- [C28: a late purge gave up a map that had been restored and deleted again](requests/c28-late-purge.md)
- [C29: the repeat of a successful `PUT` of regions could get 429](requests/c29-repeated-regions.md)
- [C3: a job had a legend that was replaced before it was submitted](requests/c3-stale-legend.md)
- [D2: on a distant bucket, twenty good imports locked their user out of uploads for a day](requests/d2-leaked-uploads.md)
- [D3: a refused `tokens create` left several tokens](requests/d3-leaked-tokens.md)
- [D53: a request that a proxy has held back can undo a delete](requests/d53-request-held-by-a-proxy.md)
- [D56: failed imports added up past their owner's quota](requests/d56-failed-imports-add-up.md)
- [D58: a key that was used again for another revision succeeded, and changed nothing](requests/d58-key-for-another-revision.md)
- [F50: an import that was read just before a pause undid a delete](requests/f50-import-read-before-a-pause.md)
- [G53: the collector removed a map although its notice had been throttled](requests/g53-throttled-notice.md)
- [G70: an item whose head was archived could not be restored](requests/g70-archived-head.md)
- [H207: a retry got 404, and its first try then made a job](requests/h207-late-first-try.md)
- [Some options were passed over in silence, and some jobs were accepted only to fail](requests/idle-options.md)
- [L8: a key that was used again with the groups in another order gave the first job](requests/l8-key-and-order-of-groups.md)
- [M73: the advice for freeing an upload purged a map from the trash](requests/m73-purge-of-an-import.md)
- [N63, N64: an import that lacked room misreported it](requests/n63-import-without-room.md)
- [O107: a purged set could stay in the store for good](requests/o107-purged-set-stays.md)
- [O306: `trash purge` failed for its own purge](requests/o306-purge-without-an-answer.md)
- [O309: a plain job on a map of 0.3.0 was accepted, and then failed with a question](requests/o309-plain-job-on-an-earlier-import.md)
- [O402: an interrupted `import` kept its upload for a day](requests/o402-interrupted-upload.md)
- [O73: one object with a strange name kept a purged map in the store](requests/o73-strange-name-in-a-map.md)
- [P2: after a purge, other control nodes still charged for the result](requests/p2-purge-on-other-nodes.md)
- [R1: an import that had been refused could still run](requests/r1-refused-import-runs.md)
- [S201: an item that lacked objects could not be purged](requests/s201-purge-of-an-incomplete-item.md)
- [S204: an item of the trash whose whole folder a copy lacked was given up in silence](requests/s204-folder-that-a-copy-lacks.md)
- [S311: items expired from the trash while a bucket took no writes](requests/s311-store-without-writes.md)
- [S423: a legend of colours still lifts the refusal of conflicting saved names](requests/s423-colours-and-saved-names.md)
- [S426: an import that was interrupted in its upload still replaced the map](requests/s426-import-after-an-interrupt.md)
- [An upload whose node died while opening it used up its user's room](requests/untold-uploads.md)

## Jobs and queries that hung, waited or failed

- [A101, Q107: drawing edits and barriers was neither priced nor stopped](jobs/a101-drawing.md)
- [A102: abandoned queries with a jagged edit held a control node's threads](jobs/a102-abandoned-placing.md)
- [A106: abandoned queries for `prox` kept the workers busy](jobs/a106-neighbour-search.md)
- [A201: quick queries were refused for their price](jobs/a201-overpriced-queries.md)
- [B4: on the only control node, a job's own call to the store that hung was never begun again](jobs/b4-hung-step-of-a-job.md)
- [B5: waiting for room in a worker's memory counted against a job](jobs/b5-queue-for-memory.md)
- [B53: the fault tests' clock jumps also moved a sandbox's processor time](jobs/b53-faked-processor-time.md)
- [C112: A change made text of regions' numbers](jobs/c112-types-of-regions.md)
- [C12, H7: a poisonous job crashed a third control node, while its reason said two](jobs/c12-third-crash.md)
- [D5: one call to the store that hung stopped a part of a node for good](jobs/d5-hung-calls.md)
- [H202: one control node that could not read a map failed jobs for good](jobs/h202-one-nodes-rights.md)
- [H204: one visitor's polygons got a portal's other visitors refused](jobs/h204-visitors-polygons.md)
- [H301: on a busy cluster, silent workers are never dropped, and small jobs wait behind them](jobs/h301-silent-workers-stay.md)
- [H303: identical queries are each computed anew once the first has outrun its price](jobs/h303-slow-identical-queries.md)
- [H305: one visitor's long queries lock out the other visitors' large ones](jobs/h305-visitors-large-queries.md)
- [I231: long ids were changed, and their regions merged](jobs/i231-long-ids.md)
- [J20: a node whose reads of maps all hung kept its queue](jobs/j20-queue-behind-stuck-jobs.md)
- [K105: Two control nodes told the workers of different maps for ever](jobs/k105-endless-assignments.md)
- [K109: a job goes on getting workers killed (open in part)](jobs/k109-killed-workers.md)
- [K117: TopoJSON names that look like dates changed](jobs/k117-dates-in-topojson.md)
- [K4: leaves that had hung kept all of their user's turns](jobs/k4-hung-leaves.md)
- [K7: a job whose read hung on the control nodes outlasted its deadline](jobs/k7-hang-on-control-nodes.md)
- [N210: `change` compared the codes of a file's sample only](jobs/n210-rare-codes-in-a-change.md)
- [N301: any single rule for a code turns off `change`'s check of two imports](jobs/n301-a-rule-passes-for-consent.md)
- [N302: `change` compares imports with different thresholds or exchanged codes](jobs/n302-two-thresholds.md)
- [N303: with any `--fill`, `change` takes a class that is no-data in the other file](jobs/n303-fill-hides-a-lost-class.md)
- [P1: a control node that could end no job kept them all while clients used it](jobs/p1-unfit-node-keeps-jobs.md)
- [P25: two submissions that hung stopped a user's jobs with regions for good](jobs/p25-hung-submissions.md)
- [P26: a control node whose writes of results hung kept its jobs ever longer](jobs/p26-calls-of-dropped-attempts.md)
- [P27: on the only control node, a job waited for minutes after a hang was mended](jobs/p27-mended-hang.md)
- [P3: a task never left a pool whose workers had all lost the store](jobs/p3-pool-without-store.md)
- [P4: an import failed if only its control node could not reach the source](jobs/p4-driver-without-source.md)
- [Q102: `change` read the later map by the earlier one's legend](jobs/q102-legends-of-two-dates.md)
- [R310: two visitors' long queries held up the other visitors' large ones](jobs/r310-two-long-visitors.md)
- [R73: a start that failed turned a clean stop into a death](jobs/r73-note-of-a-clean-stop.md)
- [S421: imports that differ only in their `*` showed a false change](jobs/s421-stars-that-differ.md)
- [S70: a sound job could reach its deadline while its retry was still held back](jobs/s70-deadline-in-a-delay.md)
- [S9: a GeoTIFF that was slow to open turned off takeovers, and a cancel did not stop it](jobs/s9-slow-to-open.md)
- [U102, C115: `change` paired codes that the two maps name differently](jobs/u102-names-of-two-dates.md)
- [U80: a job fails although the store returned just before its deadline](jobs/u80-store-returns-before-the-deadline.md)
- [W10: a task that was repeated on a new thread named no job](jobs/w10-crash-on-a-new-thread.md)
- [W12: with a shared cache, an import waited for its indexes](jobs/w12-import-builds-indexes.md)
- [W13: threads of the API that hang were not replaced](jobs/w13-hung-downloads.md)
- [W2: time in a queue counted against a job after a fault](jobs/w2-fault-that-is-over.md)
- [W22: one odd answer to a job's last write failed the job](jobs/w22-last-write.md)
- [W3: a task that was computing was taken to hang](jobs/w3-computing-is-no-hang.md)
- [W30: a worker's death could count twice against a job](jobs/w30-death-counted-twice.md)
- [W4: a job stood still when a busy cluster shrank](jobs/w4-pool-that-is-gone.md)
- [W5: one read that hung in a lead's step stopped its whole worker](jobs/w5-hung-step.md)
- [W51: workers that shared a cache each spent all of its room](jobs/w51-shared-cache.md)
- [W52: a cache did not give way to the store on its disk](jobs/w52-cache-on-a-full-disk.md)
- [W53: one cached file whose read hung failed a job](jobs/w53-hung-cache-file.md)
- [X52: on a full disk, a job could have its workers killed for ever](jobs/x52-note-on-a-full-disk.md)
- [X53: a cache whose writes hung stopped every job on a bucket](jobs/x53-cache-that-hangs.md)

## Memory, and other limits of a node

- [A103: a table over many years, with roads, ran nodes out of memory](limits/a103-index-for-each-map.md)
- [A104: a query with barriers on two grids took gigabytes](limits/a104-plan-for-each-map.md)
- [A107: a worker kept its last job's barriers beyond its budget](limits/a107-kept-barriers.md)
- [A108: zones with very many holes were refused on a cluster](limits/a108-zones-with-many-holes.md)
- [A111: 24 reads of one job's request killed a control node](limits/a111-reading-a-request.md)
- [A202: three more ways round the meters of memory](limits/a202-growing-shapes.md)
- [C414: The clients refuse two sound maps in memory](limits/c414-two-needless-refusals.md)
- [F602: sites from a workbook took memory for all its other sheets](limits/f602-other-sheets-in-memory.md)
- [G80: on a busy worker, gaps in the heap still kept a job from running](limits/g80-gaps-on-a-busy-worker.md)
- [H603: a change by many small regions took a worker past its memory](limits/h603-sums-of-small-regions.md)
- [J50: leads that waited left no room for their own leaves](limits/j50-leads-starve-leaves.md)
- [J60: the leads above one leaf could leave it no room](limits/j60-leads-above-one-leaf.md)
- [J63: the vertices that another CRS adds were not reserved first](limits/j63-added-vertices.md)
- [J64: an earlier job's regions were read before their memory was reserved](limits/j64-earlier-regions.md)
- [J70: a worker's messages piled up in a control node](limits/j70-backlog-of-messages.md)
- [J71: a worker's unsent answers were on no budget](limits/j71-unsent-answers.md)
- [J73: the buffers that a worker's threads keep were on no budget](limits/j73-buffers-of-threads.md)
- [K5: an upload of 1.5 MB took every worker to 1.6 GB](limits/k5-huge-tile.md)
- [O8: a large worker ran out of file descriptors](limits/o8-open-files.md)
- [S10: a tall map in degrees took nodes far past their memory](limits/s10-tall-map.md)
- [S11: a GeoTIFF of 646 bytes made a worker take 8 GB](limits/s11-wide-strips.md)
- [S12: a result was read before its memory was reserved](limits/s12-huge-result-head.md)
- [S13: polygons took 50 times their text](limits/s13-small-polygons.md)
- [S16: a worker's message took 72 times its size](limits/s16-long-lists.md)
- [S17: a long error page filled a worker's memory](limits/s17-long-error-page.md)
- [S4: a job that named one map thousands of times took gigabytes](limits/s4-one-map-many-times.md)
- [S5: a radius with many digits filled a control node's memory](limits/s5-long-radius.md)
- [S6: an upload of 4 MiB made a control node fill 8 GB](limits/s6-claimed-strips.md)
- [T101: a unit test of the shared memory limit failed by chance](limits/t101-race-in-a-test-of-memory.md)
- [W1: building one pack's index took up to 1.5 GB](limits/w1-index-memory.md)
- [W11: all the answers to a lead arrived at once, outside its budget](limits/w11-answers-on-their-way.md)
- [W21: polygons in another CRS took more memory than they reserved](limits/w21-polygons-in-another-crs.md)
- [W55: imports that had ended kept 100 MiB each in a worker](limits/w55-sources-of-ended-imports.md)
- [W56: a small upload could fill a worker's TMPDIR, and the file stayed](limits/w56-temporary-copies.md)
- [W6: the roots of a control node had no limit together](limits/w6-memory-of-roots.md)
- [W7: one user's polygons filled a lane, which then dropped everybody's tasks](limits/w7-full-lane.md)
- [W8: the order of its answers decided whether a job fitted in memory](limits/w8-order-of-answers.md)
- [W80: gaps in a worker's heap kept a job from running for good](limits/w80-heap-in-pieces.md)
- [W81: large leaves stopped each other again and again](limits/w81-leaves-that-stop-each-other.md)
- [W9: a worker never raised its limit of open files](limits/w9-open-files.md)
- [X20: a read that hung under a large sandbox kept a worker's memory](limits/x20-hung-sandbox.md)
- [X50: the names on forged reports of damage piled up on a control node](limits/x50-forged-reports-of-damage.md)
- [X51: a control node kept up to 1 GB that its requests had freed](limits/x51-ends-of-heaps.md)
- [Y2: side files of 200 kB took a worker to 4.4 GB](limits/y2-table-of-empty-cells.md)
- [Y20: the sandbox's limit refused a legal folder of tiles](limits/y20-idle-tiles.md)
- [Y23: one user's idle sandbox starved another's import](limits/y23-starved-import.md)

## Hostile input, floods and secrets

- [A105: abandoned requests with wide buffers locked everyone out](security/a105-wide-buffers.md)
- [B80: a flood of new connections slows users at known addresses](security/b80-flood-of-connections.md)
- [C30: a revoked token that repeated a key was shown its job](security/c30-revoked-repeat.md)
- [C31: a revocation turned a 503 into a 401](security/c31-revoked-during-an-outage.md)
- [H313: a name with a link-local IPv6 address could not be reached](security/h313-link-local-addresses.md)
- [H8: a hostile user makes the others' slowest waits 3.9 times as long (open in part)](security/h8-hostile-waits.md)
- [I1: one upload of 16 kB killed every worker](security/i1-damaged-header.md)
- [I2: a huge x in Web Mercator hung `run` and a control node's thread](security/i2-huge-x.md)
- [J51: false workers kept a control node from its users](security/j51-false-workers.md)
- [J52: a flood from very many addresses closed users' new connections](security/j52-flood-from-many-addresses.md)
- [J61: a flood from very many addresses closes a user's first connection from a new one (open)](security/j61-first-connection-in-a-flood.md)
- [J72: idle strangers closed a burst of connections from a new address](security/j72-burst-from-a-new-address.md)
- [K21: nested XML from an S3 server crashed the program](security/k21-nested-xml.md)
- [K6: TLS handshakes without a token slowed every user](security/k6-handshakes.md)
- [M71: other users of a machine could read the store and the cache](security/m71-readable-store-and-cache.md)
- [O401: a cancelled Slurm job could leave its store and credentials](security/o401-cancelled-slurm-job.md)
- [O75: a cluster on a folder handed out the operator's own AWS keys](security/o75-operators-own-keys.md)
- [R307: a lost answer left a second token](security/r307-token-whose-answer-is-lost.md)
- [R401: a revoked token went on working while the store's folder was away](security/r401-withdrawals-without-the-folder.md)
- [S1: a CRS's authority made a node send out its own files](security/s1-crs-authority.md)
- [S14: the workers' password could delete the queues](security/s14-reply-subject.md)
- [S15: one message from a worker cut a control node off from the ledger](security/s15-long-excuse.md)
- [S18: `patchcensus open` showed its token to every user of the machine](security/s18-token-on-a-command-line.md)
- [S19: the lines of `cluster up` ran a part of the folder's name](security/s19-folder-name-in-eval.md)
- [S2: an area of use that begins at 180 degrees crashed a control node](security/s2-area-of-use.md)
- [S20: a small GeoTIFF could fill the store](security/s20-import-past-the-quota.md)
- [S203: a token did not expire while the store's folder was away](security/s203-expiry-in-an-outage.md)
- [S21: GDAL and PROJ handled a stranger's bytes inside a node](security/s21-libraries-in-the-node.md)
- [S22: lengths in a worker's answer were not checked](security/s22-lengths-from-a-worker.md)
- [S3: a map whose corner is NaN poisoned the ledger](security/s3-corner-is-nan.md)
- [S411: `tokens revoke` and `trash purge` sent nothing while the store's folder was away](security/s411-commands-without-the-folder.md)
- [S412: the receipts of tokens could fill the ledger](security/s412-receipts-of-tokens.md)
- [S7: one user's legends froze every listing of the maps](security/s7-legends-in-the-list.md)
- [S8, C9: a revoked token could still replace a set of regions](security/s8-revoked-token.md)
- [U50: idle strangers closed a burst of connections from a known address](security/u50-burst-from-a-known-address.md)
- [A password in an import's URL was shown to every analyst](security/url-password.md)
- [W50: a flood without a token still closed other users' new connections](security/w50-silent-connections.md)
- [W70: idle strangers with many connections each still closed a new address's burst](security/w70-strangers-with-many-connections.md)
- [X1: a file's name could follow the null grid](security/x1-after-the-null-grid.md)
- [Z5: revoking a token that did not exist could succeed](security/z5-revoking-nothing.md)

## Running nodes: local clusters, systemd and Slurm

- [C13: a local node whose port was taken while it was down could not start again](nodes/c13-taken-port.md)
- [C14: a port that was taken for a moment made a node delete its good ledger](nodes/c14-taken-port-costs-a-disk.md)
- [C15: with one damaged disk and one taken port, `cluster up` disowned the two good disks](nodes/c15-founding-from-a-damaged-disk.md)
- [C19: `patchcensus open` deleted a user's own cluster](nodes/c19-open-removes-a-cluster.md)
- [C7: `cluster up` on a folder that was moved while it ran hung, and cut off the running members' logs](nodes/c7-moved-folder.md)
- [D54: `cluster up` replaced good S3 keys with wrong ones](nodes/d54-untried-s3-keys.md)
- [D55: a renewal moved a relative `shared_cache`](nodes/d55-relative-cache-in-a-renewal.md)
- [D6: a copy of a local cluster took a dead node's ports if the original was paused](nodes/d6-copy-of-a-paused-cluster.md)
- [D601: a renewal dropped the S3 keys that `init` gave the workers](nodes/d601-workers-keys-in-a-renewal.md)
- [D603: a renewal from an outdated `worker.json` named the old store](nodes/d603-outdated-workers-file.md)
- [G50: the same `cluster up` was refused the second time behind a link](nodes/g50-up-behind-a-link.md)
- [H205: a worker whose log had stalled did not reconnect](nodes/h205-stalled-log.md)
- [H4: a control node exited, blaming etcd's version, if its etcd was killed as the node started](nodes/h4-killed-version-check.md)
- [H604: a worker that had just been started was missing from `cluster.json`](nodes/h604-started-worker-not-listed.md)
- [H89: a local cluster's page could be on a port that browsers refuse](nodes/h89-port-that-browsers-refuse.md)
- [M70: under systemd, a sandbox that was killed for memory would restart its node](nodes/m70-oom-policy.md)
- [M72: the image had no volume for the ledger](nodes/m72-no-volume-for-the-ledger.md)
- [O201: a host's name led to another control node](nodes/o201-names-that-lag.md)
- [O202: a former address was used for a minute](nodes/o202-cached-addresses.md)
- [O205: a slow name server stopped the cluster](nodes/o205-slow-name-server.md)
- [O211: a local cluster's roster lost a change](nodes/o211-lost-change-of-the-roster.md)
- [O4: a copy of a local cluster took the place of the original's dead node](nodes/o4-copied-folder.md)
- [O50: another user of a Slurm node could overwrite the submitter's files](nodes/o50-slurm-scratch.md)
- [O55: a copy of a local cluster's folder worked on the original's store](nodes/o55-copy-on-the-originals-store.md)
- [O57: the operator's commands replaced files that were not theirs](nodes/o57-operators-own-files.md)
- [O6: renewing the credentials undid every edited setting](nodes/o6-renewal.md)
- [O70: the last task of a Slurm array stopped the clusters of all the others](nodes/o70-slurm-array.md)
- [O71: a requeued Slurm job removed the user's own files](nodes/o71-requeue-removes-too-much.md)
- [O74: as a container's first process, a command ignored Ctrl-C](nodes/o74-first-process-of-a-container.md)
- [O9: a requeued Slurm job stopped at once](nodes/o9-requeued-job.md)
- [R24: a renewal with the first `init`'s options undid an edited setting](nodes/r24-set-in-a-renewal.md)
- [R26: `cluster up` kept new ports although it could not move the ledger](nodes/r26-ports-without-a-ledger.md)
- [R501: a renewal dropped the edits of `worker.json`](nodes/r501-renewed-workers-file.md)
- [R72: an `init` that failed kept the store for a cluster that never existed](nodes/r72-init-keeps-the-store.md)
- [S107: `init --renew` undid edits of the store's settings](nodes/s107-renewal-undid-edits.md)
- [S112: the Slurm script failed in a folder with `%` in its name](nodes/s112-percent-in-a-folder.md)
- [W20: a control node that started anew left two zombies](nodes/w20-zombies.md)
- [Z1: raising `task_memory_bytes` as the manual said did nothing](nodes/z1-settings-of-workers.md)
- [Z3: with a proxy in the environment, no ledger formed](nodes/z3-proxy.md)
- [Z7: `cluster up` ignored new S3 keys](nodes/z7-new-s3-keys.md)

## The command line, and all clients alike

- [D1: the command line could not submit on a store that takes 0.8 s a call](clients/d1-slow-store.md)
- [E22: a client of HTTP/1.0 got a table in chunks](clients/e22-chunks-in-http-1-0.md)
- [H5: `--wait` gave up after 8 s if the outage began first](clients/h5-wait-through-an-outage.md)
- [I504: the conda package could be installed with libraries that crash it](clients/i504-two-libtiffs.md)
- [S413: a refusal that was cut off was not asked for again](clients/s413-cut-refusal.md)
- [T102: the tests' S3 server now and then did not start](clients/t102-ceph-that-did-not-start.md)
- [T103: the other tests that came and went](clients/t103-tests-that-come-and-go.md)
- [T28: behind a proxy that weakens ETags, the command line could not download a table](clients/t28-weak-etags.md)
- [T55: the command line could not send polygons over a slow line](clients/t55-polygons-on-a-slow-line.md)
- [T78: behind a proxy that rewords ETags, the command line could not download a table](clients/t78-reworded-etags.md)
- [Z4: a download that spanned a restore was made of two files](clients/z4-spliced-download.md)
- [Z77: `download` kept the bytes of another version if their answer broke off](clients/z77-broken-range-of-another-version.md)

## The page

- [C603: the page could not measure a patch in a job on several maps with saved legends](page/c603-patches-of-maps-with-saved-legends.md)
- [C604: the page dropped the sites after an open quote, and moved one in a row that was too wide](page/c604-open-quotes-on-the-page.md)
- [C608: the page took `x` and `y` where the command line takes `Lon_DD` and `Lat_DD`](page/c608-titles-of-degrees-on-the-page.md)
- [E602: Compare paired a class that an open end had merged, once the other map was gone](page/e602-open-rules-and-a-map-that-is-gone.md)
- [E603: the page refused a table of sites with a space before a quote](page/e603-space-before-a-quote.md)
- [H314: a page on another site cannot send Patchcensus-Try](page/h314-tries-from-other-sites.md)
- [I10: the page swapped groups that were named by numbers](page/i10-numbered-groups.md)
- [I11: ◐ beside a left-out class took all the left-out classes](page/i11-left-out-class.md)
- [I12: the page's form dropped or hid options of the job that it restored](page/i12-restored-form.md)
- [I13: the page read other regions from a file than the command line](page/i13-region-files.md)
- [I14: tables gave FRAGSTATS's units under the convention of landscapemetrics](page/i14-units-of-convention.md)
- [K23: the page could not run a job again that had radii, or cut polygons](page/k23-regions-of-a-job.md)
- [L11: the page showed the result for a set of regions that had been replaced](page/l11-replaced-set.md)
- [L4: the page took a file's CRS for another, and missed a GeoPackage's edits](page/l4-crs-of-dropped-regions.md)
- [L5: the page garbled the names of regions, and merged some](page/l5-encodings-on-the-page.md)
- [P53: a link to the page could store files, and replace the reader's token](page/p53-links-to-the-page.md)
- [A browser could show the pictures of an import's earlier run](page/pictures-after-a-restore.md)
- [R309: on a full store, Python and the page got no list of maps](page/r309-lists-on-a-full-store.md)
- [S501: Compare paired a merged class with that of a map without rules](page/s501-compare-and-a-map-without-rules.md)
- [Smaller faults of the page of 0.4.0](page/smaller-faults-of-the-page.md)
- [U7: behind a proxy, the page saved a download that broke off](page/u7-page-saves-part.md)
- [U8: the page's buffers were not those of `--radii`](page/u8-page-buffers.md)
- [W101: Compare paired unrelated classes by their codes](page/w101-false-pairs.md)
- [W102: A moving window dropped the form's circle, edits, mask and mapping unit](page/w102-dropped-options.md)
- [W103: After Sign out, another tab still showed a private result](page/w103-other-tabs.md)
- [W104: A moving window or a change ran on a replaced map](page/w104-replaced-maps.md)
- [W105: A dead control node was shown as up](page/w105-dead-node-up.md)
- [W106: a window counted another place in a year that has another grid](page/w106-one-place.md)
- [W106: The page sent cells to years that have another grid](page/w106-the-pages-places.md)
- [W107: Changing a class rewrote the rules for other years' classes](page/w107-rules-of-other-years.md)
- [W108: With a road drawn, the patch card showed only an error](page/w108-card-beside-a-road.md)
- [W109: Fourteen plantings were lost on Back](page/w109-lost-plantings.md)
- [W110: A total loss was a gap in the page's trend](page/w110-loss-as-a-gap.md)
- [W111: The patch card named the wrong class after a mapping unit](page/w111-cards-class.md)
- [W112: A link did not notice a replaced mask](page/w112-replaced-mask.md)
- [W113: Five smaller faults in drawing](page/w113-faults-in-drawing.md)
- [W401: Changing a colour in the page's legend made a class of its no-data](page/w401-edited-legend.md)
- [W402, W403, R403, W411: the page mixed a result with a newer mask or set](page/w402-replaced-masks-and-sets.md)
- [W404, R402: Compare paired unrelated codes](page/w404-pairs-of-bare-codes.md)
- [W405: six smaller faults of the page](page/w405-smaller-faults-of-the-page.md)
- [W406: a `.vat.dbf` that was dropped with its map was ignored](page/w406-dropped-attribute-table.md)
- [W407: the patch card showed only an error](page/w407-cards-with-only-an-error.md)
- [W412: a job's card uses a legend that was saved later](page/w412-legends-saved-later.md)
- [W413: a new colour made a class of another year's no-data](page/w413-legends-of-other-years.md)
- [W414: a series lacked the year that had a second edition](page/w414-second-editions.md)
- [W415: a legend of colours lifted the refusal of conflicting names](page/w415-legends-of-colours.md)
- [W416: Compare pairs two products' codes if a map is gone and its job had few classes](page/w416-few-classes-of-a-deleted-map.md)
- [W701, W702: A sign-out missed a tab that was away, and Back showed the last user's form](page/w701-sign-out-of-absent-tabs.md)
- [W703, W706 to W710: The page counted something else than the reader had asked for](page/w703-what-the-form-meant.md)
- [W711: A frozen control node was shown as up](page/w711-frozen-node-up.md)

## Python

- [A72: `Result.regions` cannot be joined by `region` if the polygons have a column `REGION`](in_python/a72-unnamed-index-of-regions.md)
- [B604: without pyarrow, Python read the layers of a table of regions as numbers](in_python/b604-layers-read-as-numbers.md)
- [C102, C103: The no-data of a computed array was counted as land](in_python/c102-no-data-of-computed-arrays.md)
- [C104: After `xarray.where`, feet and Mercator were taken as metres](in_python/c104-emptied-crs.md)
- [C105: A sliced array without coordinates kept its file's geotransform](in_python/c105-stale-geotransform.md)
- [C106: A GeoDataFrame's index was dropped from edits and points](in_python/c106-fields-in-an-index.md)
- [C110: `band="all"` on a rasterio dataset gave empty tables](in_python/c110-all-bands-of-a-dataset.md)
- [C114: A cube from stackstac lay half a cell off](in_python/c114-coordinates-at-corners.md)
- [C202: `copy(data=...)` of a reprojected or clipped array counted no-data](in_python/c202-new-cells-on-another-grid.md)
- [C203: A cube from stackstac was half a cell off after a step in rioxarray](in_python/c203-stackstac-after-rioxarray.md)
- [C204: A class named "No data" was counted in a masked or warped array](in_python/c204-names-after-masking.md)
- [C205: A masked netCDF variable in feet was measured in metres](in_python/c205-crs-of-a-masked-variable.md)
- [C206: Years that were only opened and stacked were refused](in_python/c206-stacks-of-years.md)
- [C209: Plantings stayed locked after a year with another CRS](in_python/c209-sketches-and-another-crs.md)
- [C210: A later mask hid an array's loss of no-data](in_python/c210-a-later-mask.md)
- [C321, C322: A warp hid an array's origin](in_python/c321-losses-before-a-warp.md)
- [C322: a comparison that was masked as the guide says is refused after a warp](in_python/c322-sound-comparisons-refused.md)
- [C324: A plain array beside its projection's origin was refused](in_python/c324-plain-arrays-round-a-site.md)
- [E51: Python's save replaced a tile of the job's tile index or STAC items](in_python/e51-save-over-a-tile.md)
- [I15: Python counted the cells that an alpha band hides](in_python/i15-alpha-in-python.md)
- [I16: Python ignored a `crs` that GDAL cannot parse](in_python/i16-unreadable-crs.md)
- [I20: a result from another process had lost its tables and maps](in_python/i20-pickled-result.md)
- [I6: Python counted another file than the rasterio dataset](in_python/i6-another-file.md)
- [L1: forked processes got the results of each other's jobs](in_python/l1-forked-clients.md)
- [L12: Python gave up on a healthy cluster, or too early](in_python/l12-impatient-python.md)
- [L16: on a cluster, Python and R read a file of regions differently from `run`](in_python/l16-arcs-on-a-cluster.md)
- [L18: R and Python let an output replace the map's own file](in_python/l18-clients-replace-their-map.md)
- [L50: a decoded array lost a class that equals its file's no-data value](in_python/l50-decoded-array-edited.md)
- [L6: groups from a table lost classes](in_python/l6-groups-from-a-table.md)
- [L7: three Python calls ended in a foreign or an untrue exception](in_python/l7-foreign-exceptions.md)
- [N206: Python's `Result.metrics` looked only at the first region](in_python/n206-metrics-of-a-result.md)
- [N503: a row of a GeoDataFrame as regions raised AttributeError](in_python/n503-row-as-regions.md)
- [N504: Python refused a table of regions for a dict of maps, or for arrays](in_python/n504-table-of-named-maps.md)
- [N56: Python ignored the names of a `window` or a `bbox`](in_python/n56-named-tuples.md)
- [N60: Python refused named tuples that used to work](in_python/n60-usual-names-of-a-rectangle.md)
- [O208: `store check` left out several kinds of object](in_python/o208-kinds-that-were-not-checked.md)
- [P50: an array that was coarsened to one row kept its old cell height](in_python/p50-coarsened-row.md)
- [P51: Python gave up a download during an outage](in_python/p51-download-in-an-outage.md)
- [P54: Python and R could not send polygons through a slow tunnel](in_python/p54-polygons-through-a-tunnel.md)
- [Q1: R, and Python on a cluster, counted a file of regions that was cut short](in_python/q1-cut-regions.md)
- [Q2: a DataArray whose bands were renamed crashed, or lost its file's mask](in_python/q2-renamed-bands.md)
- [Q4: a masked DataArray counted no-data as a class if its file had a mask band too](in_python/q4-no-data-beside-a-mask.md)
- [Q50: a decoded array lost a class when it was given new integers](in_python/q50-decoded-array-with-new-integers.md)
- [Q6: Python's save replaced the file behind a DataArray](in_python/q6-file-of-an-array.md)
- [Q70: Python heeded an `_Unsigned` that a GeoTIFF had only inherited](in_python/q70-inherited-unsigned.md)
- [T1: Python on a cluster still counted regions that were cut short, in a zip, a folder or GeoJSON lines](in_python/t1-cut-regions-in-archives.md)
- [T2: an array with a type in its encoding lost its file's mask](in_python/t2-type-in-the-encoding.md)
- [T20, T21, T22: holes in the fixes of U1, U2 and U3](in_python/t20-files-behind-objects.md)
- [T26: Python on a cluster counted a cut shapefile that was named zip:// or /vsizip/](in_python/t26-regions-by-any-name.md)
- [T27: Python's save replaced the file behind an array of a WarpedVRT](in_python/t27-file-within-a-name.md)
- [T52: a leftover missing_value hid a class once the no-data value was unset](in_python/t52-missing-value-without-no-data.md)
- [T54: a netCDF or Zarr file of a computed array lost its CRS](in_python/t54-crs-of-a-saved-array.md)
- [T56: a fill value in an array's encoding passed for its file's mask](in_python/t56-encoded-fill-value.md)
- [T70: Python gave polygons a guessed datum](in_python/t70-guessed-datum-of-polygons.md)
- [T76: Python ignored `_Unsigned` on an array that was not decoded](in_python/t76-unsigned-array.md)
- [U12: with fiona, Python sent part of a file of regions to a cluster](in_python/u12-fiona.md)
- [U13, U14, U15: a field in another case, impatience after a job's end, and foreign exceptions](in_python/u13-small-faults-of-clients.md)
- [U2, U3: Python counted a file's gaps and its missing end as class 0](in_python/u2-files-behind-arrays.md)
- [U51: the advice for one coarsened row gave the old wrong area](in_python/u51-advice-for-one-row.md)
- [Y71: Python's patient second try lasted only 5 s with urllib3 1.x](in_python/y71-patience-on-a-kept-connection.md)
- [Y73: Python and R misread or refused some regions that the command line takes](in_python/y73-region-files-in-clients.md)
- [Z72, Z73: Python guessed a file's unit, and R missed its field](in_python/z72-regions-in-python-and-r.md)
- [Z74: `Result.regions` cannot be saved as a GeoPackage if the polygons have a column `region`](in_python/z74-column-named-region.md)

## R

- [A71: R refuses a file of polygons whose field `Name` is blank](in_r/a71-blank-names-in-r.md)
- [B503: a metric of patches made R's trend join the codes of any imports](in_r/b503-patch-metrics-hid-unlike-classes.md)
- [B504: R's trend of a cluster's maps missed an import beside a map without rules](in_r/b504-r-and-the-classes-of-a-clusters-maps.md)
- [C108: A category named "No data" was counted in R and xarray](in_r/c108-names-of-categories.md)
- [C111: A total loss was a gap in R's trend](in_r/c111-loss-as-a-gap.md)
- [C113: R refused a sound table of rules](in_r/c113-table-of-rules.md)
- [C207: A stack of stars maps lost a class](in_r/c207-stacks-in-stars.md)
- [C212: A class that stars had lost went unnoticed after a further step](in_r/c212-classes-that-stars-lost.md)
- [C213: In R, files of one name became one layer](in_r/c213-layers-of-one-name.md)
- [C216: Some steps in stars leave no sign that a factor's numbers are lost](in_r/c216-steps-that-leave-no-sign.md)
- [C311: `calculate_lsm` refused landscapes whose cells differ](in_r/c311-landscapes-of-two-grains.md)
- [C312: R took a size in cells on maps whose cells differ](in_r/c312-sizes-in-cells-in-r.md)
- [C323: A renamed stars factor got wrong classes after a flip](in_r/c323-renamed-factors.md)
- [C332: R's `patch_table` refuses a grid that is the same on both maps](in_r/c332-one-grid-at-two-grains-in-r.md)
- [C403: In R's trend, a year of only background was a gap, or vanished](in_r/c403-years-of-background.md)
- [C411: Numbers that were derived from a stars factor let its positions pass for classes](in_r/c411-derived-numbers-clear-a-factor.md)
- [C412: R refused a list of a cluster's maps on more than 8 grids](in_r/c412-lists-on-many-grids.md)
- [C413: R does not compare the codes of a cluster's maps that it counts one by one](in_r/c413-cluster-maps-counted-apart.md)
- [C415: The ids of R's `lsm_p_` functions were not those of `patch_map()`](in_r/c415-two-kinds-of-patch-ids.md)
- [C416: Numbers that were derived from a stars factor hide that its comparison lost a class](in_r/c416-derived-numbers-clear-a-comparison.md)
- [C602: R's `lsm_p_` functions failed for a point in no patch](in_r/c602-a-point-in-no-patch.md)
- [C605: R's trend joined a code that two maps name differently](in_r/c605-trend-of-two-names-in-r.md)
- [C82: in R, a map in kilometres still had tiny areas once it was given another CRS](in_r/c82-kilometres-and-a-new-crs.md)
- [E37: in R, a window of a map whose rows run north had other cells](in_r/e37-windows-of-south-up-maps.md)
- [I206, I210, I212: the check of a scaled band's thresholds missed two routes, and refused R's probe](in_r/i206-scale-of-imported-maps.md)
- [I21: on oblong cells, `lsm_p_shape` was not that package's](in_r/i21-shape-on-oblong-cells.md)
- [I8: in R, buffers lost their names, and a cluster refused them](in_r/i8-buffers-in-r.md)
- [I9: R ignored the names of a `bbox`](in_r/i9-named-bbox.md)
- [L17: in R, Ctrl-C neither ended the wait for a job nor cancelled it](in_r/l17-interrupts-in-r.md)
- [L3: R lost the names of regions that were not UTF-8](in_r/l3-latin-1-names-in-r.md)
- [L53: a stars proxy lost its new CRS or NA_value, and a cropped one its file's mask](in_r/l53-more-stars-proxies.md)
- [O206: `labels`, `download` and R began a broken download afresh](in_r/o206-downloads-begun-afresh.md)
- [O207: R reported a damaged output as an outage](in_r/o207-damage-in-r.md)
- [O305: Python and R called a damaged large result an outage](in_r/o305-damaged-large-results.md)
- [Q51: R failed on a stars proxy that stacks files](in_r/q51-stack-of-stars-proxies.md)
- [Q7: R ignored the names of a bbox that was a row of a matrix](in_r/q7-bbox-from-a-matrix.md)
- [R301: Python and R had their own check of maps that they count one by one](in_r/r301-copies-of-a-check.md)
- [T25: R misread a bbox matrix unless its columns were named X and Y](in_r/t25-bbox-matrix.md)
- [T3: R misread a bbox whose columns are X and Y](in_r/t3-corners-as-rows.md)
- [T40: R missed a repeated key in regions that only GDAL can open](in_r/t40-key-twice-in-r.md)
- [T58: R counted the whole file of an indexed stars proxy](in_r/t58-stars-proxy.md)
- [T80: R numbered the classes of a categorical stars map from 1](in_r/t80-stars-factors.md)
- [T81: in R, a changed map in kilometres had areas a million times too small](in_r/t81-kilometres-in-terra.md)
- [T83: R mixed up the cells of a cropped stars map with four dimensions](in_r/t83-four-dimensions.md)
- [U1, U4: R counted what terra had made up](in_r/u1-changed-spatraster.md)
- [X70: with terra 1.8.29, a changed map whose rows run north was counted upside down](in_r/x70-terra-upside-down.md)
- [Y52: R takes a full disk for an outage of the cluster](in_r/y52-r-blames-the-cluster.md)
- [Z78: in R, a harmless change to a south-up map mirrored its `window`](in_r/z78-window-of-a-changed-south-up-map.md)

## QGIS

- [A70: QGIS froze while it compared every cell of a map that had not changed](in_qgis/a70-statistics-beside-a-map.md)
- [C101: QGIS took selected features in a random order](in_qgis/c101-order-of-a-selection.md)
- [C109: QGIS ignored a tile layer's no-data settings](in_qgis/c109-tiles-layers.md)
- [C401: In QGIS, a polygon that is all background had no share of a class](in_qgis/c401-background-in-qgis.md)
- [C402: A layer whose CRS was set in QGIS lost the names in its `.vat.dbf`](in_qgis/c402-arcgis-names-in-qgis.md)
- [F70, F71, F72: three regressions of the fixes in QGIS](in_qgis/f70-holes-in-the-qgis-fixes.md)
- [I7: in QGIS, polygons that shared an id got the metrics of their union](in_qgis/i7-shared-ids.md)
- [L2: QGIS dropped any option that came as a list](in_qgis/l2-lists-in-qgis.md)
- [L54, N62: QGIS's destinations were not read as QGIS reads them](in_qgis/l54-names-that-qgis-completes.md)
- [L55: in QGIS, a table in SpatiaLite replaced the job's polygons](in_qgis/l55-tables-in-spatialite.md)
- [N53: QGIS's tables were cut short, or replaced by a job that failed](in_qgis/n53-files-of-qgis.md)
- [P80: QGIS missed a new map on a server that had the old length and date](in_qgis/p80-same-length-and-date.md)
- [Q52: a table that QGIS was told to write into a shapefile deleted the polygons](in_qgis/q52-table-in-a-shapefile.md)
- [Q54: QGIS refused to save a table without shapes to SQLite](in_qgis/q54-table-in-sqlite.md)
- [Q9: QGIS dropped an option whose expression failed, and NumPy's True](in_qgis/q9-failed-expression.md)
- [T23: QGIS's tables still destroyed inputs](in_qgis/t23-qgis-replaces-files.md)
- [T50: on a full disk, QGIS's tables were cut short and the algorithm succeeded](in_qgis/t50-tables-of-qgis-on-a-full-disk.md)
- [T51: in QGIS, a table in a GeoPackage replaced the job's polygons, or another output](in_qgis/t51-tables-in-a-geopackage.md)
- [T73: QGIS refused an ASCII grid whose CRS was set in the layer](in_qgis/t73-ascii-grid-in-qgis.md)
- [T74: QGIS still refused most tables in SQLite](in_qgis/t74-sqlite-by-any-name.md)
- [T82: QGIS counted cells that the layer hid, once its side file was gone](in_qgis/t82-side-file-removed.md)
- [U9, U10, U11, Q21: QGIS guessed a class, replaced a map, wrote formulas and dropped options](in_qgis/u9-qgis-tables.md)
- [Y50: `ogr:all.gpkg` in QGIS appends the rows to another table](in_qgis/y50-rows-in-another-table.md)
- [Y51: QGIS counts the new file behind an open layer](in_qgis/y51-replaced-file-of-an-open-layer.md)
- [Y70: most outputs that began with `ogr:` failed in QGIS](in_qgis/y70-one-way-for-qgis-tables.md)
- [Z51: `ogr:all.fgb` in QGIS loses a table's rows](in_qgis/z51-rows-lost-in-flatgeobuf.md)
- [Z52: `ogr:all.sqlite` in QGIS fails if the file is new](in_qgis/z52-new-sqlite-file.md)
- [Z70: QGIS still counted other cells than the layer's](in_qgis/z70-changes-that-the-comparison-missed.md)
- [Z71: QGIS could count the new map on a server while the layer showed the old](in_qgis/z71-map-replaced-on-a-server.md)
- [Z75: QGIS refused polygons in a plain `.sqlite`](in_qgis/z75-polygons-in-sqlite.md)
