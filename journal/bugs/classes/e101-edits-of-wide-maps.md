# E101: on a map of a wide type, edits with groups were refused, and the advice gave a wrong answer

Found by the independent test of edits.

**How it showed.** An edit of class 23 with `--group forest=23..25` got "The map's import turned the class 23 into 1; write 1", on a file that was never imported. The 1 was then grouped again.

**Cause.** The reader of such a file applies the job's reclass. The wrapper for that was the import's, which records its rules in the map's description.

**Fix.** A job has its own wrapper, `with_reclass_applied`, which leaves the description alone.

**Test.** `tests/cli/test_edits_of_wide_maps.py`, for five types, in `run`, `verify`, `rank` and `change`.

**Cost.** None.
