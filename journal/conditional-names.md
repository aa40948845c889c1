# Conditional names

A request that a paused node read on waking could delete or replace a newer map.
Now a change to a name commits with a receipt for its idempotency key, and only at the revision that its client saw.
An import must still find that revision when it ends.

## The problem

Pause a control node, send it `DELETE /v1/maps/a`, time out, repeat on another node, and import `a` anew. The first node
woke and deleted the new map. Sets of regions and restores replayed in the same way. With no fault at all, a slow import with
`--overwrite` replaced a later one that had finished. Each transaction was conditional on what the *node* had just read, which
protects against other nodes, and says nothing of what the *client* meant.

## Options

We judged each on paper against four histories, which are now `tests/cluster/test_late_requests.py`.

| The late request is | A key alone | The map's version alone | The name's revision alone | Key and revision |
|---|---|---|---|---|
| a delete that was repeated, and the same map was then restored | safe | **deletes** | safe, but the repeat can get a 404 | safe |
| a delete that its client gave up, and the name was then given anew | **deletes** | safe, unless it is the same map | safe | safe |
| an add that was repeated, and the set was then deleted | safe | **adds** | **adds** | safe |
| a restore that was repeated, and the map was then deleted | safe | **restores** | **restores** | safe |

Our first design compared the map's version. A restore brings a version back, so we use the revision of the name's record, which
never returns. A free name has no record, so no revision tells "still free" from "free again". That is why the receipts are
needed too. They count towards the user's share of the ledger, and are forgotten when a job's key would be.

`If-Match` is the usual spelling. We chose a parameter, because an import names its map in its body and not in its URL.

## Two imports of one name

At first the revision was checked only when the job was accepted, and the later import won, whichever ended first. We had in mind a user
who starts to import the wrong file, sees it, and imports the right one. That was a mistake. [The second attack](second-attack.md) sent six
overwrites of one revision, and four were told that they had succeeded. A pending import also brought back a name that had been deleted.

| Option | Why, or why not |
|---|---|
| A new import cancels those that are pending on its name | The user above is served. But a request that arrives late would cancel a newer one. |
| A pending import locks its name | Exactly one wins, and the others learn it at once. But a delete would be refused for as long as an import waits for its source. |
| **Compare and swap in the transaction that ends the import** | Chosen. It is the rule of every other change. The user above is told that the right file was not imported, and must repeat it. |

Imports that name no revision keep the older rule: a map remembers when its import was accepted, and the later one wins.

## Keys in the store

A late write to the store is the same fault. A pass that started again with more workers cut a region differently, and the old plan's
summaries, stored under the region's name, could land last and fail the job. The rule is now that a key decides its object's bytes.
The key of summaries holds a checksum of the cuts. A checksum of the content would have had to travel up and down the tree, and adds
nothing, since a summary follows from its rectangle.

The simulator checks the rule at every write. It never reached that replanning, which has a unit test instead. But in 64 of 20,000 seeds
it found a second case: a job that was computed again wrote another result under the same key. Each computation now has its own folder.

## What remains

A request that its client gave up, and that nobody repeated, can still take a name that is free. That replaces nothing.
A client that sends neither condition is not protected. Requiring them would break every plain `curl`.
