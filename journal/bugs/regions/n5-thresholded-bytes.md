# N5: a thresholded map of bytes was refused with regions

Found by an outside reviewer of 0.2.0.

**How it showed.** With `--group green=128.. --group other=*` and polygons, a job failed with "more than 255 classes".

**Cause.** The mask needs a byte for the outside. It looked for one before the reclass, in a chunk that used all 256. So did the margins of `focal` and `density`.

**Fix.** If no byte is free, `byte_for_no_data` frees one by joining two values that the reclass joins anyway. The mask of `verify` numbers its bytes after the reclass.

**Tests.** `test_n5_*` and `test_a_thresholded_map_with_all_256_values_has_room_for_no_data`.

**Cost.** One more pass over such a chunk.

**Second reader.** Five reclasses of a map with all 256 values, by polygons, buffers and a grid: `run` and `verify` agreed, and so did a map that was classified beforehand, for the two that had one.
