# H401: a reader who sees fewer years was told that the map had been replaced

Found by the independent check of the promises.

**How it showed.** A token for one year of a series opened an admin's link to that year, and got "This map has been replaced" in place of the result.

**Cause.** Each year of the link had to be in the reader's list, with its version.

**Fix.** A year counts as replaced only if the reader has it in another version. A year that is hidden or deleted changes no number of the others.

**Cost.** A link no longer waits if one of its other years was deleted. That year is then missing from the trend.

**Test.** `H401` in `web/tests/like_the_program.spec.ts`.
