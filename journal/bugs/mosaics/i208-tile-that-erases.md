# I208: a corrected tile that only erases was refused

Found by the independent test of the fill rule.

**How it showed.** `import --from` said that the map has no cell with data.

**Cause.** The refusal of empty maps applied to tiles too.

**Fix.** A tile may be empty. A question about a tile, or about one of two dates, names its file.

**Tests.** `test_i208_*`, and `test_the_question_about_fill_names_*` in tests/cli/test_every_role.py.

**Cost.** None.
