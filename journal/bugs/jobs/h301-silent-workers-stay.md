# H301: on a busy cluster, silent workers are never dropped, and small jobs wait behind them

Found by the independent test of the promises. It came with [the fix of H102](../upgrades/h102-lost-pulls.md), and breaks promise 16.

**How it showed.** With 990 of 1,000 workers frozen under load, small jobs took 65 to 112 s, and some ended only once the workers woke.
Then 998 were frozen while one user kept the other two busy, and 70 s later another user sent a census of 99 by 99 cells.

| Program | The frozen workers' connections | The census |
|---|---|---|
| 7bab56d9 | All gone after 65 s | 0.1 s |
| 6f179e1d | All still there after 200 s | Still pending after 130 s, with no `waiting_for` |

With 760 of 800 frozen it took 25 s. With 400 of 800, they were dropped, and it took 0.2 s.

**Cause.** While any queue has a backlog, `QueueWatch` publishes the list of unpulled queues to every worker, every 2 s.
NATS counts a delivery to a client as that client's activity, and then does not ping it. We read that in its source, and did not trace it; only 2.9.10 was tried.
So the silent workers' requests stand until they expire. Each swallows a task for up to 5 s, and a job of one task must get through all that stand before the first live one.

**Fix.** A worker's subscription to that list lasts for two messages, and it subscribes again once it has read them, or after 20 s. So a silent worker gets two at most.
If workers asked for the list instead, an idle cluster would pay for that all the time.

With 998 of 1,000 frozen as above, the server dropped them after 35 to 65 s. A census that was sent 0, 20, 40 and 70 s after the freeze took 54, 35, 12 and 0.1 s.
Each swallowed task also skips one ping, so the server now pings every 5 s, and allows twice as many. It then dropped them after 30 to 50 s, and the censuses took 42, 23, 2.9 and 0.2 s. Each is one run.

**Cost.** Each worker renews one subscription on each lane every 4 to 20 s.

**Test.** `test_h301_` in `tests/regressions/jobs/test_silent_workers.py`. The wait itself takes hundreds of workers, so it shows the cause: one silent worker is not dropped.
