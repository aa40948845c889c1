# W1: building one pack's index took up to 1.5 GB

Found by an outside reviewer of 0.2.0.

**How it showed.** A map in degrees of 30 classes, in bricks of 4 x 2 cells, took a worker of one core to 1,200 MiB with no job running. It was killed again and again.

**Cause.** Folds and chips were built under no meter. The tests limited memory by an rlimit, where a failed allocation was caught; a real machine kills instead.

**Fix.** `packed/build_index.h` builds each under a hard limit of 384 MiB, which every allocation checks, and within the limit of all the process's tasks.
Past its own limit the file says "no index", so nobody tries again. If other tasks leave no room, it is built later. The loader, an import and `run` all go through it.
A build has a thread of its own, since a refused allocation leaves scratch buffers in any state.

**Tests.** `test_w1_` in `tests/regressions/limits/test_job_memory.py` (the loader), and `tests/cluster/test_index_memory.py` (an import). Both read the peak resident size.

**Cost.** A pack whose fold took more than that to build is now labelled from its cells by every job. A city takes 110 MB.

**Second reader.** Imported seven speckled maps, in metres and in degrees, on both sides of the limit. The peak was 461 MiB, and whole maps, windows and grids gave the numbers of their GeoTIFFs.
