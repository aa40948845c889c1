# S202: back on 0.3.0, a pending import with `--fill` counted its fill

Found by the independent test of the store's fixes.

**How it showed.** The import ended as done, with the fill as a class.

**Cause.** [The fence](o102-misread-by-0.3.0.md) went by a record's fields. 0.3.0 also ignores what it does not know in an import's request.

**Fix.** Every pending import that a later release accepted has the tag that 0.3.0 refuses.

**Test.** `test_s202_` in `tests/regressions/upgrades/test_going_back.py`.

**Cost.** Imports must end before one goes back.
