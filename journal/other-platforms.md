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

conda-forge has neither NATS nor its library. Splitting the cluster's layers off the command line would give a smaller program, but a second list of commands to keep working.
All that we use of libnats is in one file, so the recipe replaces that file with one that refuses to connect.
