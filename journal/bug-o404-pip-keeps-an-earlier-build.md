# O404: `pip install` kept the program of 7bab56d9

Found by the independent test of the operator's tools.

**How it showed.** Over the earlier wheel, the manual's command installed nothing, and succeeded.

**Cause.** Both builds call themselves 0.3.0.

**Fix.** The manual has a step for upgrading, which uninstalls first. The cause goes only when the version is raised.

**Test.** None.

**Cost.** One more command.
