# H102, K104: after a rest, a large cluster left jobs pending

Found by the independent test under load and faults. K104 was the known risk that a lost pull request waits for its expiry.

**How it showed.** After four idle minutes on 800 workers, a job of 99 by 99 cells was still pending after 800 s, and gave no reason.

**Cause.** A pull request lasted up to 45 minutes. But it crosses between two accounts of NATS, which by default forgets the way back after two to four minutes.
The request then swallowed a task, and its worker asked again only at the expiry. A lead's spare copies could not help: they met the same dead requests, and came up to 20 minutes apart.

**The fix** has three parts.

1. The export's `response_threshold` is 40 minutes, and a request lasts 10 to 30 on a cluster of any size.
2. A control node asks its lane every 2 s, and the other lanes every 10 s, whether they hold a task. If so, it names to the workers each queue that has tasks and no request.
   A worker then repeats a request of its own that is over 5 s old. A busy worker has none, and does nothing.
3. Workers say in their presence when they have been idle for some seconds. Such a worker takes any spare copy at once. So if a task's third copy waits beside one, messages are being lost.
   The job then says so in `waiting_for`, its deadline runs, and a copy goes every 10 s. That also bounds the cost of lost tasks.

| Not chosen | Why |
|---|---|
| Only the threshold | A request that is lost in another way still waits for its expiry. |
| Short requests again | Each server then takes a core more beside 1,000 idle workers ([direct dispatch](../../direct-dispatch.md)). |
| A worker renews its requests when it gets a spare copy | One that has lost them all gets none. |
| Each worker asks about its queues | Each question walks all of a queue's requests, as an expiry does. |

**On 1,000 workers,** with NATS 2.9.10, all on four cores of a busy machine. Four jobs went in together, once for each row: a tiny window, a whole map with cores, a labelled map and an import.

| | The last was done after |
|---|--:|
| Just after the start, beside other tests | 5.4 s |
| After 5 minutes of rest | 1.7 s |
| After 20 more | 1.5 s |
| Then a second user's first censuses, while two clients of the first kept sending jobs | 3.2 s |
| Just after 950 of the workers were killed | 1.4 s |

That program had parts 1 and 2. The server's peak memory rose from 218 MB to 602 during the rests, which we did not trace.
It drops the way back to a request when it answers that, and 200,000 expiries on one connection added 6 MB.

**Other long timers.** In NATS 2.9.10 and 2.10.27, a consumer is removed for being idle only if it is not durable, and ours are. The limit of 512 waiting requests is raised.
All other questions across the accounts are repeated within 10 s. A task expires after 30 minutes, and its next copy comes within 20. Connections are pinged every second.

**What is left.** While no worker is idle, a task whose every copy was lost waits for its next copy, as one in a long queue does. One lost message cannot cause that.

**Cost.** A question to each lane every few seconds, and one for each queue while a lane holds tasks. A presence and a lead's list of pools each have one more field, so `format_version` rose.

**Tests.** `tests/regressions/test_lost_pulls.py` has a proxy that swallows a worker's requests. `Queues.ALostRequestIsMadeAgainWithinSecondsIfATaskWaitsForIt` and the last script of `slot.txt` test parts 2 and 3.
`Queues.DISABLED_AnOldRequestStillBringsItsTaskAtOnce` waits out the server's default, so it runs only on demand.
