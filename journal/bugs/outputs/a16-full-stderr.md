# A16: a full or closed stderr aborted the program

Found by an outside reviewer of 0.2.0.

**How it showed.** With `2>/dev/full`, a warning or an error ended in SIGABRT.

**Cause.** `fmt::print` throws when its stream fails.

**Fix.** `set_up_process` replaces `stderr` by a stream that never fails, so no caller has to remember. It also fills closed standard descriptors, and
keeps a broken pipe on stderr from ending the program.

**Tests.** `test_a16_*` in `tests/regressions`, and `test_trouble_with_stderr_changes_no_outcome` in `tests/cli/test_publishing.py`.

**Cost.** None.

**Second reader.** Closed stdin and stderr in a job with a warning and a map to write, and sent a table to a full stderr. The first gave its map, and
the second status 2.
