# H4: a control node exited, blaming etcd's version, if its etcd was killed as the node started

Found by an outside reviewer of 0.2.0.

**How it showed.** Once in 200 faults of a sweep, a node ended with "etcd is etcd of no known version".

**Cause.** A node first runs `etcd --version`. If that run was killed, its empty output was judged like any other.

**Fix.** `output_of` gives output only of a run that ended well. The node asks again, for 10 s and at least three times, and then
says what happened to the run, not that the version is wrong.

**Test.** `test_etcd_is_asked_again_if_it_dies_before_it_has_told_its_version`, which also cuts the answer short and fails with a status.

**Cost.** An etcd that can never run is reported after 10 s, not at once.

**Second reader.** Killed a starting node's etcd 51 times in 5 s. The node lived, and voted again without rejoining.
