# Large queries under load

Several large queries are with the workers at once, and cheap leaves pass costly ones. `mesh_cbc` labels only the smaller side of a state's border, and remembers it.
A costly state is still bound by the two to four workers that hold it.

## The problem

On [real machines](observatory-on-machines.md), with 40 maps of 24 G cells and 64 cores, states and the country had a p99 of 7 to 9 s. Some were refused, while half of the cores were idle.
Even remembered states, at 0.4 core-seconds, had a p99 of 4.2 s. Reading the code gave these causes.

| Cause | Now |
|---|---|
| An account had eight places on a control node, and its visitors took turns of eight pieces. So one state ran at a time, on its few workers, and a cheap one ended with the costly one beside it. An account without visitors had no turns at all. | While pieces return within 2 s, the places grow to 1.5 for each core. One query gets at most a place for every five cores, so later ones start at once. |
| A lead's line and a worker's list were first come, first served. The country needs every worker, so each of its rounds waited behind whichever state was being labeled. | A leaf gives way for 32 times the mean of its answered siblings, up to 0.8 s. That needs no estimate, and nothing starves. |
| A small query in parts got a second and a third lead after about 50 ms, each of which repeated all its passes. The first was then set aside as slow. | A lead that shows life gets no hedge. It hedges its own leaves. |

## The cost of `mesh_cbc`

A pack that a state's border cuts was nearly always labeled whole, since the polygon's box covered it. Its mask now gives the boxes of both sides.
Shares and sums are linear, so if the outside is smaller, it is weighed and subtracted from the pack's fold. The outcome is remembered under [the pyramid's](pyramid.md) key.

`bench/large_places.py --seed 91 --count 8` ran in turns on five cores of a busy machine, with no room for chips. Only this change differs. These are core-ms for one year of 24 G cells.

| A state with `mesh_cbc` | Before | After |
|---|--:|--:|
| At random, with its census, on workers that have just started | 1,210, 1,302, 1,086 | 1,064, 958, 909 |
| One that was asked for before | 711, 661, 602 | 424, 364, 373 |

We had hoped for a tenth in the second row. We suppose that the rest is the later passes over the rims of the whole map, which are most of the tasks.

## What failed: more places, always

At first the further places were not earned. `bench/large_under_load.sh FOLDER mix --seconds 40 --patience 10` ran that in turns with ce1e1149, on 32 quiet cores.
It had all the other changes of this page too. 200 questions a second overloaded both, we suppose because each run began with workers that remembered no state.

| Of about 400 large questions | 16 places | 36 places |
|---|--:|--:|
| Refused | 110, 114, 87 | 67, 66, 59 |
| Timed out | 91, 59, 119 | 141, 107, 136 |
| The p99 of questions up to a town, s | 0.68, 1.00, 0.86 | 0.96, 1.01, 1.15 |

So it turned refusals into timeouts. Now a node begins with 16 places, each quick piece earns a quarter of one, and each slow piece loses an eighth of what was earned.
That version has not been timed.

## Not shown: what passing gains

Seven clients kept asking for one state under new legends, while an eighth asked for it under a remembered one. That one's median wait was 0.39, 0.35 and 0.37 s before, and 0.25, 0.37 and 0.44 s after.
So this shows no gain. It is a poor test: four workers of two cores shared five busy cores and one cache, and a state had only about nine leaves, none of which is interrupted.

## Left

A large state under a new legend takes about 50 core-seconds in 40 years. We estimate that half of that falls on one worker, which is over 3 s in any order. None of these was built.

| Option | Against |
|---|---|
| Deal a place's years to different workers, in a few bands | A farm then takes more messages, and a comparison of two maps is no longer local. |
| Four times as many shards | Workers report 64 at most, and the packs kept round each shard would double. |
| Spill the border's leaves, which use no fold, to idle workers | Each fetches 1 MB for about 15 ms of work, so 30 cores would take 2 GB a second from the store. |
| Build [folds of parts](part-folds.md) when a set of states is stored | They take about half as much again as the map's folds. Today they come after about six new legends, and get an eighth of a full cache. |
| End a state's later passes with [landmarks](landmarks.md) | What an order carries goes to every leaf, and these would be about 100 kB. |
