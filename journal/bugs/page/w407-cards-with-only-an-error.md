# W407: the patch card showed only an error

Found by the independent test of the page.

**How it showed.** A click on a cell that the legend leaves out, such as CORINE's 48, outlined a patch and asked the reader to report a bug.
A patch that fills a map of two billion cells got the advice to keep it as a job, which a card cannot do.

**Cause.** The page traces by the job's rules, and knows nothing of a legend's no-data. The advice was that for a census.

**Fix.** If the census lacks the traced patch, the page asks for its first cell alone, and closes the card if that is in no patch. A patch that costs more than a query may is said to be in a job's table of every patch.

**Left.** The list of classes still says "Keep" for a code that the legend leaves out. No number depends on that.

**Cost.** One more query of one cell, only where the patch was not found.

**Tests.** `W407` in `web/tests/like_the_program.spec.ts`.
