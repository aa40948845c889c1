# Windows, and clients without the program

FRAGSTATS runs only on Windows, and so do many of its users. We ran only on Linux, and told a Mac's user to install a program that does not exist.

## The seam

| Option | Outcome |
|---|---|
| A header of ours in place of every system header, and a condition wherever Windows differs | A prototype did so. It changed 290 lines in 83 files, and left about 25 conditions in them. Each new `#include <unistd.h>` would have broken the build. |
| **The layers keep speaking POSIX, and `src/windows` supplies it** | Chosen. The build includes `posix.h` first in every file, and writes the missing headers. No other folder has a condition, and Linux makes the same calls as before. |
| An interface for files, with two implementations | Not built. It would have rewritten the publishing code, on which safety rests, for no gain on Linux. |

What POSIX has no call for is in `base/system.h`: eight small things. Three files are replaced whole: the cleanup, the process's set-up and that header's source.
`cmake/windows_dependencies.cmake` lists what is left out, and `without_nodes.cpp` answers for the few node functions that other layers name.

What still costs an edit in shared code is `std::filesystem::path`, which is wide on Windows and does not turn into a `std::string` by itself. That was about 40 lines.

## The compiler and the libraries

- **PyPI's ziglang** has Clang, libc++ and the headers of Windows in one wheel. Debian's MinGW was not tried: its GCC emulates thread-local variables, which the allocator reads, and misaligns AVX vectors on the stack.
- The prototype took Boost, fmt and the JSON library from conda-forge. **Debian's own headers do,** with two definitions, so both builds have the same versions, and `./dev windows` needs no conda.
- GDAL, curl, OpenSSL, zlib and zstd are the libraries in rasterio's wheel, linked by import libraries that we write. Only TBB, Highway and xxHash are compiled: 29 s on six jobs, with the downloads.
- The wheel is 30 MB. The program lies beside its libraries in a package of its own, and the command is a launcher in Python. A real program in `Scripts` would not find them, least of all after pipx has copied it.
  The launcher puts itself into a job object, so that ending it ends the program.

## Where safety rests

| Matter | What was done |
|---|---|
| Cancelling | Python, R and QGIS end a process with no warning. Each hidden folder has a file that its owner holds open, and the next run removes folders whose file nobody holds. A folder without that file may be a Linux run's on a shared drive, and stays. So does one with files under `old`. |
| The same for an import's passing copies | The next such import removes them, on Linux too. |
| A folder left by each `--labels` | GDAL's files were opened by `fopen`, which forbids removing them. They are now opened like ours, and what still resists is removed at exit. |
| Case | Outputs are compared as Windows folds them, beyond ASCII. |
| Backslashes | About 20 places cut a name at its last `/`, so a mosaic's tiles would have been looked for in the current folder. A word that begins with an existing folder gets forward slashes, on the command line and as a source. |
| A crash, lack of memory | They run the cleanup, and end with the documented status. **Not tested.** |
| Starting again after a disk's error in HDF5 | Left out. The command fails with that error. |

## Clients without the program

Legends have 300 lines of rules for finding their columns. Writing those again in Python and R, or a strict part of them, would let three readers disagree.
So the cluster reads the file, with the program's own parser, which needs no GDAL for text. Styles and workbooks do need it, and are refused there.
Shapes go through the readers that regions already had.

Python and QGIS opened a terminal only to make the program show progress. Now they set `PATCHCENSUS_PROGRESS`, and read a pipe.

## What was checked, and what is left

`./dev wine` runs 32 checks under Wine 8. Thirteen commands give Linux's numbers and files, with the same GDAL. Windows's Python follows the tutorial, and uses a cluster on Linux over TLS.

Of 119 cases in six files of `tests/cli` (publishing, import, labels, tile sets, web sources, racing readers), run once under Wine, 111 passed. The time ran out before another 19.
Four failed for `/dev/stdout` and its likes, two for dangling links of Linux's, which Wine hides, one for SIGTERM, and one as it names `out.PRJ` in small letters.
For such a run, let `PATCHCENSUS` name a script that calls `wine` on the program, take the settings from `tests/windows/conftest.py`, and keep an idle `wine cmd` running.

Two wrong guesses about a run that lasts long enough to be cancelled: an empty VRT of 900,000 cells a side is counted in 0.3 s, and outputs are published before the result is printed, so an unread pipe holds nothing back.

Left to do:

- **CI runs none of this,** so any change can break the build for Windows unnoticed. A stage needs: those hundred cases as a list in `./dev wine`; Windows's Python and C library from somewhere other than micromamba,
  or that among what `./dev` installs; and three passes from a clean folder. On a busy machine the first build took 15 minutes, the Wine prefix 5 and the checks 3, so it does not yet fit into five minutes.
- The wheel relies on the machine's `vcruntime140.dll`, as rasterio's does. Wine has its own, so a machine without it was not tried.
- Real Windows asks whether a certificate was revoked, which a cluster's own authority cannot say. `CURLSSLOPT_REVOKE_BEST_EFFORT` should cover that, but Wine passes either way.
- No check covers a crash, lack of memory, a full disk, an output that another program holds, the launcher's job object, or R and QGIS on Windows.
- Paths in a VRT or a list of tiles that have backslashes are left to GDAL, and were not tried.
