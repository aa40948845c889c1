# X1: a file's name could follow the null grid

Found by a tester who attacked the fix of [S1](s1-crs-authority.md). 0.2.0 has it too.

**How it showed.** Polygons in a CRS with `+nadgrids=@null+,/dev/ptmx` made a control node open that file and wait on it for good. Three such requests stopped all jobs with polygons.

**Cause.** `@null` is the one grid that we allow, and any `+` or `"]` after it was taken for the end of the list. PROJ reads on past both.

**Fix.** It must be followed by a space and another parameter, or by `"]` and then nothing that could be a path.

**Tests.** `test_x1_` in `tests/regressions`, and three more texts in `Untrusted.NoCrsMakesProjOpenAFile`.

**Cost.** None for the CRSs that use it, Web Mercator and MODIS's grid. This is a judgement of the text. On a node, [a sandbox](s21-libraries-in-the-node.md) also refuses PROJ any file but its own data.

**Second reader.** Tried 16 ways to put a pipe's name into the list of grids, with commas, tabs, semicolons and both kinds of quotation marks. None hung the node.
