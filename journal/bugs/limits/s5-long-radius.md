# S5: a radius with many digits filled a control node's memory

Found by an outside reviewer of 0.2.0.

**How it showed.** A radius of 50,000 zeros and `1m`, round 150,000 points, ended a node.

**Cause.** A buffer's name repeats its radius as it was written, and a length could be any text that was a number.

**Fix.** Any length, in any option, may have 40 bytes. So a buffer's name has 241 at most.

**Tests.** `test_s5_` in `tests/regressions`.

**Cost.** None: a double needs 24.

**Second reader.** 5,000 radii, a radius padded with spaces, and 100,000 long names with nine radii of 40 bytes were all refused, in under 300 MiB.
