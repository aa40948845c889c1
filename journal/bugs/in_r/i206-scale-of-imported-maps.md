# I206, I210, I212: the check of a scaled band's thresholds missed two routes, and refused R's probe

Found by the independent test of the fill rule.

**How it showed.** After an import that left out a range, and in the import of an imported map, `0.5..` applied to stored values. R refused every raster of a scaled file.

**Cause.** Any range in the import's rules hid the scale, `import` did not ask, and an end beyond all values in both units was taken to be in doubt.

**Fix.** The scale holds unless the import's rules made all the classes. `import` asks too. An end on the same side of all values in both units passes.

**Tests.** `test_i206_*`, `test_i210_*`, `test_i212_*`.

**Cost.** None.
