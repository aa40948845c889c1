# Counting what each user uses

- **Problem:** to learn who used how much, one had to fetch every job's result, and queries left no trace at all.
- **Choice:** counts in memory, added after 10 s to one record for each day, of which the ledger keeps 400.
- **Cost:** a crash loses a node's last seconds.

| Option | Why not, or why |
|---|---|
| Labels in `/metrics` | That path needs no token, and so names no user. Its counts end with the process. |
| Objects in the store | Each write would need a proof of the store, and the collector a new kind of folder. |
| A key for each user and day | Writes are small, but 10,000 users make 4 million keys, which something must find and remove. |
| A key for each node and day | Nodes never collide, but it takes three to seven times the room. |
| **One key for each day** | Nodes collide rarely, at three writes in 10 s, and then read again. A new day removes the oldest in the same transaction. |

Only the last was built. A user takes about 100 bytes a day, so 70 users take 3 MB in all. The limit of 500 users a day bounds it at 20 MB, or about 45 with the longest names.

- Days are removed by their number and not by their age. So a wrong clock misdates its node's counts, but cannot empty the history at once.
- After a write with an unknown outcome, the same batch is sent again. The record names each node's last batch, so it counts once.
- The record is not mirrored, and counts as a heartbeat, so it waits for no mark in the store.
- While a member of the ledger is down, reads wait until the last write has been marked in the store. If the store were away too, one write of counts would stop all queries. So a node writes none while its store is silent.
- Short answers alone cause no write. Otherwise one open page would keep an idle ledger writing.
