# C604: the page dropped the sites after an open quote, and moved one in a row that was too wide

Found by the independent test of the clients.

**How it showed.** Of three sites, only the first was counted, since its note was `"big oak`. The row `A,9.5,52,3` lay at latitude 52. The command line refuses both.

**Cause.** The page reads a table with d3-dsv, which reports no errors: an open quote runs on to the next one or to the end. Surplus cells were ignored.

**Fix.** `rowsIn` refuses a quoted cell that does not end at its closing quote, and a row that is wider than the header. Each message names the line.

**Cost.** The page also refuses a cell such as `"Big" oak`, which the command line takes. The parser split it in two.

**Test.** "C604" in `web/tests/site_tables.spec.ts`.
