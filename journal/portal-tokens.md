# A portal's tokens, and private sets

- **Problem:** a portal needed a back end of its own, because every token could submit, import and read everything, for ever.
- **Choice:** one class, `Visible`, through which every name of a request is looked up. What a token may not see does not exist for it.
- **Left:** the time of an answer still shows that an area was asked about lately.

## Where the check goes

A request can name a map as its raster, in a list, by a pattern, as a mask, as zones or as an import's `from`. It can name a set as regions, edits, barriers, candidates or points,
and it can reach a set through `job:ID`. Most of these were added within days of each other, so more will come.

| Option | Why not, or why |
|---|---|
| Check the request's JSON at the door | It needs a second list of the members that hold names, and each new option is a leak until it is added. A pattern would have to be refused, and not narrowed. |
| Check `Resolved` afterwards | Errors from before the check differ for a name that exists, and some suggest names of regions. |
| A filtered copy of the names for each token | No check could be missed, but each change of a name would copy up to 10,000 records for each token. |
| **A view that holds the caller** | `resolve` no longer has the records, so new code cannot find a map without it. It costs one `fnmatch` for each map and pattern. |

Only the last was built. Remembered answers are found by keys that `resolve` produces, so they come after the check with no further code.
Jobs have the same rule in `Jobs::status`. Routes are closed to the role `query` unless their row says otherwise, and a test walks the API's description to see which are open.

Two defaults came from asking how a slip would leak. Overwriting a private set without `--private` keeps it private. And a token for queries, which will be printed in a page,
does not see its own user's private sets unless it names them. A misspelt or empty limit makes no token.

## What `run` gave away

`reused_cells` showed that another account had asked about a place. Hiding it was not enough: `cache_bytes_read` and `tiles` fall when a summary is reused, `cache_misses` and `store_bytes_read`
when the cells are cached, and a query's `tasks` when the landmarks are known. All are now for admins. With `no_reuse`, `reused_cells` stays, as the checker of the promises needs it to be zero.

Keying the summaries by account would close only one of these, since cells and indexes are shared too, and each of 70 accounts would warm its own towns.
Rounding `seconds` would not hide what a client can time. So times remain, and SECURITY.md says so.

## Expiry

| Option | Why not, or why |
|---|---|
| Each node compares the date with its clock | Nodes disagree, and a token can work again after a clock is set back. |
| The ledger's own clock | It moves in steps of a minute and stands still while the cluster is down, so "90d" would name no date. |
| The first node past the date revokes it | One clock that jumps ahead for a second would end every portal's token for good. The fault tests make such jumps. |
| **Each node notes in the record that the date has passed, and a majority ends it** | Two or three small writes for each token. A node whose clock comes back withdraws its note. |

A request reads only the flag, so it needs no clock.

## Rates and origins

A rate is one time for each token on each node (the generic cell rate algorithm). Dividing it by the number of nodes would give a third of it to a client that stays with one node, as ours do.
Sharing counts would put messages on a query's path. So it holds for each node. Submissions are not counted, because a 429 must mean that no try has made a job.

CORS is off until origins are named. `*` is refused, since any page could then read `/metrics` of a cluster on its visitor's private network.

## What it costs a query

Thousands of instructions for each query, by callgrind, on a control node's loop, its HTTP thread and the step that prepares the query. Each run had 500 new windows, one after another.
The limited token had a pattern of maps, a set, a rate and an expiry. Counting [usage](usage.md) is included.

| | One map | 20 maps by a pattern |
|---|--:|--:|
| Before | 381, 382, 382 | 1,365, 1,362, 1,363 |
| With rights: an analyst; the limited token | 385; 390 | 1,367; 1,378 |
| And a hash's digits written without fmt: an analyst | 375, 375 | 1,355, 1,356 |
| The same, for the limited token | 381, 383 | 1,364, 1,367 |

Most of the rise was copying the caller's patterns and removing the counts from `run`. The node's whole count is about 750 for one map, with the read of the ledger and its timers, and varied by 4% between runs.
