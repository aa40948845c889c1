# A7: a table on redirected stdout was damaged

Found by an outside reviewer of 0.2.0.

**How it showed.** With `--patches /dev/stdout > out.csv`, the summary overwrote the first rows. `>>` emptied the file.

**Cause.** The name was opened anew, which truncates the file and gives a second offset.

**Fix.** A name that leads to a descriptor, also through links, is written through a copy of that descriptor, if the program inherited it. When a
table takes stdout, the result goes to stderr.

**Tests.** `test_a7_*` in `tests/regressions`, and `test_a_table_has_stdout_to_itself` in `tests/cli/test_publishing.py`.

**Cost.** A script that read the summary after the table must read stderr.

**Second reader.** Tried stdout closed, shared with stderr, taken by two tables and piped to a reader that leaves, and a descriptor that is the map.
No table was damaged.
