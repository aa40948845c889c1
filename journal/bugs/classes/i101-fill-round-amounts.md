# I101: fill round a continuous map was counted under a threshold

Found by the independent test of the inputs.

**How it showed.** With -999 round a clip of NDVI, `pland` was 39.12 for 49.79, without a warning.

**Cause.** To be sampled, such a map is read in narrow ranges, and only seven listed values were kept apart.

**Fix.** [One rule for any value](../../fill.md#one-rule-for-any-value). The reader tallies the stored values to which it applies a reclass, and each suspect among them is sampled as a class of its own.

**Tests.** `test_i101_*`, and `test_any_padding_round_amounts_is_asked_about` in tests/cli/test_fill_of_any_value.py.

**Cost.** See [that page](../../fill.md#one-rule-for-any-value).
