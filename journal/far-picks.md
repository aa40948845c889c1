# Picks from a distant store

A query that waits for the store leaves its thread's place to others. Once a node has no room for more pages, a pick reads only its region's bytes.

## The problem

On real machines at 200 questions a second, a store with round trips of 100 to 200 ms and 1% loss raised the small questions' p50 from 0.02 to 0.2 s,
and their p99 to 5 s. The workers were warm. Half of the questions pick one of 7.5 million farms, whose [pages](registers.md) take 1.4 GB, and a control node keeps 256 MiB.
An account has six threads to prepare its queries. At 0.15 s a read, those allow 40 reads a second, and all its other questions stood behind them.

## What we built

- **Stepping aside.** Before a pick of up to 12 names reads, its call moves to a second gate, with 64 places for an account. A warm pick pays nothing for that.
- **Ranges.** A name's entry grew from 8 to 12 bytes, to say where the region lies, and each region has a checksum of its own. A farm is then one packet, where a page is about 180.
  If the range is not intact, the whole page is read, which finds a spare or names the damage. Single regions have a cache of their own, so that they cannot push out the lists of names.
- **Whole pages while there is room,** up to 64 MiB, and for picks of over 48 names. So a set of towns still needs no store after a few hundred reads.

`bench/far_picks.py`: 4.5 million farms, 0.15 s for each call, one control node, 140 questions a second. One run each, on three cores of a busy machine.

| | Before | After |
|---|---|---|
| Windows, which need no store: answered; p50; p99 | 56%; 0.290 s; 0.595 s | 100%; 0.006 s; 0.018 s |
| Picks | 59%; 0.437 s; 0.830 s | 100%; 0.158 s; 0.310 s |
| Read from the store in 20 s | 98 MB | 89 MB, of which 64 MiB fill the cache |

That store loses no packets and sends a page as quickly as a range. So the gain in waits is that of stepping aside. What ranges gain on a lossy link is not measured.

## What we did not keep

- We first chose ranges by the size of the set. The observatory's farms come in 42 sets, of which each fits.
- A wider gate alone would let one account place 64 large polygons at once. Larger picks and whole sets therefore still read inside the narrow gate.
- A copy of all pages on the control node's disk would save a cold farm its one round trip. We did not build it, since the ledger syncs to that disk.
