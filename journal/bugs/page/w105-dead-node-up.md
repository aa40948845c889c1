# W105: A dead control node was shown as up

**Found by** the independent test of the page.

**How it showed.** With two of three nodes stopped, the second was still "up" 30 s later.

**Cause.** Without a quorum the view's requests fail, and it went on showing the last answer.

**Fix.** While asking fails, each node's state is "unknown", and the other figures are dimmed.

**Test.** W105 in `web/tests/outages.spec.ts`.

**Cost.** None.
