# T78: behind a proxy that rewords ETags, the command line could not download a table

Found by a tester of [T28](t28-weak-etags.md). The fix of [Z4](z4-spliced-download.md) caused it.

**How it showed.** `download` always said that the job's file had changed.

**Cause.** The proxy's tag went back in `If-Range`, where it never matches.

**Fix.** The command line sends no `If-Range`, and compares the tags of the answers, as Python does.

**Tests.** The case `t78` of `test_t28_` in `tests/regressions/clients/test_broken_answers.py`. `ApiClient.TakesNoRangeOfAnotherVersionOfAFile` now has its server send another tag.

**Cost.** One range of a changed file is fetched before it is refused.

**Attacked.** A tester read the change and ran the finder's script. It held, and the altered unit test still has a range of another version refused.

**Second reader.** The changed unit test asks for the same as the old one. Neither has an answer that breaks off, which `If-Range` had covered ([Z77](z77-broken-range-of-another-version.md)).
