# W112: A link did not notice a replaced mask

**Found by** the independent test of the page.

**How it showed.** After a reload, 710 patches became 491 with no notice.

**Cause.** A link held the versions of the map and its years, but not of the mask.

**Fix.** It holds that too, and waits as it does for the others. A link from Change and run again lacks it, since a job's record does not show it.

**Test.** W112 in `web/tests/whole_form.spec.ts`.

**Cost.** None.
