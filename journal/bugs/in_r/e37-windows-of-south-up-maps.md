# E37: in R, a window of a map whose rows run north had other cells

Found as we looked into a refusal that the fix of U1 had added.

**How it showed.** After `window(x) <-`, such a map was counted with the cells of the window's mirror image. With a mask it was refused.

**Cause.** terra 1.7 applies the window before it turns the rows over.

**Fix.** R crops the whole map, and asks the program for the mask of the same rows.

**Tests.** `test_e37_*`. They fail if that step is taken out.

**Cost.** One more copy of the window.

**Second reader.** Such a window now has the areas of `crop` and of `bbox`.
