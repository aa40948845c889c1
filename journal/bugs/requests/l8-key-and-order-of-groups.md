# L8: a key that was used again with the groups in another order gave the first job

Found by a tester of the clients.

**How it showed.** The second request got 202 and the first job, whose class 1 was another group.

**Cause.** A request's hash sorted all keys, but the order of groups numbers the classes.

**Fix.** Groups are hashed as a list. A key that 0.2.0 stored is still compared in its way, so a repeat across an upgrade finds its job.

**Tests.** `test_l8_*` in `tests/regressions/clients/test_client_options.py`.

**Cost.** None.

**Second reader.** A key was used again with numbered groups in the same order, as a list, and reversed. Only the last was refused.
