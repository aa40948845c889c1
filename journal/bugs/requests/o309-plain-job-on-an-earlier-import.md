# O309: a plain job on a map of 0.3.0 was accepted, and then failed with a question

It is what the fix of O304 left open.

**How it showed.** 0.3.0 imported a map with a legend, and kept that legend's no-data as a class. A job without options got 202, and failed with the question whether to count that class.

**Cause.** Such a job is admitted by the ledger's record alone, and only the manifest showed the doubt.

**Fix.** A map's record says whether it may have such codes. If it may, its manifest is read before a job is accepted. Reading it for every earlier map would have slowed their plain jobs for good, so each earlier record is rewritten once, in the background.

**Test.** `test_o309_` in `tests/regressions/upgrades/test_pending_in_an_upgrade.py`.

**Cost.** A map's record gains `has_judged_codes` and `may_have_codes_in_doubt`. An upgrade reads each map's manifest and writes its record once.
Until then, and for good on a map of 0.3.0 whose legend has no-data, a plain job is admitted as one with regions is: it needs the store unless the node remembers the manifest, and shares their limit. That was not timed.
