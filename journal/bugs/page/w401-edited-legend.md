# W401: Changing a colour in the page's legend made a class of its no-data

**Found by** the independent test of the page and QGIS.

**How it showed.** With CORINE's legend, a map had 225,115 ha. After one colour was changed it had 250,000, and **Save with the map** gave that to every user. A class that was background became land too.

**Cause.** The editor wrote the legend anew from the names and colours that it showed. A product's codes for no-data are not among those, and neither is `background`.

**Fix.** An edit changes one member of one entry. When a product's legend is written out, its codes for no-data get the name "No data". The map's own names are no longer copied into the legend, where "No data" would become a rule.

**Test.** `web/tests/legend_edits.spec.ts`.

**Cost.** Each legend in a map's layout has a new member, `no_data`. The editor fetches the layout once more, past the browser's cache. A legend that was saved before stays as it is.
