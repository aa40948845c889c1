# T602: the check for fill took minutes on a map in very wide strips

**Found by** the run of the suite on a clean Debian, in which `test_s11_a_tiny_geotiff_` missed its 90 s.

**How it showed.** One core took 65 s to import 1.3 million blank columns, and 226 s for 2.5 million.

**Cause.** The temporary copy of a file that is read from the top unpacked whole bands for each read. The check for fill reads hundreds of squares of 64 cells, and each cost 160 MB. Our first guesses were a slow machine and the decoding of strips; a profile showed neither.

**Fix.** The copy is kept in rectangles of 128 KiB, and a read unpacks only those that it meets.

**Tried in vain.** A longer wait, which the second reader rejected. Then a stage of its own and an expected failure, which hid the test's check of memory. All are gone.

**Test.** `test_s11_a_tiny_geotiff_`, with its first limits, now takes 10 s and 25 s at a load of 55 on 32 cores; with rectangles of 1 MiB it took 12 s and 30 s. The second reader saw it miss its 90 s once with five tests to a core, so it runs among the quiet tests, as that reader proposed. `Spool.GivesTheSameCellsAcrossItsPiecesAndBands` guards the cells.

**Cost.** One more copy of each cell. A census of a PNG of 20,000 x 15,000 on four cores took 2.30 to 2.47 s of processor time, against 2.27 to 2.47 s before, in three turns on a busy machine.
