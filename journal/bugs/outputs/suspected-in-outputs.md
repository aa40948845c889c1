# Five suspected bugs of the outputs

Found by an outside reviewer of 0.2.0, who read the code but did not reproduce them.

| The suspicion | What we found |
|---|---|
| A raster's tiles have offsets of 32 bits. | True for a part of over 4 GiB, as a unit test shows. Mended with [A12](../metrics/a12-focal-on-strips.md). |
| A folder is not flushed after the renames. | True. Mended with [A9](a9-outputs-together.md). No test cuts the power. |
| SIGHUP and SIGPIPE leave hidden folders. | True. Mended with A9 too. |
| Slow moving windows pass for a hang. | Not reproduced in 40 s with `--side 1001` on noise of 250 classes, on one worker, in 0.2.0 or now. Since [W3](../jobs/w3-computing-is-no-hang.md), processor time counts as a sign of life. |
| A link goes the short way round the Earth in a window that does not wrap. | No bug, by the code. A line does that only if its ends are over half a turn apart, and in so wide a window its length is measured the short way too. |

**Second reader.** In a window of 358° that does not wrap, a link was measured and drawn the short way. SIGHUP at random moments of 14 commands left nothing. No part of over 4 GiB was written.
