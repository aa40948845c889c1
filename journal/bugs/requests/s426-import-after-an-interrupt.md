# S426: an import that was interrupted in its upload still replaced the map

Found by the independent test of the later fixes.

**How it showed.** The node that took the upload of `import --overwrite` was paused, and Ctrl-C came 3.2 to 3.35 s later. In 3 of 3 runs the command ended by that signal and said nothing, yet the map was replaced.

**Cause.** Since [the fix of O402](o402-interrupted-upload.md), a signal waits for a DELETE while the main thread runs on. That went to another node, finished the upload and submitted it, before the DELETE had left the paused node.

**Fix.** `with_upload` submits nothing once a signal has come. That holds for `regions add` too.

**Cost.** None.

**Test.** `test_s426_` in `tests/regressions/requests/test_interrupted_uploads.py`.
