# Admitting queries

A control node keeps the backlog itself, and refuses a query if the work ahead of it would take too long at the measured pace.
After one refusal the limit falls from 1 s to 0.15 s. A query that crashes a node is told so, and is not sent on.

## The problem

[Under overload](observatory-baseline.md), the queries that were answered had waited 2 to 8 s, against a limit of 1 s. Reading the code gave three causes.

- Each account had two places for each core, on each node. With 70 or 200 accounts the backlog was at the workers, where no limit saw it.
- Each node took the whole cluster's estimated pace for its own, though it shares the workers with two other nodes and with large queries.
- The measured wait was that of the oldest piece. At five times the capacity, four seconds of work have come in by the time that is one second old.

## The design

| Part | Choice | What else was weighed |
|---|---|---|
| How much is with the workers | One room for the node, counted in estimated time. An account may not hold more than is left free. | A fixed number of pieces is too few for tiny ones, which spend their time on the way, or too many for large ones. With a plain shared limit, one account's hung pieces would stop all. |
| The expected wait | The cost ahead, over the cost that is with the workers, times the time that pieces lately stayed there (Little's law) | A wrong scale of the estimates cancels out. Counting completions a second says nothing while the cluster is idle. |
| What is ahead | Of each other visitor and account, only as much as it will get in turns before the asker | The whole backlog would let one robot lock out everybody. |
| A visitor's turn | 8 ms for each core | With one piece a turn, a town's pieces would each wait for a round of farms. |
| The limit | 1 s, and 0.15 s for two seconds after any refusal | A short limit alone refuses a script's burst. A long one alone makes every answer slow under overload. |
| Small or large | By the place: up to 67 million cells on a map | By total cost alone, a state in 30 years was small and passed the farms, while a large town in 40 years waited with the country. |

A piece that waits for the store gives up its place after a second, so that warm queries go on.
The wait for a thread that parses and places has two limits of the same kind, 1 s and 40 ms.

## What it gives

`bench/observatory.py mix --no-mesh --overload --rate 700 --seconds 6` ran three times on 01a5a39a, [as for the query's path](query-path.md#what-it-gives).
The capacity turned out to be about 400 a second, so the flood was nine times that.

| | The three runs |
|---|--:|
| Answered in the flood, a second | 165, 231, 214 |
| The p50 and p99 of those up to a town, in s | 0.43 and 3.9; 0.32 and 2.7; 0.29 and 2.3 |
| The p99 of refusals, in ms | 20, 39, 30 |
| Questions of the flood that outlasted a patience of 5 s | 33, 47, 65 |
| The p99 of answers 5 s later, at 350 a second, with a few still refused | 1.3, 0.35, 0.62 |

**So refusals are quick, but only about 55% of the peak rate goes on,** against a target of 90%. The workers stay busy. We think that the mix changes:
the portal has one account's share, so its farms are refused while 40 planners' states are all taken. Remembered answers are refused too, as that comes before the lookup.

Two further steps were tried on four cores of a busy machine, once each.

| Step | Before | After |
|---|--:|--:|
| An account's own pace counts too. The node's pace had hidden that newcomers keep passing a busy account. The runs above have this. | Refusals' p99 5.1 s | 0.011 s |
| While small queries are refused, large ones get a quarter of the cores. The runs above lack this, and the machine's load fell between these two. | 58 answered a second | 68 |

## A query that crashes a node

A client whose connection breaks asks the next node, so a query could crash them all, and go on doing so as they came back.
A job's crashes are counted in its record, but a query has none.

| Option | Against |
|---|---|
| Clients retry only once | Two of three nodes is the ledger's quorum. It also does nothing for a proxy or a client of the user's own. |
| Record the crash in the ledger | A new kind of record, and the retry may be quicker than the write. |
| **Answer before dying** | It covers only a crash off the loop's thread. |

All that looks at a request now runs on an offloaded thread. If that crashes, it is held for a second, as a job's is. The loop notices, and answers 500,
which no client retries. The note of the crash names the account and a checksum of the body, so the node's next life refuses the query for ten minutes.
So does a node whose query has crashed workers. A client that insists on asking each node can still crash each, once in ten minutes.

## Large work yields on the workers

A user's large leaves gave way only to that user's own small ones. So a planner's state and the agency's country could each start a leaf on every core, beside the portal's farms.
Now they give way to anybody's: on a full worker they keep a quarter of the cores, and one for each user. We have not timed this by itself.

A plan cannot know what workers remember. It costs a state at 67 ms a year, which takes 15 when remembered and 300 when not.
The queue of large queries therefore scales its estimates by what pieces have lately taken, down to an eighth. Slower pieces already show in the measured pace.

A large set that was sent as GeoJSON [was parsed again and again](observatory-tuned.md#two-causes-at-24-g-cells), and small queries were refused while cores were idle. It now gets pages when it is stored, from the same size as with `regions add`.
Its text stays, since a job may name any field, and `GET` gives it back as it was sent. So the pages serve only the default field, and losing them costs only time.
