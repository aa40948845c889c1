# S423: a legend of colours still lifts the refusal of conflicting saved names

Found by the independent test of the later fixes.

**How it showed.** Two maps had exchanged the codes of forest and towns, and their saved legends said so. `change` and a series with `--group` were refused. With a legend of one colour and no name both ran, and unchanged forest fell from 75% to 25%.

**Cause.** `check_codes` in `control/admission/maps_agree.cpp` drops the saved legends if the request has any legend. So [the fix of W415](../page/w415-legends-of-colours.md) sees only the names in the maps' own files.

**Fix.** The saved names are compared whether or not the job takes that legend.

**Cost.** Admission also reads the saved legends of such a request, which was not timed.

**Test.** `test_s423_` in `tests/regressions/classes/test_codes_after_the_fixes.py`.
