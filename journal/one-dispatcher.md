# One dispatcher

Jobs went through queues and queries did not. The queues cost a job of a burst 700 messages, and held a tiny job for 40 s after a NATS server had been frozen.
This page has the faults that were mended first, and the design that replaces the queues.

## Three faults

**The stall.** A worker's new connection subscribes to its old inbox, so that a pull request from before a partition still reaches it. After a freeze the old connection has closed, and the request's way back
has gone with it. The queue still sees a subscriber, and each dead request swallows one delivery. With 60 workers, a job of 64 x 64 cells was still pending after 20 s.

| Option | Why, or why not |
|---|---|
| A new inbox for each connection | It is one line, and ended the stall. But after a partition each old request then swallows a task, which is the same stall with another cause. |
| Ask whether the old connection lives, and subscribe only then | It needs subscriptions that come and go, in code that was about to be deleted. Not built. |
| **Send an untaken task straight to a worker with a free core** | It does not care why the queue fails. A small job's task goes after 1 s, and any other after 3 s if some workers are idle. |

**A restarted control node reshuffled the caches.** It told each worker of the partners that it had heard so far, so workers took over shards that were not theirs. Six restarts cost 932 MB of fetches.
It now tells a worker nothing for five seconds, if it has met one that another node had assigned. Without that condition, every new cluster would hear of its first map five seconds late.

**It also said that no workers were alive,** until the next presence came. It now calls the roll on each lane, holds queries for a second, and is not ready meanwhile.
A worker that loses a lane says so on the others, which used to take the five seconds of a missed presence. A task that goes unheard is sent again on another lane.

## The design

Every task goes from its lead straight to a worker, as those of queries [already did](direct-dispatch.md). NATS only relays. The dispatcher assumes three things: any worker can run any task,
a hash of the place prefers one because its cache is then likely warm, and nothing is loaded ahead. What workers report of their caches only narrows the choice.

The first attempt was 13 to 23% slower on workers of one core. A full worker handed each leaf back, and idled while it told the leads that it had room. So this time **a leaf waits where it will run.**

| What the queues did | What does it now |
|---|---|
| Held the backlog | Each process may leave one leaf of each user with a worker, however full that is, and more while it has room. The rest wait with their lead. So a worker's line is bounded by the number of leads. |
| Spread a pool's leaves over its members | Leads that know nothing of each other *deal*: the leaves of a pool are numbered, and the number picks the member. The same place gets the same worker, until the driver is busy. Then each job starts one member further on. |
| Gave a late leaf to an idle worker | The lead offers it to a worker with a free core. After a refusal, the whole process asks ever more seldom, or a full cluster would drown in offers. |
| Kept users apart, in four flows | Once a user's leaf starts, that user's others go to the back of the worker's line. There is no limit of four. |
| Took a leaf to the member with its shard, by referral | The lead chooses that member in the first place. |
| Took a leaf away from a pool without the store | The lead prefers workers of other pools for the retry. |
| Noticed nothing of a dead worker, who pulls no more | This is the cost. A task that is sent to a dead worker waits for its first heartbeat, until the worker is set aside or forgotten. |

A task costs itself, its answer and its heartbeats. A lone job is worth quick heartbeats, since noticing a death is most of what that costs it, and the lanes are idle. The tasks of a busy driver are *calm*:
their first heartbeat is due only after most have answered.

A busy driver gives the whole of a plain census to one worker, which cuts and merges it exactly as the driver would have. The driver still concludes it.
