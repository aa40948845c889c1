# L5: the page garbled the names of regions, and merged some

Found by a tester of the clients.

**How it showed.** Mühle and Möhle from a Latin-1 file became one region. A shapefile's Cyrillic names were garbled, and its dates had a time. Points that
shared a name were merged.

**Cause.** Bytes that were not UTF-8 all became one character. A shapefile without a `.cpg` was always taken for Windows-1252.

**Fix.** `web/src/regions/encodings.ts` follows the `.cpg`, then the table's language byte, and else tries UTF-8 first. Points are named by a column that does
not repeat, and a name that does is refused.

**Tests.** `test_l5_*` in `tests/regressions/page/test_page_region_files.py`.

**Cost.** A shapefile with text in a code page of DOS, which browsers lack, is refused.

**Second reader.** Shift JIS, Latin-2 and UTF-8 gave the command line's names. `OEM 866` was refused, and for `ANSI 1252` only the page had the right letters.
