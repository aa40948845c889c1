# W402, W403, R403, W411: the page mixed a result with a newer mask or set

Found by the independent test of the page. R403 is what the first fix left, and W411 what it broke.

**How it showed.** After a job's mask was replaced, its largest patch had 2,500 ha in the list and 1,000 ha on its card, and **Change and run again** took the new mask in silence (W402).
Stored barriers did the same. In a form, **Before and after** kept its old "before", so that a planting seemed to destroy 59% of the class (W403).

**Cause.** The card, the trend and "before" are further queries, which name the mask and the sets anew. Only the map's version was checked.

**First fix.** `api/named_inputs.ts` compared when each named input was stored with the result's time. An older mask or set that was restored from the trash kept its time, and passed (R403).
It also looked up `map:zones` as a map's name, so no form with zones gave a result (W411). We did not give a restored set a new time, since the check of jobs that are pending in an upgrade reads it.

**Fix.** A job and a query now say which versions they used, as `inputs`, and the page compares those. A set's version comes from its upload, so the job's own set passes again once it is restored.

**Cost.** A job's record and a query's answer grow by about 50 bytes for each named input. The patch's card still makes a small request for each; other queries make none any more.
A job of an earlier release recorded only its mask's version. Its sets and zones are still told by their time, as nothing else is known of them.

**Tests.** `web/tests/replaced_inputs.spec.ts`.
