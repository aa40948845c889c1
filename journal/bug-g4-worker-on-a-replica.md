# G4 (open): a worker on a replica that is kept up to date fails large jobs

Found by a tester of the proof of the store.

**How it shows.** One worker's store receives all that the real one gets, but passes nothing back. A job to which it writes fails with "was written, but is not there". Nothing wrong is confirmed.

**Cause.** A worker only looks for its job's stamp, which such a replica receives too. Control nodes find each other's stamps, but nobody looks for a worker's.

**What a fix needs.** After an incomplete result, each worker could write an object of its own, and wait until a control node has answered it. That changes the protocol, and was not tried.
Only trying the job again does not help, since the same worker takes a part of every large one.

**Test.** `test_g4_a_worker_on_a_replica_fails_no_job`, which is expected to fail.
