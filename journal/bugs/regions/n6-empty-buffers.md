# N6: an empty buffer could go without a warning

Found by an outside reviewer of 0.2.0.

**How it showed.** At 250 m on cells of 1 km, two plots were empty and one was named.

**Cause.** The search for a region's first cell made its mask without a ruler, which fills a disc's whole box.

**Fix.** It has the ruler, and looks first at the row of the centre.

**Tests.** `test_n6_*`.

**Cost.** None that we could see.

**Second reader.** Of 100 random small buffers, on and beside a map's edge, the warning named exactly the empty ones.
