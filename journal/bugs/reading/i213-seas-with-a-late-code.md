# I213: islands and coasts were asked about

Found by the independent test of the fill rule.

**How it showed.** MODIS's 1, 2, 4 and 5 in a sea of 17 needed `--fill none`.

**Cause.** A sea is often its legend's last class, and so stands apart from those of one coast.

**Fix.** A class that is no marker and under 50 from the others is asked about only round land that reaches all four sides, or if a legend lacks it. Nor is a product's own class asked about, such as CORINE's 211 round 111 and 112 (I215), unless it is as round as 200.

**Tests.** `test_i213_*`, `test_i215_*`.

**Cost.** 15 round an uncropped clip of 1, 2 and 3 is counted again without a legend. A sea further off, such as Copernicus's 200, is still asked about.
