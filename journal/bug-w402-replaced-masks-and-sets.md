# W402, W403, R403: the page mixed a result with a newer mask or set

Found by the independent test of the page. R403 is what the fix leaves.

**How it showed.** After a job's mask was replaced, its largest patch had 2,500 ha in the list and 1,000 ha on its card, and **Change and run again** took the new mask in silence (W402).
Stored barriers did the same. In a form, **Before and after** kept its old "before", so that a planting seemed to destroy 59% of the class (W403).

**Cause.** The card, the trend and "before" are further queries, which name the mask and the sets anew. Only the map's version was checked.

**Fix.** One module, `api/named_inputs.ts`, reads when each named input was stored. A result has a time which none of its inputs exceeds: a job's submission, or for a query the newest of those times.
Each further query fails if an input is newer than that once it has been answered, and is asked again when the result's time changes.

**Still open: R403.** An older mask or set that is restored from the trash keeps its time, so it passes. A job's record does not say which version of a set it used.
We did not give a restored set a new time, since the check of jobs that are pending in an upgrade reads it. The fix is to record those versions, and to show them with a job and a query.

**Cost.** One or two small requests for each query that names a mask or a set. If the control nodes' clocks differ, a set that was stored just before its job can be called replaced.

**Tests.** `web/tests/replaced_inputs.spec.ts`.
