# O4: a copy of a local cluster took the place of the original's dead node

Found by a tester of the operator's tools.

**How it showed.** `cluster up` on the copy kept that node's ports, which were free. The original's clients had their imports confirmed by the copy. The original's other nodes answered 503, even after the copy was down.

**Cause.** Each port was judged alone. And a node took the newest generation that any address had ever shown for its ledger's.

**Fix.** If a member with our certificate answers at any of our addresses, the copy takes new ports throughout. A generation that the store does not know is forgotten 5 s after it was last seen. While the original is wholly down, a copy still keeps its ports: it is then the same as a folder that was moved.

**Tests.** `tests/regressions/store/test_copied_folders.py`.

**Cost.** `cluster up` asks each address once.

**Second reader.** If the original is only paused, the copy still takes a dead node's ports, and confirms the original's imports (D6).
