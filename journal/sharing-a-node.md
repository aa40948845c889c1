# Sharing a control node

In 0.1 a client without a token could stall the API, and one user's slow connections gave everybody else a 503.
Now the token is checked first, and memory, threads and sockets are each counted for that token's user.
Under nine kinds of flood, another user's small job took 1.0 to 1.6 times as long as usual at the median.

## The problem

- 64 KB of `{"a":[{},{},...]}` took 0.11 s to parse, on the only HTTP thread, before the token was looked at. We gave
  nlohmann's parser a callback, to limit depth. With a callback it searches the enclosing list each time an object
  ends, so the time is quadratic. A SAX pass that only counts now runs before an ordinary parse.
- 1,000 unread GETs of the page's script held 826 MiB. We first looked for that in the process, and a test of its resident
  memory passed on the old code. The bytes were in the kernel's send buffers. `TCP_NOTSENT_LOWAT` now limits those.
- There were five separate allowances, for downloads, uploads, GeoJSON, pictures and unsent answers. Each was for the whole node.

The old tests checked that each allowance had a ceiling. None asked who else was refused once it was reached.

## The design

The commit is "api: count memory, threads and connections for each user, and check the token first".

| What | Class | Rule |
|---|---|---|
| Memory | `Quota` | A user may not hold more than is left free. |
| The loop's thread | `Throttle` | Eight requests in progress, and a fifth of the time. |
| Threads that block | `UserPool` | A few at a time for each user. |
| Sockets | `ConnectionTable` | Users take turns, and the one with the most connections loses one to a newcomer. |

Only memory is refused, with a 429. For the rest a request waits, and its reserved 256 KiB limit the length of the queue.

We considered a fixed share of memory for each user. One legal job with GeoJSON needs nearly 2 GiB, so two users would have been able
to take all 4. With the rule that we chose, each further greedy user gets half as much as the last. The price is that
while one user holds 2 GiB, another gets a 429 for a request that needs more than 1 GiB.

We also considered counting anonymous clients by address. Behind a proxy that is the same as counting them together, and
a client with many addresses would get many shares. So they count as one user, with a queue for each path.

## Measurements

`bench/hostile_clients.py` times one analyst's tiny jobs, while 500 connections flood the same node. These are the median and the
99th percentile in ms, over 4 s each. The machine had 32 cores and a load of about 18 from other work, so small differences mean little.

| Flood | 0.1 | Memory and threads by user | Sockets too |
|---|--:|--:|--:|
| None | 29, 33 | 20, 26 | 30, 35 |
| Costly JSON, wrong token | | 35, 65 | 34, 48 |
| Costly JSON, valid token | | 39, 75 | 45, 74 |
| Wrong tokens | 71, 85 | 54, 78 | 49, 69 |
| 4,000 headers in each request | one job in 29 s | 52, 84 | 42, 69 |
| `/metrics` | 144, 266 | 24, 29 | 31, 44 |
| The page's script | one job in 13 s | one job in 5 s | 32, 45 |
| Lists of 500 jobs | | 77, 226 | 32, 50 |
| Pictures | 40, 60 | 52, 277 | 31, 48 |
| Patch tables | 199, 315 | 56, 214 | 31, 49 |

On 0.1, a backlog of 150 costly bodies held up another user for 13 s.

## What we got wrong

- We thought that a static file cost nothing once it was no longer copied. But every connection that was ready got a write
  in each round of the HTTP thread, and only one new connection was accepted in a round. Users now take turns at the sockets.
- A list of jobs is cheap on the loop's thread and costly in the ledger, where we cannot measure it. It is charged an estimate first.
- Starting a request one step later made a wait for another node's job take 126 ms instead of 43. The ledger's next poll had
  been scheduled before the waiter was known. It is now rescheduled, and the wait takes 42 ms.
- 100 GETs at once of a 388 MB result had reserved 2 GiB, but the node reached 3.8 GiB, because glibc kept the freed pages in each
  thread's heap. With a fixed `M_MMAP_THRESHOLD` it reaches 2.1 GiB; 61 of them are served and 39 get a 429. Sixteen take 631 MiB.

## What it costs, and what is left

One user now has at most eight of the sixteen calls that a node sends to the ledger at once. In two rounds of 250 submissions
at once, the median acknowledgement went from 211 and 121 ms to 261 and 191 ms. Downloading a 213 MB table is no slower.

A TLS handshake comes before any token, and runs on the HTTP thread without a turn. We did not measure a flood of handshakes.
