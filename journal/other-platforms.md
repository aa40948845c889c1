# ARM and conda

Clouds sell ARM cores for less, and this field gets its GDAL from conda-forge. 0.3.0 compiled for neither.

## ARM

`./dev arm` unpacks Debian's arm64 libraries into a folder, cross-compiles, and runs 13 commands under qemu: on NEON, on SVE of 256 and 512 bits, and on SVE2.
**All 54,000 numbers and all files equal those of x86-64,** on synthetic and real maps, one of them in degrees. Emulation shows nothing of speed, of seccomp, or of ARM's weaker ordering of memory.

- Two files did not compile, both for SVE. Its vectors have no size, so no array can hold them. They are also in no namespace, so Highway's functions are not found by their arguments.
- The first comparison found differences in tables and maps, on some processors only. That looked like a flaw in vector code, but two runs on x86-64 differed too: threads write rows and tiles as they finish. It now sorts rows and hashes cells.
- Installing the arm64 packages beside the machine's own would need no folder, but changes the whole machine's package database.
- There is no wheel. Its script runs `ldd` on the program and takes the machine's own etcd and NATS, and qemu cannot run its test.

## conda

| With | This broke |
|---|---|
| fmt 12 | `fmt/core.h` lost `format`, and `join` moved to `fmt/ranges.h`. |
| GDAL 3.13 | `GDALGetMetadata` returns a list of constants. |
| Boost 1.91 | Beast's parser has one more pure virtual function. |
| CLI11 2.7 | `IsMember` moved to a header of its own. |
| GCC 16 | One file lacked `<algorithm>`. |

**Compiling proved little.** The first package crashed on every GeoTIFF, since GDAL now gives libtiff's handle only to those who ask for it by name. About 900 of the command line's tests were then run with it:

| Found | Outcome |
|---|---|
| Every zip archive crashed it, since GDAL closes our handle a second time. | Mended, and the recipe's test reads one. |
| GDAL lists S3 with continuation tokens, which the tests' server lacked. | The server has them now. |
| The pixel function `diff` keeps no-data, so such a VRT is counted and not refused. | Its counts are right. |
| PROJ puts the rows of an equidistant cylindrical map elsewhere than we do, on the ellipsoid, so it was not measured on the ground. | The rule for other projections then applied: areas were 8% too large at 22 degrees, with a warning, and empty at 62. The file does not say which formula made it, and the two differ by under 1%, so ours now serves with either PROJ. |
| KML does not give back the column `id`, so writing it is refused. | Open. |
| CLI11 takes `--fill ""` for no option. | A callback now keeps the empty value, which is then refused. |
| libtiff prints a line of its own on a full disk. | Open. |

The tests of netCDF could not run, for want of a plug-in for that GDAL.

conda-forge has neither NATS nor its library. Splitting the cluster's layers off the command line would give a smaller program, but a second list of commands to keep working.
All that we use of libnats is in one file, so the recipe replaces that file with one that refuses to connect.
