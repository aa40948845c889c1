# Y71: Python's patient second try lasted only 5 s with urllib3 1.x

Found while strengthening the test of [P54](p54-polygons-through-a-tunnel.md).

**How it showed.** With Debian 12's urllib3, a tunnel that held 6 MB of polygons back for 7 s still made `submit` fail.

**Cause.** The second try reused the connection of the probe. That urllib3 sends on such a connection with the timeout of the request before.

**Fix.** The probe closes its connection.

**Test.** `test_p54_python_*` in `tests/regressions/jobs/test_slow_lines_and_links.py`. It now delays every large request, and for longer than the probe may take.

**Cost.** One more connection.

**Attacked.** A tester read the change and ran its test, which is stricter than before. No other attack was tried.
