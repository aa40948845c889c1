# O304: a map that 0.3.0 imported with a legend counts that legend's no-data

**Found by** the independent test of the operator's tools.

**How it showed.** 0.3.0 runs `import map.tif --legend corine`. The new release counts 48 as a class of that map, with no warning: 5,400 ha in place of 4,296.96. So it does with MapBiomas's 0, and with a class that the map's own legend calls "No data". The same happens if a client of 0.3.0 imports to a new cluster. The file with the same legend is right, and so is the import if the job names the legend again. The changelog says that the rule "also holds for imported maps".

**Cause.** As the tester read it, `rules_of_legend` is applied to a job's legend and to one saved in the ledger, never to the one in a manifest. New imports apply it to their cells, and those of 0.3.0 did not. For a product, the manifest has only the classes' names, so the product must be recognised by those.

**Fix.** A job on such a map, or with it as a mask, is refused until a rule or a legend names the code (`census/earlier_imports.h`). A legend that is saved with the map answers for all jobs.
We first meant to leave the code out unasked. But 0.3.0 kept no record of its reclass, so after `--legend mapbiomas --reclass 15=0`, the class 0 is land and looks the same.

**Left open as O309.** A job on one map, with no legend or shapes, is admitted without reading the manifest. So it is accepted, and then fails with the question. The record of the map would have to say which maps are in doubt.

**Test.** `test_o304_` in `tests/regressions/upgrades/test_legends_of_earlier_imports.py`.

**Cost.** Jobs on such a map are refused until a legend or a rule names the code, even where that code is land.
