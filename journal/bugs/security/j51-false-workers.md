# J51: false workers kept a control node from its users

Found by a second reader of [S16](../limits/s16-long-lists.md). It needs `worker.json`, which should not reach the API.

**How it showed.** 1,000 announcements of workers with 512 cores held every request for 10 s. After 20,000 the node had 1.7 GB, and did not answer within 40 s. Reports of damaged objects took as much memory as they had text, and kept it.

**Cause.** A driver took any number of workers, and tells each its partners, which takes time in the square of their number. It also kept every sentence about damage until some task succeeded.

**Fix.** A cluster takes 10,000 workers and 65,536 seats. After a second at a stretch, seating gets half of the thread's time. The table of damage holds 1,024 sentences.
Long messages that wait for their receiver now have the same ceiling as those that are arriving.

**Tests.** The two `test_j51_` in `tests/regressions/security/test_credentials.py`. The floods above, and three just within the bounds, then held a request for 0.6 s at most. The share of time has a script in `driver.txt`. No test reaches the sender's ceiling.

**Cost.** While false workers fill the seats, real ones cannot join. A thief could already delay any job.

**Left.** Nothing limited the backlog of a worker's messages ([J70](../limits/j70-backlog-of-messages.md), since mended).

**Second reader.** A tester restarted half of eight workers and froze the control node, four times. All were seated again, and the numbers held. The sender's ceiling was only read.
