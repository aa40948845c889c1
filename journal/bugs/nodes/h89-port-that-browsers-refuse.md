# H89: a local cluster's page could be on a port that browsers refuse

Found by a run of the whole suite on four cores.

**How it showed.** A test of the page failed with `ERR_UNSAFE_PORT` at `http://127.0.0.1:10080`. A user of `open` or `cluster up` could meet the same, once in some thousands of clusters.

**Cause.** Ports were handed out from 10000 on, and the Fetch standard blocks 10080.

**Fix.** They begin at 10081. The standard blocks none above that. A folder that already has the port keeps it, and its other control nodes serve the page too.

**Test.** `test_h89_` in `tests/regressions/page/test_page_port.py`.

**Cost.** None.

**Second reader.** Where the kernel's own ports end below 10080, as with the old setting 1024 to 4999, ours began just above them, and so included 6000, 10080 and other refused ones.
They now begin at 10081 there too, which `Ports.LieAboveThoseThatBrowsersRefuseWhereverTheKernelsAre` shows. `test_h89_` shares no port or counter with anything else, and fails on the program from before the fix.
