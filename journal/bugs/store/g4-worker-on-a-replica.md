# G4: a worker on a replica that is kept up to date failed large jobs

Found by a tester of the proof of the store.

**How it showed.** One worker's store received all that the real one got, but passed nothing back. A job to which it wrote failed with "was written, but is not there". Nothing wrong was confirmed.

**Cause.** A worker only looked for its job's stamp, which such a replica receives too. Nobody looked for what a worker wrote until the job's end, and the same worker took a part of every retry.

**Fix.** A job that is computed again for a missing or damaged object names a folder for probes (`cluster/write_check.h`). Before a worker starts a task of it, it puts an empty object there,
and waits until a control node has found it and proven its own store. After 4 s without that, it takes no work and says why. It keeps asking, and so comes back once it has the real store.

The probes lie under `results/`, where workers may write and the collector removes them.

**Test.** `test_g4_a_worker_on_a_replica_fails_no_job`.

**Cost.** The protocol has two new messages, an order has a new field, and the workers' format has changed. Sound jobs pay nothing. The first job that meets such a worker is computed twice, and may wait 4 s for it.

**Second reader.** Mixed jobs on a damaged map with sound ones. The sound ones were done and the probes were collected. With 3 s for each call on a probe, they waited up to 52 s, and a sound worker was taken for one on a copy.
