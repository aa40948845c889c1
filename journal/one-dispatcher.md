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
