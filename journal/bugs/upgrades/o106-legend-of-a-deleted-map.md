# O106: deleting a map with a legend failed a pending `import --from`

Found by the independent test of the operator's tools.

**How it showed.** The import failed, since its old map's legend was gone.

**Cause.** Its end looked for the legend only under the map's name.

**Fix.** It also looks in the trash, whose record of that version stays for as long as a job uses it.

**Test.** `test_o106_` in `tests/regressions/upgrades/test_across_releases.py`.

**Cost.** None.
