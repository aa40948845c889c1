# Classes that JPEG made up were counted

Found by a review of the warnings that stood beside a wrong number.

**How it showed.** A map in JPEG or lossy LERC gave many classes and patches that the land does not have, with a warning.

**Cause.** Such a file only got that warning.

**Fix.** It is refused, also as a tile. Floats under ranges are amounts, and pass.

**Tests.** `test_e24_*`, `test_e38_*`, `test_e42_*` and `test_p22_*`.

**Cost.** Whole amounts in JPEG must be copied once.
