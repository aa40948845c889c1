# Z8: the versioning that the manual advised made every change ever slower

Found by a tester of the operator's manual.

**How it showed.** On Ceph, 690 jobs left 7,800 dead versions, and listing the marks took 60 ms in place of 10. With 80,000, a tiny job took 2.8 s.

**Cause.** Marks and stamps are written and deleted for each change, and a listing passes over all their delete markers. The advice was older than that design.

**Fix.** The advice was wrong, and [is replaced](../../../docs/operations/operations.md#a-bucket-with-versioning): lifecycle rules, and no versioning on a busy cluster. The program is unchanged, so there is no test.
Deleting by version would keep such a bucket fast, but needs a further right and was not built.

**Attacked.** A cluster ran 40 jobs on a test bucket that counted its calls. Every delete was under `ledger/`, about ten for each job, so the advice names the right prefix and rate. No bucket with versioning or lifecycle rules was tried.
