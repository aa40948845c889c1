# L6: groups from a table lost classes

Found by a tester of the clients.

**How it showed.** A pandas Series that named forest twice kept only its last class. In R, a data frame of two groups gave other areas than the same list.

**Cause.** Python built a dict, in which the last of equal keys wins. R took every table of two columns for the rules of a reclass.

**Fix.** Python refuses a key that is given twice, as R does. In R, each column of a table of groups is a group.

**Tests.** `test_l6_*` in `tests/regressions/clients/test_client_options.py`.

**Cost.** None.

**Second reader.** Series, data frames and matrices were read rightly or refused. A key that raw JSON repeats still lost its first value (Q10).
