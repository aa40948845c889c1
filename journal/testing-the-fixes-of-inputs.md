# An independent test of the last fixes of inputs

It ran 1a466afe against the program from before T601, T602, N501 to N505, I505, S502, B506, C601 and C607.

| What was tried | Verdict |
|---|---|
| The scripts that first showed N501 to N505, B506, C601 and C607, and the tests of I505 and S502 | All are mended. |
| Eight real maps, whole, as GeoTIFF, PNG, one strip and VRT; the PNG also in a window and imported | Both programs give the same text, and neither refuses any. |
| T602: seeds 0 to 59, up to 1.1 million columns, in four types and four formats, against a tiled copy | 240 pairs of runs agree, also in their labels. In four pairs both were refused. |
| T601: 330 backups, each with SIGINT, SIGTERM or SIGHUP at a random time | No folder was left. A first run showed little, since its target existed and was refused. |
| C601: 65 sheets from LibreOffice, and 100,000 sites | Twelve differ from GDAL's reading, and none newly fails. |
| N505: 15 kinds of job on one map in kilometres and in metres | The numbers agree. An earlier import of such a map still has no sizes, until it is imported again. |
| N501, N502 and S502, on this machine and on a cluster | B603: a mask's range that ends at a threshold which is also a new code is no longer refused. |
| I505 and C607, beneath nested, cropped and warped VRTs | B601: an inner VRT's name no longer overrules its tile's "No data". |
| N504: lists against dicts, on eight sets of maps with eight sets of options | B602: regions without a CRS are taken on maps in two. B604, which is older: without pyarrow, the layers `2020.1` and `2020.10` become one. |
| Random jobs against an independent count, seeds 6000 to 6099 | All agree. |

At a2654d78, the cases of B601 and B602 pass. A VRT whose own name for the code is vague, such as "Unclassified", is still asked about.

One lead was left. Three tiles have `1=Forest`, `1=Wood` and `2=Forest`, and the legend names only 1. They are counted in two of their six orders, and refused in the others.

Not reached: R, QGIS and the page, jobs that are pending in an upgrade, and faults under load.
