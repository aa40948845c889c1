# O404: `pip install` kept the program of 7bab56d9

Found by the independent test of the operator's tools.

**How it showed.** Over the earlier wheel, the manual's command installed nothing, and succeeded.

**Cause.** Both builds called themselves 0.3.0.

**Fix.** The version is 0.4.0. We built both wheels, and pip replaced the earlier one. The manual's step of uninstalling first is gone.

**Tests.** tests/deploy/test_versions.py asks that every package has the program's version, and that this is above the changelog's earlier releases. That fails with the program of 7bab56d9.

**Cost.** None.
