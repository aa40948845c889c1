# Large queries under load

Several large queries are with the workers at once, and cheap leaves pass costly ones. `mesh_cbc` labels only the smaller side of a state's border, and remembers it.
A costly state is still bound by the two to four workers that hold it.

## The problem

On [real machines](observatory-on-machines.md), with 40 maps of 24 G cells and 64 cores, states and the country had a p99 of 7 to 9 s. Some were refused, while half of the cores were idle.
Even remembered states, at 0.4 core-seconds, had a p99 of 4.2 s. Reading the code gave these causes.

| Cause | Now |
|---|---|
| An account had eight places on a control node, and its visitors took turns of eight pieces. So one state ran at a time, on its few workers, and a cheap one ended with the costly one beside it. An account without visitors had no turns at all. | There are 1.5 places for each core. One query gets at most a place for every five cores, so later ones start at once. |
| A lead's line and a worker's list were first come, first served. The country needs every worker, so each of its rounds waited behind whichever state was being labeled. | A leaf gives way for 32 times the mean of its answered siblings, up to 0.8 s. That needs no estimate, and nothing starves. |
| A small query in parts got a second and a third lead after about 50 ms, each of which repeated all its passes. The first was then set aside as slow. | A lead that shows life gets no hedge. It hedges its own leaves. |

## The cost of `mesh_cbc`

A pack that a state's border cuts was nearly always labeled whole, since the polygon's box covered it. Its mask now gives the boxes of both sides.
Shares and sums are linear, so if the outside is smaller, it is weighed and subtracted from the pack's fold. The outcome is remembered under [the pyramid's](pyramid.md) key.
