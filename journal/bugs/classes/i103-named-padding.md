# I103: a legend's "Sin datos" made land of the padding

Found by the independent test of the inputs.

**How it showed.** With its true legend, a clip had a class 0 on half of the map. Without one it was asked about.

**Cause.** Any name but 20 English ones settled the question.

**Fix.** No name settles a value that pads the map, unless the legend is a known product's. The question quotes the name.

**Tests.** `test_i103_*`, and `test_a_name_in_the_users_legend_*` in tests/cli/test_fill_of_any_value.py.

**Cost.** An island whose sea is 0 or 255 needs `--fill none`, even if the user's legend calls that value the sea. Only the meaning of the word tells it from a clip.
