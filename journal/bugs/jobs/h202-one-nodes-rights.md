# H202: one control node that could not read a map failed jobs for good

Found by the independent test of the cluster under faults.

**How it showed.** With EACCES below `maps/` on one of three control nodes, its jobs failed and its queries got 500, from 20 s on.

**Cause.** A file that stays unreadable becomes damage on one node's word. Only for missing objects were the others asked.

**Fix.** Before a job fails or a request gets 500 for such a file, the node reads its first byte. If it cannot and the others can, that is an outage, and another node takes the job. Waiting for a majority to call it damaged would have added 40 s to each true failure.

**Test.** `test_h202_` in `tests/regressions/security/test_one_nodes_rights.py`.

**Cost.** One proof and one question to the other nodes before each such failure.

**What is left.** A fault of one control node's that spares the first byte of a file still counts as damage.
