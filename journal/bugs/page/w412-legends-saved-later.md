# W412: a job's card uses a legend that was saved later

Found by the independent test of the fix of [W402](w402-replaced-masks-and-sets.md).

**How it shows.** A job's largest patch has 5,000 ha. Once CORINE is saved with its mask, which holds 48, the patch's card says 1,500 ha. A legend that is saved with the map does the same, also in **Change and run again**.

**Cause.** A legend changes no version. A job that had none names none, so the page's further queries take the present one.

**Fix.** A result's `run.job` already has the legend that it used, and its mask's rule without that mask's no-data. So nothing new is stored (web/src/api/saved_legends.ts).
The card and "before" now name the result's legend, or an empty one. A mask's legend cannot be named, so the card is refused if the mask would now keep other classes.
**Change and run again** waits in both cases. Only classes that the map holds count, so saving mere names stops nothing.

**Other ways.** Noting the legends in `inputs` would not have helped the jobs of earlier releases.

**Test.** `W412` in `web/tests/replaced_inputs.spec.ts`. The first draft of one case asked for the old area under a mask's new legend, and failed on the refusal. It now asks for the refusal.

**Cost.** A map's document has a new member, `legend_rules`. A further query with a mask, and a link from a job, make one or two more small requests.
The legend of a map of zones is not compared, as it only removes whole zones.
