# Compressed answers

A worker compresses each layer of 2 KiB to 1 MiB into one zstd frame. The control node remembers the frame, and sends it as it is to a client that accepts zstd.
That leaves 28% of the bytes. On one machine, where bytes are nearly free, it saves no processor time in all.

## The problem

At 1,000 questions a second on real machines, three control nodes of 4 cores were full while workers had cores to spare. Each passed on 100 MB/s, and its network alone took a core.

## The options

On 275 answers of the observatory's mix, with 16 KB to a layer:

| One frame for | Ratio | MB/s |
|---|--:|--:|
| A layer, at level 1 | 3.5 | 279 |
| A layer, at level -1 | 2.2 | 306 |
| Four layers | 4.7 | 357 |
| A whole answer | 5.4 | 602 |

Years are less alike than we had guessed, since most bytes are digits. Layers are remembered and shared one by one, so with larger frames the control node would have to decompress
and compress everything, at 0.6 ms a question or more. We did not build that.

## What it costs

Three turns each, on one machine. Times are ms of processor time for a question, unless they are waits.

| | Plain | Compressed |
|---|---|---|
| The mix at 70 a second, on three busy cores: MB/s to clients | 24.6 | 7.0 |
| NATS | 1.9, 2.3, 2.5 | 1.8, 1.7, 1.7 |
| The control process | 3.9, 5.2, 5.0 | 4.8, 4.1, 4.2 |
| Workers | 14.0, 17.3, 17.4 | 19.1, 17.2, 18.2 |
| Windows at 3,000 a second, on 32 quiet cores: the control process | 0.80, 0.78, 1.01 | 0.89, 0.81, 0.89 |
| Workers | 0.87, 0.84, 1.21 | 1.14, 1.03, 1.11 |
| One farm in 40 years, there: the median wait | 8.9, 7.6, 10.1 | 9.4, 8.7, 10.2 |
| The mix at 700 a second just after a start, which overloads those workers: unanswered | 44%, 30%, 56% | 76%, 46%, 72% |

The last row had a new seed for each run, and lasted 6 s. Still, where workers are the limit, compression loses. We have not timed it on real machines yet.
Workers that compress only while they have idle cores are the next thing to try.

`landmarks_for` took 8% of the control node's loop, as it walked through megabytes to find a few packs. The list of packs now comes first. That change is in the right column too, and was not timed by itself.
