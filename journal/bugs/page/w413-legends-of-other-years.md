# W413: a new colour made a class of another year's no-data

Found by the independent test of the clients' fixes. It is what the fix of W401 left.

**How it showed.** Only 2010 had CORINE saved, and held its code for no-data. After a change of colour on 2000, the trend gave 2010 25% of forest for 50%.

**Cause.** An edited legend is part of the request, and so replaces every year's saved one. It was written out from the year in sight alone.

**Fix.** The first edit starts from the saved legends of all years. If two of them name a code differently, the page says so and changes nothing.

**Cost.** One more request for each year when the editor opens. A year without a legend now takes the other years' names, and their no-data, as it already did from the year in sight.

**Test.** `W413` in `web/tests/legend_edits.spec.ts`.
