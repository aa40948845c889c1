# G25: a node that had missed very much never caught up

An outside reviewer of 0.2.0 suspected this of a node's first poll. That one has come in pages since [C18](../requests/c18-many-legends.md): with 10,000 maps and the longest legends, 330 MB, a node answered 18 s after its start.

**How it showed.** A node was paused while those records were written. Each later poll timed out, for the 100 s watched.

**Cause.** A poll asks for all that has changed in one answer.

**Fix.** After 8 s without an answer, a node reads everything, which comes in pages. The same trial then answered after 23 s.

**Test.** `ControlTest.ANodeThatMissedTooMuchForOneAnswerCatchesUp`.

**Cost.** After a long outage of the ledger, each node reads the live records once more.
