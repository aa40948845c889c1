# E51: Python's save replaced a tile of the job's tile index or STAC items

Found as we checked the fix of T27.

**How it showed.** `save(overwrite=True)` destroyed an input.

**Cause.** Python worked out a map's files by itself, and knew only folders and VRTs.

**Fix.** The program lists the files that it has found in the file that `PATCHCENSUS_LIST_OF_INPUTS` names, and Python spares them all. An older program ignores that variable.

**Tests.** `test_e51_*`.

**Cost.** A result holds the names of its map's files.

**Attacked.** A tester saved over unread tiles of nested VRTs and of a folder, also through a link; all were spared.
