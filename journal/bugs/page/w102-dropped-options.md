# W102: A moving window dropped the form's circle, edits, mask and mapping unit

**Found by** the independent test of the page.

**How it showed.** Forest density gave the untouched map's 17,160 ha, where the command line gave 17,297 with a planting.

**Cause.** The editor copied a list of options that was written by hand, and never grew with the analyses.

**Fix.** `form/request.ts` makes every request, from the generated list of each analysis's options. An option is sent, or is listed there as unable to change that answer, or is returned as untaken.
`JobStarter` names the untaken ones, and waits for the reader's consent. It also waits while the form has lost options or a replaced map, which both starters used to overlook.

**Other ways.** Mapping the box round a circle would give a summary of other land than the reader drew.

**Test.** The tests named W102 in `web/tests/whole_form.spec.ts`.

**Cost.** One more click for a map of any metric while a circle, an outline, regions or a road are set.
