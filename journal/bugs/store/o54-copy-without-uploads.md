# O54: a copy of the store without `uploads/` passed, and pending jobs failed

Found by a tester of the operator's tools. It is a hole in the fix of [G21](g21-incomplete-copy.md).

**How it showed.** The copy was broken off before its last folder. A job with polygons failed as damaged before the copy was finished.

**Cause.** The inputs of pending jobs were not looked for.

**Fix.** Their polygons, long requests and maps are. An import's upload had to have some file, but its files were not compared ([R55](r55-parts-of-results-and-uploads.md)).

**Test.** `test_o54_` in `tests/regressions/store/test_proof_corners.py`.

**Cost.** The first start after a move takes a listing for each such job.

**Attacked.** A tester moved a whole store with pending imports, and with pending jobs whose map and regions had been purged. It was accepted, and all those jobs were done.
