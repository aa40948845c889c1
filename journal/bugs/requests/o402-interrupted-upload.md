# O402: an interrupted `import` kept its upload for a day

Found by the independent test of the operator's tools.

**How it showed.** After Ctrl-C in the upload of a large map, the next try was refused for lack of room.

**Cause.** The command abandoned its upload after an error, but not after a signal. So did `regions add` for a large set.

**Fix.** Both go through `with_upload`, which also does so on SIGINT, SIGTERM and SIGHUP. After SIGKILL or a crash, the upload still has to expire.

**Test.** `test_o402_` in `tests/regressions/requests/test_interrupted_uploads.py`.

**Cost.** An interrupt waits for one request, and for 5 s at most.
