# Results by region, in parts

Workers compress the entries of finished regions and write them to the store in parts; only an index climbs the tree.
A control node puts the result together 16 MiB at a time, in region order, and never holds it whole.
For 117,000 squares on S3 the wait fell from 4.2 s to 1.6 s, and the control node's peak from 789 MB to 219 MB.

## The problem

In 0.1 every entry rode up the merge tree as text. The root joined them into one string and stored it as one object,
and each GET read and copied that object whole. Sixteen GETs of a 491 MB result killed a control node. The tests
had only results of a few megabytes, and none looked at a node's memory while it served one.

Tasks finish regions by where they lie, and the result lists them in the user's order. So the parts cannot simply
be sent one after another.

## The options

Only the last was built. The others were ruled out by arithmetic, for 1,000 leaves.

| Option | Why not |
|---|---|
| An object for each region | 120,000 requests to read a grid. |
| An object for each leaf | 1,000 writes and 1,000 reads, for 24 KB each in a job of 3,000 districts. |
| A merge of sorted parts, all open at once | With polygons in random order, every part is open to the end, so memory follows the result. |
| **Inline up to a bound, then parts; an index of lengths; pages** | Chosen. |

An answer carries up to 128 KiB of compressed entries, so in a large job the leaves write nothing and the leads write a
part or two each, without compressing anything again. The head carries up to 1 MiB, so a few dozen regions need no part. The
index has each entry's length, so a reader can place any block in its page, and fetches a page's parts in parallel.

## Measured

One machine with a load of about 35 on 32 cores, a Ceph store on loopback, 7 workers, a synthetic map of 24,000 x 20,000
cells. 0.1 and *census, cluster, api: workers store results by region in parts, and the API streams them* (with the later commits
on memory) took turns. Medians of 3. The bytes outside `run` were the same in every pair.

| Regions | Result, MiB | Wait, 0.1 | Wait, now | Of that outside the parts, 0.1 | Now | Largest answer, 0.1 | Now |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 117,375 | 123 | 4.18 s | 1.60 s | 3.26 s | 0.72 s | 15,341 KiB | 45 KiB |
| 3,000 | 27 | 0.96 s | 0.59 s | 0.68 s | 0.31 s | 3,451 KiB | 141 KiB |
| 56 | 1 | 0.17 s | 0.20 s | 0.11 s | 0.13 s | 192 KiB | 66 KiB |

"Outside the parts" is the whole wait less the time at which the root's last part ended. It includes the download, by Python.
Nothing was measured on 1,000 leaves.

Sixteen readers at once of a 387 MB result, from a folder, all got it whole in 4.4 s. The node's peak was 895 MB.

## What we got wrong

We expected 32 MiB for each reader, and first saw 100 MB: each thread's heap kept the pages that it had sent.
Blocks of 8 MiB and more now go straight back to the system.

A result near the limit whose polygons are in random order is read once for each page. That is slow, but bounded in memory.
