# J70: a worker's messages piled up in a control node

What [the fix of J51](../security/j51-false-workers.md) left. It needs `worker.json`, which should not reach the API.

**How it showed.** 3 GB of messages with long lists, sent in 10 s, took a control node to 2.8 GiB. It answered no request for a minute.

**Cause.** A lane's thread read whatever came, and queued it for the thread that also answers users. Decoding is slower than reading.

**Fix.** A lane's thread stops reading while 2 MiB wait in that queue. No message is dropped. In the same flood the node stayed at 33 MiB, and no request took over 0.2 s. Floods of false workers held one for 1.2 s at most.

**Test.** `test_j70_` in `tests/regressions/security/test_credentials.py`, which fails without the fix.

**Cost.** One wake-up of the lane's thread after each long message.

**Left.** The backlog waits in the NATS server, which reached 2.2 GiB, and 1.8 before the fix. It breaks the connection at 2 GiB. Jobs on that lane waited up to 23 s after the flood. A thief could already delay any job.

**Attacked.** A tester ran jobs with answers of 8 MB during a flood of 540 MB, and on three nodes with TLS whose processes were paused in turn. All ended with the right result, and the flood broke no lane.
