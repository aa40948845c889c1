# The merge: a tree, a distributed union-find, or one gatherer

Millions of pieces of patches must be joined across the tiles' seams, which could take longer than labelling them.
We raced a merge tree, a distributed union-find and a single gathering node on 120 billion cells.
We chose the tree: the gatherer was six times as slow, and the union-find sent 770 times as many messages.

Once the leaves are labeled, millions of open pieces must be joined across seams. Labeling the whole
continent takes a fraction of a second on 800 workers, so the merge can easily be most of the wait.

## What others did

We could read little of this work in full, and say here how much.

| Work | What we read | What we took from it |
|---|---|---|
| Kazemier et al.; Gazagnes and Wilkinson (DISCCOFAN) | Only the program's README and the titles. **Second-hand.** | Tiles merge just their boundary trees, level by level. Our tree is the flat case of that. |
| Barnes 2016, parallel priority-flood | The abstract and the program's README | 2 T cells on 48 cores in 291 minutes, with one master that holds what each tile reports. A gatherer is fine when the job takes hours. |
| Isenburg and Shewchuk, streaming components | The abstract and the opening | Report a component once it can no longer grow, and forget it: 1 T voxels in 350 MB. That is our closing of patches. |
| Kiveris et al. 2014, large-star and small-star | A lecture's summary, and UniCon's. **Second-hand.** | The rival below, which we wrote from memory of its two steps. |
| UniCon | The abstract | Stars cause heavy traffic, and dropping needless edges helps. So our rival drops them too. |
| Xu et al. 2021 | The abstract and the opening | Distributed union-find suffers from barriers and uneven load. They remove the barriers; we did not try that. |
| Iverson et al. 2015 | Only citations. **Not read.** | Nothing but its place as the usual comparison. |
| Taubert et al. 2018 | The abstract and the opening | The scale of real studies: 21 G cells and 130 M forest fragments. |
| SPARK-23207 | The fix's description, and parts of the discussion | A retried task dealt its rows differently, and a count of 1,000,000 came out as 931,532. So our answers are pure functions that fill slots. |

## The race

The prototypes are in `04ff734` "bench: rival merge topologies and a stored form of runs, as
prototypes", and left in `6047322` "bench: remove the rival prototypes, now that they are measured".

We labeled `continent` and `ocean` at the true size, 400,000 x 300,000 cells, 4-way, and kept the
summaries. They were cut in two ways: into the 1,600 leaves that the plan makes for 800 workers, and
into 229,126 tiles of 1024 x 512, each a task of its own.

- **Tree**: the shipped plan, merge and byte format, at four fan-ins.
- **Gatherer**: the same merges, all on one node.
- **Stars**: neighbours swap rims, pieces are hashed over the workers, and large-star and small-star
  alternate. To be fair to it, the first step runs where the leaf is, a settled piece drops out, a
  sender adds up its sums for one piece, and all that one node sends another in a round is one message.

Every run of every contestant gave the same digest: `7bc77aa7241cd6bd` and `2f4f8e51818b64dc`. The
stars share no merging code with the others.

The 800 nodes took turns on one thread of a shared, heavily loaded 32-core Xeon VM. So messages and
bytes are exact, times are CPU time, and **no network was involved**. The path is the CPU time of the
longest chain of steps that wait for each other: the median of three alternating runs, and the worst.
Totals, the sending of tasks, and the barriers between the stars' rounds are left out, which flatters
the gatherer and the stars. So does the stars' memory, which counts only their pieces and their mail.

**`continent`, 1,600 leaves**: 2.7 M open pieces.

| | Rounds | Messages | MB in all | CPU in all, s | Busiest node: MB in | its CPU, ms | its memory, MB | Path, ms |
|---|---|---|---|---|---|---|---|---|
| tree, fan-in 2 | 13 | 3,198 | 107 | 0.61 | 0.8 | 5 | 11 | 20 (23) |
| tree, 8 | 4 | 1,955 | 55 | 0.42 | 1.9 | 16 | 15 | 27 (28) |
| tree, 40 | 3 | 1,826 | 47 | 0.37 | 5.0 | 46 | 18 | 52 (54) |
| tree, 200 | 2 | 1,632 | 37 | 0.33 | 4.4 | 42 | 18 | 53 (53) |
| gatherer | 1 | 1,600 | 33 | 0.32 | 32.7 | 321 | 46 | 321 (325) |
| stars | 13 | **1,411,247** | 72 | 1.19 | 0.1 | 7 | 0.2 | 9 (11) |

