# Unsafe readers, floats and degrees

Version 0.1.0 gave wrong numbers, with no error, for Python arrays, for floats converted as it advised, and for some maps in degrees.
Now several threads read a raster only if its format is on a list of safe ones, and floats are read directly.
A map that may be in degrees gets no areas until the user says what its units are.

Timings are medians from a shared 32-core machine that other builds were loading, with 5 threads and GDAL 3.6.2.
The commits begin with "raster: one reader unless known safe, floats as classes, and degrees never as metres".

## Threads that shared a file

**The problem.** Of 30 censuses of the Ecuador map as a NumPy array, 10 had a wrong digest (23 in the first report). Each
thread opened its own GDAL dataset, and we had assumed that datasets share nothing. `strace` showed otherwise for a VRT
with a raw band, which is how Python passed arrays: two threads called `lseek` on the same descriptor. GDAL keeps one
handle for each raw file in a process, so a thread could read another thread's rows. They were valid classes, so every
later check passed.

We ran 33 combinations of format and VRT against 0.1.0. Four gave wrong digests: a raw band, a warp of one, a raw *mask*
over a GeoTIFF, and arrays. The third shows that the whole VRT must be examined, not just the chosen band.

| Option | For | Against |
|---|---|---|
| One reader for raw bands only | Slows nothing else | Repeats the assumption that failed, for over a hundred drivers |
| One reader for everything | Simplest | GeoTIFFs would be decoded by one core |
| **A list of what is safe; one reader for the rest** | An unknown driver is slow, not wrong | JPEG 2000 is slower |

We built and measured only the last.

| | 0.1.0 | Now |
|---|--:|--:|
| Tiled GeoTIFF, 400 M cells | 0.22 s | 0.21 s |
| The same with 16-bit cells | 0.37 s | 0.39 s |
| The same as a VRT of 2,500 GeoTIFFs | 0.65 s | 0.62 s |
| Compressed netCDF-4, 100 M cells | 0.92 s | 0.69 s |
| JPEG 2000, 20 M cells | 0.40 s | 0.65 s |
| Array of 81 M bytes | 0.26 s | 0.21 s |
| The same as floats | 1.89 s | 0.45 s |
| The same, masked | 1.61 s | 0.48 s |

**What failed.** Python first wrote arrays as ENVI files, whose header is six lines of text. GDAL could not open an array of
one cell, because it identifies a format from the first bytes of the data file. Cells that happen to spell another
format's signature would be at risk too. Python now writes a plain TIFF. The first version of the safety check also slowed
the large mosaic from 0.64 s to 0.75 s, with several system calls for each piece.

**A wrong guess.** We suspected that a resampled VRT would give different cells for different read windows. Six
resamplings gave one digest each, across threads, tile sizes, `verify` and an import.

**Why the tests missed it.** The arrays in the tests were smaller than one chunk, so only one thread ever read them. The
test of formats had no raw band. `test_racing_readers.py` uses 12.6 M cells and repeats each census; `RACE_REPEATS=30`
passed for all 33.

## Advice that corrupted the map

0.1.0 refused floats and advised `gdal_translate -ot Int16`, which turns NaN into class 0. The test only checked that the
message named a command. The other advice had the same fault: `gdalwarp -r near -t_srs` fills the corners of the new
map with 0, and so does copying a mosaic with gaps into a GeoTIFF.

Floats now need no conversion. The remaining commands are complete, live in `raster/advice.h`, and write a VRT, so gaps
stay gaps. `test_advice.py` takes each from the message, runs it in a shell, and checks the census of its output. Where no
command is always right, as for a second no-data value, the message has none.

## A CRS that a GeoTIFF disguises

A cluster imports GeoTIFFs from URLs, and a GeoTIFF's citation can hold a CRS that makes PROJ open a file. Our first defence
searched the file's bytes for such text. But libtiff also accepts the citation stored as 16-bit numbers, and a test that did
so had its file opened. We now check the tag as libtiff parsed it, and have GDAL read the CRS straight afterwards.

## Degrees without a CRS

A file that *says* its axes are longitude and latitude is measured on WGS 84. For a file that only *looks* so, we could guess
WGS 84, or report no areas. A wrong guess is off by a factor of about 10¹⁰, so we report none, and print the command for
either answer. Counts, shares and the digest are unaffected. One case cannot be told apart: a map with 1-degree cells and
a corner at 0, 0 looks exactly like a simulated landscape. It is measured in metres, with a warning.

Reading the units from GDAL's metadata was not enough. For a variable stored as (longitude, latitude), GDAL gives the
same metadata, and a geotransform with the latitudes as x. So we ask the netCDF file which dimension comes last. Such a map
gets no areas, even if it has a grid mapping.

The old tests made every georeferenced file with GDAL, and gave each map in degrees a CRS. The new ones write netCDF files directly.
