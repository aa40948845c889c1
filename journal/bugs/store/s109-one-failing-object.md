# S109: one object that always got 500 hid all losses from `store check`

Found by the independent test of buckets and deployment.

**How it showed.** The check ended with status 3 and printed no loss, not even those that it had found.

**Cause.** A step failed at the first such object, and could only be repeated.

**Fix.** If the store's identity can be listed, the object is put off until all others have been read. The command then tries for a minute, prints the losses, names what still fails, and exits with 3. Calling the object `unreadable` would let an operator accept as lost what is only busy.

**Test.** `test_s109_`, and `test_the_background_check_goes_on_` in `tests/regressions/in_python/test_kinds_of_objects.py`.

**Cost.** A bucket that lists but serves no object is asked for each one before the check gives up.