**`continent`, 229,126 tiles**: 25.5 M open pieces.

| | Rounds | Messages | MB in all | CPU in all, s | Busiest node: MB in | its CPU, ms | its memory, MB | Path, ms |
|---|---|---|---|---|---|---|---|---|
| tree, 2 | 19 | 458,250 | 1,082 | 6.8 | 2.0 | 13 | 12 | 25 (52) |
| tree, 8 | 7 | 295,508 | 551 | 4.4 | 2.1 | 17 | 17 | 35 (38) |
| tree, 40 | 4 | 248,636 | 405 | 3.7 | 4.4 | 42 | 20 | 61 (61) |
| tree, 200 | 3 | 235,726 | 356 | 3.5 | 9.9 | 97 | 25 | 108 (109) |
| gatherer | 1 | 229,126 | 292 | 3.2 | **292** | **3,153** | **308** | **3,153** (3,201) |
| stars | 19 | 2,900,276 | 712 | 15.1 | 0.9 | 68 | 1.7 | 71 (80) |

**`ocean`, 229,126 tiles**: one patch fills most of every tile.

| | Rounds | Messages | MB in all | CPU in all, s | Busiest node: MB in | its CPU, ms | its memory, MB | Path, ms |
|---|---|---|---|---|---|---|---|---|
| tree, 2 | 19 | 458,250 | 34 | 0.47 | 0.05 | 0.7 | 0.1 | 0.3 (0.4) |
| tree, 8 | 7 | 295,508 | 20 | 0.30 | 0.04 | 0.5 | 0.1 | 0.4 (0.5) |
| tree, 40 | 4 | 248,636 | 16 | 0.25 | 0.05 | 0.5 | 0.2 | 0.6 (0.6) |
| tree, 200 | 3 | 235,726 | 15 | 0.23 | 0.12 | 0.9 | 0.2 | 1.1 (1.2) |
| gatherer | 1 | 229,126 | 14 | 0.20 | 14.2 | 202 | 14 | 202 (202) |
| stars | 19 | 1,263,948 | 36 | 0.75 | 0.05 | 1.5 | 0.1 | 2.2 (4.0) |

With 1,600 leaves the ocean is no work for anyone. The trees' paths are under 0.6 ms and the
gatherer's is 4 ms; the stars take 13 rounds and 54,976 messages.

## Why the tree

**The gatherer's cost follows all the seams, and the tree's only the longest.** With 143 times as many
tasks, the gatherer's path and bytes grow ten and nine times, while the tree's path (at 40) goes from
52 to 61 ms and its memory from 18 to 20 MB. With large leaves the gatherer does work, in 46 MB, but
its 0.32 s is longer than the labeling, and one core would then cap the cluster at three jobs a second.

**The stars balance best and talk most.** They have the shortest path in CPU time on large leaves, but
their early rounds are all-to-all: 770 times the tree's messages. Our [lanes](engine-lanes.md) pass
8,000 tasks and their replies in 0.13 s; even at a million messages a second, the stars would need
1.4 s. Each of 13 rounds also waits for the slowest of 800 workers. And their sums are added into
state that workers hold between rounds, so a death means starting again or keeping checkpoints, and a
repeated message counts twice. In the tree, a death costs one part.

**The ocean is the easy case**, for the tree: it is one record in each summary, and the path is a
hundredth of the continent's. What costs is many small patches on long seams.

## What we had wrong

- We expected the ocean to swamp whichever worker owns its root in the stars. It did not: that worker
  took in 0.05 MB, once settled pieces dropped out and senders added up their sums.
- We feared billions of border labels. As runs and pieces, even the small tiles have 38 M and 26 M,
  where their rims have 700 M cells.
- **The default fan-in of 40 is not the best here.** Two levels of 40 would hold 1,600 leaves, but
  uneven costs make it three, and the root still merges 40 large rims on one core. A fan-in of 8 halves
  the path, 27 ms against 52, and its bytes, 3.2 MB against 5.6, for one more level and 356 leads
  instead of 227. A level costs about 0.7 ms on an idle cluster, but on a busy one each lead waits in a
  queue, and each is one more process whose death repeats work. This race sees neither. On
  [real machines](dispatch.md#what-a-lane-can-carry), 8 was no faster, so the default stays.
