# D55: a renewal moved a relative `shared_cache`

Noticed by the second reader of [R24](r24-set-in-a-renewal.md).

**How it showed.** The new files had an absolute path beside the operator's copy of the old file. The first `init`'s own `--set` was refused as a change.

**Cause.** The settings were taken after their paths had been resolved.

**Fix.** They are taken as they are written.

**Test.** `test_d55_` in `tests/regressions/nodes/test_operator_commands.py`. The fix cost nothing.

**Second reader.** A tester read the change and ran its test, and found no fault.

**Attacked.** A tester renewed twice, from a copy in another folder, with five spellings of the path and a relative `etcd_program`. It held: only the credentials changed.
