# C215: A point got another's name, and two arguments had no clear answer

**Found by** the independent test of the clients, as leads.

**How it showed.** Under `at`, a second point without a name and a point named `2` gave two rows named `2`. In Python, `region_layer` without regions counted the whole map. In R, a length of the package units gave an error of jsonlite.

**Cause.** A point without a name got its number, whatever the others were called. Nothing looked at the two arguments.

**Still open.** Each should be refused. A first try at comparing the names did not work from Python.

**Test.** `tests/regressions/test_unclear_arguments.py`.
