# E104: `submit --invalid skip --regions-out` always failed

Found by the independent test of edits.

**How it showed.** "The result has 3 regions where 5 were sent", from `submit` and `query`.

**Cause.** Only `run` took the skipped regions out of the layer that it saves.

**Fix.** `RegionOptions::save` does so for every command, by the result's `skipped`.

**Tests.** `test_e104_` in `tests/regressions`.

**Cost.** None.
