# I413: padding of 0 was counted if the legend calls 0 "Water"

Found by the independent test of the fixes to inputs. A fix of [R303](r303-named-sea.md) caused it, and no release had it.

**How it showed.** All of 25 real crops with a frame of 0 were counted, one with 50.3% of water for 2.6%.

**Cause.** The name settled the question unless the outline showed padding, and one pond hid a straight frame.

**Fix.** That fix is undone, so no user's name settles the question.

**Test.** `test_padding_in_the_code_of_a_legends_water_*` in tests/cli/test_padding.py.

**Cost.** R303 is open again.
