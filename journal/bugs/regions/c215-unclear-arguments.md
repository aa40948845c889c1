# C215: A point got another's name, and two arguments had no clear answer

**Found by** the independent test of the clients, as leads.

**How it showed.** Under `at`, a second point without a name and a point named `2` gave two rows named `2`. In Python, `region_layer` without regions counted the whole map. In R, a length of the package units gave an error of jsonlite.

**Cause.** A point without a name got its number, whatever the others were called. Nothing looked at the two arguments.

**Fix.** Each is refused, with its remedy. The names are compared where the points of any format are gathered.

**What failed first.** The comparison never saw a point without a name. Both readers had already put in its number, since an empty name was the sign of a table's blank row. A blank row now says so itself.

**Test.** `tests/regressions/clients/test_unclear_arguments.py`.

**Cost.** New refusals. The names are sorted once, and only if some points have one and others none. Not timed.
