# W111: The patch card named the wrong class after a mapping unit

**Found by** the independent test of the page.

**How it showed.** It said class 5, where `--at` gives 99.

**Cause.** The card preferred the class that the page had traced to the cluster's.

**Fix.** The cluster's comes first.

**Test.** W111 in `web/tests/whole_form.spec.ts`.

**Cost.** None.
