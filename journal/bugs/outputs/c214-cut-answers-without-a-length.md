# C214: A cut answer without a length was not asked for again

**Found by** the independent test of the operator's tools, as a lead.

**How it showed.** Behind a proxy that drops `Content-Length`, an answer that broke off gave a JSON parser's error in Python and R. The command line failed at once too.

**Cause.** The end of the connection was taken for the end of the answer.

**Fix.** JSON that has no length must parse. Otherwise the try counts as unanswered.

**Test.** `tests/regressions/outputs/test_resumed_downloads.py`.

**Cost.** Behind such a proxy, each answer is parsed twice.
