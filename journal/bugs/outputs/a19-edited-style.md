# A19: a style that the user had edited was replaced

Found by an outside reviewer of 0.2.0.

**How it showed.** A changed label in `out.qml` was gone after the next run.

**Cause.** The first line alone marked a style as ours.

**Fix.** That line now holds a checksum of the rest. The program, Python and R replace a style only if it matches.

**Tests.** `test_a19_*` in `tests/regressions`, `test_python_and_the_program_know_each_others_styles...` in `tests/cli/test_publishing.py`, and R's
`test-cluster.R`.

**Cost.** A style of 0.2.0 has no checksum, so it stays until the user deletes it.

**Second reader.** Added a line to a style, changed its first line, and emptied it. Each was kept. An unedited one was replaced although `--legend` named it
(E7).
