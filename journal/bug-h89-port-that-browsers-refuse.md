# H89: a local cluster's page could be on a port that browsers refuse

Found by a run of the whole suite on four cores.

**How it showed.** A test of the page failed with `ERR_UNSAFE_PORT` at `http://127.0.0.1:10080`. A user of `open` or `cluster up` could meet the same, once in some thousands of clusters.

**Cause.** Ports were handed out from 10000 on, and the Fetch standard blocks 10080.

**Fix.** They begin at 10081. The standard blocks none above that. A folder that already has the port keeps it, and its other control nodes serve the page too.

**Test.** `test_h89_` in `tests/regressions/test_page_port.py`.

**Cost.** None.
