# W104: A moving window or a change ran on a replaced map

**Found by** the independent test of the page.

**How it showed.** After `import --overwrite`, Make the map gave 16,063 ha while the map on the screen had 17,160.

**Cause.** Only the census compared its job's version with the map's.

**Fix.** `submit` in `api/client.ts` is the one way to start an analysis. It compares the versions of all the job's maps, and cancels the job if one differs.

**Test.** W104 in `web/tests/whole_form.spec.ts`.

**Cost.** None.
