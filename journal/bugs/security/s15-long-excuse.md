# S15: one message from a worker cut a control node off from the ledger

Found by an outside reviewer of 0.2.0.

**How it showed.** After a failure with a sentence of 2 MB, the node answered every user with 503.

**Cause.** The sentence went whole into the node's heartbeat, which travels with its poll, and etcd refused both as too large.

**Fix.** `decode_message` cuts sentences to 4 KiB, and drops a message whose worker has a name of over 512 bytes. A heartbeat has 96 KiB for all its jobs' sentences together.

**Tests.** `Message.ItsSentencesAreCutAndItsNamesAndListsAreBounded`, and `test_s15_` in `tests/regressions`, which now waits for the sentence to show and judges its length.

**Cost.** A longer reason for a failure ends in `...`.

**Second reader.** Sent 2 MB of bytes that are no text, and of control characters, in heartbeats and final failures, under names of the same. Every answer of the API was valid JSON of under 30 KB, and the next job ran.
