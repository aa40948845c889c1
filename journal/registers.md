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
