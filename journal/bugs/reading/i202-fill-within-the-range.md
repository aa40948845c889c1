# I202, I203, I204, I205, I207: fill that the rule of standing overlooked

Found by the independent test of the fill rule.

**How it showed.** -9999 among greater depths, clouds beside a mask of 0 and 255, the two fills 250 and 251, 250 round two classes, and scattered -999.9 were counted. The lists had caught most of these.

**Cause.** The rule needed a gap, dropped too many or too few of the other values, and gives little weight to a gap beside two classes.

**Fix.** -9999 and the huge markers need no gap. Two other values always stay, and a few very far ones are dropped as a second fill. A gap of 100 counts however few the classes are, and so does one of ten spans beyond amounts.

**Tests.** `test_i202_*`, `test_i203_*`, `test_i204_*`, `test_i205_*`, `test_i207_*`.

**Cost.** A true depth of -9999 is asked about, as it was before.
