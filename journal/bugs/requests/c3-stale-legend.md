# C3: a job had a legend that was replaced before it was submitted

Found by an outside reviewer of 0.2.0.

**How it showed.** After a long legend was changed through one control node, a job submitted through another had the old
class names, even those of the previous map.

**Cause.** A request of over 2 KiB is written to the store, with the map's legend in it. That was done once, from a
mirror that could be a poll old. When the ledger refused the first proposal, the next was made from new records but tied
to the old text.

**Fix.** Admission remembers what it stored, and ties a proposal to it only if the proposal has the same request.
Otherwise it stores the new one, or keeps it in the ledger if it has become short.

**Tests.** `AdmissionTest.AJobHasTheLegendOfTheRecordsThatItWasAcceptedOn` has a new legend that is long, short and
absent. `test_c3_*` is the first case.

**Cost.** One more write to the store, for a job that meets a change of legend.

**Second reader.** Changed the legend 40 times, between absent, short and long, and submitted at once through other nodes, with named, inline and no regions. No job had an old legend.
