# L2: QGIS dropped any option that came as a list

Found by a tester of the clients.

**How it showed.** `GROUP=` given twice, or `BBOX=[...]`, gave the census of the whole, unchanged map, with status 0.

**Cause.** QGIS turns a list, a dict or a rectangle into empty text, which we took for an option that was not given.

**Fix.** A list is joined as on the command line. Any other object that gives no text is refused.

**Tests.** `test_l2_*` in `tests/regressions/clients/test_client_options.py`.

**Cost.** None.

**Second reader.** Of 23 values of odd types, an expression that fails and a flag that is no plain boolean were still dropped (Q9).
