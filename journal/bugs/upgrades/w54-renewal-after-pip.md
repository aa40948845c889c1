# W54: after pip had replaced the wheel, a node that started anew died

Found by a tester who attacked [the fix of Y22](y22-moved-program.md).

**How it showed.** `error while loading shared libraries`, just after `This node starts anew`.

**Cause.** The node executed its old program, which pip had moved and deleted. That looks for its libraries beside its own path.

**Fix.** A node of the wheel executes the program at the path from which it was started.

**Test.** `test_w54_` in `tests/regressions/jobs/test_workers_disks.py`. It has the wheel's layout and checks which file runs; it builds no wheel.

**Cost.** Such a node goes on as the new version, just as after a restart. One that starts anew in the seconds while pip has removed the old files and not yet written the new ones still ends.

**Second reader.** A tester read the change and ran its test, but tried no real wheel.

**Attacked.** A tester started a worker of a real wheel through a relative link, had pip replace the wheel twice, and made it start anew. It held: its jobs ended, and it imported a GeoTIFF.
