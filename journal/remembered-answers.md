# Remembered answers

Each control node remembers the text of each layer that it has had computed, for the account that asked.
The key is the hash of the order that a worker would get. Queries that want a layer which is being computed wait for it.

## The problem

In [the observatory's mix](../docs/explanation/observatory.md), one question in seven repeats an earlier one. The repeats are the costly ones: there are
millions of farms, but few states. No summary on a worker makes a state free, since it is still dozens of tasks for each year.

## What to remember

We replayed 60,000 questions of the mix (five minutes at 200 a second, `--side 49000`, seed 5) against endless caches, with the questions going to
the nodes in turn. These are the shares of the layers that were found.

| Key | A state or the country | A town | Smaller places |
|---|--:|--:|--:|
| The whole question, for each account, on three nodes | 66% | 50% | 4% |
| **Each layer, for each account, on three nodes** | **72%** | **54%** | **5%** |
| The same on one node | 78% | 64% | 12% |
| Each layer, shared by all accounts, on three nodes | 87% | 66% | 5% |

We had expected more from layers. Nearly half of the questions ask for all years, and those repeat as a whole anyway.

**Sharing between accounts** would halve the large layers that are computed, and we did not take it. A lender could learn from `run`, or from the wait alone,
that a rival had asked about a farm. Hiding it in `run` is easy, but hiding it in the wait gives up the gain. Of the 28% that miss, 10 have a legend of their own,
and the other 18 can use the workers' summaries. Those are shared by all, as the workers' cells are, so `reused_cells` and `core_seconds` do show that
somebody has used a reclass in a part of a map.

**Sending a question to a node chosen by its key** would give the third row. It needs a hop between control nodes, and a hot town would load one of them.
A portal can get the same by choosing the node from the place's name.

Once an eighth of the memory is in use, a layer that costs under 2 ms is remembered only when it is computed a second time. Tiny windows would fill it all within seconds.

## The key

| Option | Against |
|---|---|
| A list of what matters: version, options, set, legend | Edits, masks and barriers were being added at the same time. Each would have had to join the list. |
| The request's text and the ledger's revision | Any write empties the cache, and no year serves another question. |
| **The encoded order of that one layer, its placed polygons, and its map's folder** | A repeat still pays for placing its polygons. |

A worker knows nothing but its order, so whatever changes the answer is in the key. Edits and masks were covered without a line.
Every refusal of the plan also comes before the lookup, so it does not depend on what is remembered.

## Sharing a computation

A piece belongs to no query. Each query holds the pieces that have its layers, and a piece is stopped when the last holder has gone.
Memory is reserved, and the token is checked, by each query for itself.

A piece can fail for a layer that a sharer never wanted: another year was purged, or 40 years are too long. So only those who wanted all of the piece get its error.
The others ask again for their own layers. A small query never joins a large one's piece, which may wait for seconds.

## What the tests found

A query that began again, because some other name had changed, found its own first try in the cache. It then reported no tasks and all layers as reused.
It now keeps the first try if the keys are the same.
