# L12: Python gave up on a healthy cluster, or too early

Found by a tester of the clients.

**How it showed.** `result(timeout=600)` bore a shorter outage than `result()`. And 32 MB of polygons could not be sent at 10 Mbit/s.

**Cause.** With a timeout, the wait had no patience of its own. And a body had to be sent whole within the time for connecting.

**Fix.** The wait uses the time that is left. A body is sent in pieces, each with its own time.

**Tests.** `test_l12_...` in `tests/regressions/clients/test_patient_clients.py`.

**Cost.** None.
