# Registers

A country has 7.5 million farms. A set could have 64 MiB of GeoJSON, which a node parsed whole to pick one farm. A job could have 300,000 regions, all of which the root placed,
held and listed in its result.

## Storing

| Option | Verdict |
|---|---|
| One object with an index, read in ranges | Not built. An upload takes 64 MiB an object, and each range would need a checksum of its own. |
| The node or the workers cut a file into pages | Not built. Sorting gigabytes by place needs a shuffle, and the client has read the file anyway. |
| The client writes pages by place, and pages of name hashes | Shipped. A name takes two reads, and the index 8 bytes a region. |

A page is named by its checksum, which the node checks as it arrives. So a client cannot make `store check` report a loss. What a page holds is a stranger's bytes, and is checked at each use.
Small sets stay GeoJSON, since they keep all their fields and the page draws them. The sets of 0.2.0 and 0.3.0 are such sets.

## Counting

| Option | Verdict |
|---|---|
| The usual pass, with rows in place of entries | Not built. The root would still hold every polygon, each year would send them again, and medians hold regions back at the root. |
| A page is a small job, done whole by the leaf that holds its middle | Shipped. Nothing climbs the tree but counts. A page is placed once for all years, and medians and isolation work unchanged. |

The price is that a leaf reads some cells beyond its rectangle, that one thread counts a region however large, and that a pass over the whole map would be repeated for each page. So `mesh_cbc` is refused.
Rows are read from the entries' text, so that a table cannot differ from a result.

`run` first wrote its pages on twelve threads into a store in memory that allows one writer. The comparison with `verify` failed on a missing page, once in three runs.

## Timings

Each is one run on three cores of a busy machine.

| | |
|---|---|
| `bench/register.py --side 15500 --years 6`: 75,078 farms | 39 core-microseconds a landscape |
| `regions add` of 10 million triangles from CSV | 117 s and 4.7 GB in the client; a set of 1.1 GB |
| Their table, while one of two workers was killed and restarted | 74 s; 174 core-seconds; peaks of 73 MiB on the control node and 192 MiB on a worker |
| A table of 100 million squares of one cell | 1,249 core-seconds; peaks of 150 and 192 MiB |
| A warm pick, in the unit test of 40,000 | under 21 microseconds |

At the first row's rate, 300 million landscapes take 3 minutes on 64 cores. That size has not been run.
No function has more than 4% of the profile, and reading the entries back takes about a tenth.
A leaf has at least one pack, so a small map with very many regions fills few cores.
