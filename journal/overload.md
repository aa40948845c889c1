# Overload that fed itself

With 1,000 workers on 8 cores, jobs of a few seconds stayed pending for minutes.
The workers' own timers and heartbeats were using the processors that the cluster needed to catch up.
Heartbeats and timeouts now stretch when the cluster is slow. The worst wait fell from 172 s to between 12 and 22 s.

**The problem.** [The fault campaign](fault-campaign.md) left one test failing. With 1,000 workers on 8
cores, jobs of a few core-seconds stayed pending for minutes, and the API answered 503. No answer was
wrong. We had blamed Linux's sharing of the processors, tried niceness and sessions, and cured nothing.
Then we blamed workers that dial again too eagerly, since the logs were full of that.

All figures are from quiet 8-core EPYC VMs, with the twenty faults of the campaign's trial on 1,000
workers, and seed 42. A job's time is the driver's, and includes any outage that it sat through.

    tests/faults trial DIR --shape thousand --seed 42 --kinds kill-busy-workers ...

## What it was

This time we sampled the processors first. The workers took 6 to 6.9 cores without a break, and the three
NATS servers about one between them. On 8 cores a job took 133 s while hardly a connection was lost, so
dialling was a symptom. And the workers were not labeling: their profile was led by context switches,
`malloc`, `clock_gettime` and `epoll_wait`.

A lead looked at its parts every 10 ms, and a worker that held anything woke every 25 ms. Both rates were
chosen for a job of 150 ms. Once tasks began to wait, most of the thousand held something, and their timers
took the cores that the servers needed to make the waiting end. Fixed limits then took slow workers for
dead and slow servers for frozen, which added work too. On 4 cores that second stage came at once:
9,463 connections were cut for silence, and 13,858 attempts to dial timed out.

So this was no matter of one small machine. Any cluster that falls behind would have spent more on
watching the longer it was behind.

## Three changes

All are in a432ec6, "cluster, engine: beats, patience and repeats yield to a slow lane, so overload no
longer feeds itself".

1. **Rates fall with age.** A worker wakes only when a beat is due. An old task beats at a fourteenth of
   its age, down to twice a second, and a lead looks at a twentieth of its own. Each beat says when the
   next is due, and the lead holds the worker to that.
2. **Patience follows the lag.** Each connection already pinged its server. It now times the echo, and
   that lag slows the beats and stretches every wait: for a worker, a ruling, a presence, and the server
   itself. On a healthy lane it is a millisecond, so faults are noticed as soon as before.
3. **The queue repeats itself ever more seldom.** NATS gave an unaccepted task to another worker every
   300 ms, and that worker started at once. Now the waits double, and a repeat asks its lead first.

| | Cores | Every promise | Jobs done | Median, s | 90%, s | Worst, s | Jobs with retried tasks |
|---|--:|---|--:|--:|--:|--:|--:|
| Before (7081919); we stopped it at the 14th fault | 8 | **a stall** | 262 | 1.5 | 23 | 172 | |
| All three | 8 | held | 470 | 0.36 | 2.3 | 22 | 54 |
| | 8 | held | 425 | 0.56 | 4.2 | 12 | 55 |
| | 8 | held | 437 | 0.41 | 2.4 | 12 | 53 |
| Without the lag | 8 | held | 484 | 1.5 | 9.4 | 28 | 242 |
| Without the third | 8 | held | 412 | 0.52 | 5.0 | 13 | 53 |
| Before | 4 | **broken** at the first fault | 41 | 0.9 | 6.8 | 136 | |
| All three | 4 | held | 480 | 1.3 | 14 | 65 | 69 |

The short trial of two faults, which had stalled twice in two runs, held three times in three here on the
old code, once with a job of 69 s. It was on the edge, and the whole trial tells more.

## Wrong guesses, and what is left

- We expected the third change to matter most, since a repeated lead publishes all its parts again. Taking
  it out made no difference that one run can show. It stays, as it bounds a cost that had no bound.
- The first change alone, with the third, ends the stall. The lag then cuts the retries to a quarter.
- A worker that dies late in a long task is now noticed after as much as 1.75 s, not 0.35. That is at most a
  quarter of the time that the task had run, all of which is lost anyway.
- For some seconds after a freeze, the lag is high, and a second fault is noticed later. That has since been
  [mended](dispatch.md#frozen-workers-again) for a process's own freezes of over a second.
- Control nodes still judge one another by a fixed 600 ms. On 4 cores, 38 jobs were taken over, against 8 to
  15 on 8. Each takeover lengthens the patience for that job, so they end.
- We thought of asking TCP whether the server's kernel had acknowledged our ping, which tells a slow server
  from a broken path. The lag made it needless.
