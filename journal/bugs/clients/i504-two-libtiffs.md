# I504: the conda package could be installed with libraries that crash it

Found while following [a lead](../../leads-about-inputs.md#current-versions-of-gdal).

**How it showed.** A census of a plain GeoTIFF ended in a segmentation fault, in libtiff's `_TIFFFillStrilesInternal`.

| conda-forge's GDAL | libtiff | The census | The recipe allowed it |
|---|---|---|---|
| 3.12.3 | 4.7.2 | Crashes | No |
| 3.13.0 | 4.7.2 | Crashes | To build with |
| 3.13.2 | 4.7.2 | Runs | To build with |
| 3.13.3 | 4.7.1 | Crashes | To build with |
| 3.13.3 | 4.7.2 | Runs | Yes, and these were the newest |

A built package also accepted any later 3.13 with any later 4.7.

**Cause.** It is ours. That GDAL has a hidden copy of libtiff, and we give its handles to the separate libtiff, whose structures differ even between 4.7.1 and 4.7.2. Debian's GDAL and the wheel's use the same libtiff as we do.

**Fix.** The recipe names one exact pair, to build and to run. We solved it with rattler-build, but did not compile it again. The table is from Debian's build of the program, with those libraries.

**What is left.** A program that is built by hand against another such pair still crashes. To mend that, it would have to do without GDAL's handles.

**Test.** tests/deploy/test_versions.py checks that the recipe pins both.

**Cost.** The package cannot share an environment with another GDAL.
