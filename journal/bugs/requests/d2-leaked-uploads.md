# D2: on a distant bucket, twenty good imports locked their user out of uploads for a day

Found by a tester of the fixes.

**How it showed.** Each import left about three uploads open. The proof of the store (H1) caused this.

**Cause.** Opening an upload has no key. The client gave a try 0.6 s, less than the proof took, and each try opened another.

**Fix.** That request goes to a node that has just answered, and gets 30 s. The node also proves its store before it opens an upload, so an outage leaves none, unless it begins in between.

**Tests.** `test_d2_...` in `tests/regressions/store/test_slow_proofs.py`.

**Cost.** One more proof for each upload.

**Second reader.** With a node frozen and 0.3 s for each call to the store, six imports left no upload open.

**It came back.** The test once found room for 63 uploads of 64. With eight copies of it on four cores of an overloaded machine, 3 runs of 24 did, and each time an upload was really left open.
An opening can get 503 after its commit: the ledger's answer or the second proof comes too late. The client then opens another, and never learns the first one's id. We did not tell the two apart in those runs.
In both cases the node now closes that upload itself, and keeps looking for a late commit for a quarter of an hour. If the node dies first, or its answer is lost, the upload still waits for its expiry.
