# T28: behind a proxy that weakens ETags, the command line could not download a table

Found by a tester of the fixes in the clients.

**How it showed.** `download` always said that the job's file had changed. The fix of [Z4](z4-spliced-download.md) caused this.

**Cause.** The weak tag went back in `If-Range`, where it never matches.

**Fix.** The command line takes `W/` off the tag, as Python does.

**Tests.** `test_t28_...` in `tests/regressions/clients/test_broken_answers.py`.

**Cost.** None.

**Attacked.** Tables and maps came whole through proxies that weaken or strip the tag, or compress the answer. Behind one that adds a suffix to the tag, or weakens it and judges `If-Range` itself, the command line still refused a table ([T78](t78-reworded-etags.md)).
