# W412: a job's card uses a legend that was saved later

Found by the independent test of the fix of [W402](bug-w402-replaced-masks-and-sets.md). It is open, and no fix has been tried yet.

**How it shows.** A job's largest patch has 5,000 ha. Once CORINE is saved with its mask, which holds 48, the patch's card says 1,500 ha. A legend that is saved with the map does the same, also in **Change and run again**.

**Cause.** A legend changes no version. A job that had none names none, so the page's further queries take the present one.

**What a fix needs.** `inputs` could also say which of its own classes each map's saved legend left out. It must count only classes that the map holds, or saving mere names would stop the cards of all earlier jobs.

**Test.** `W412` in `web/tests/replaced_inputs.spec.ts`.

**Cost.** None yet, as it has no fix.
