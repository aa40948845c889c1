# N323: a legend's count of cells, titled `Pixel`, is taken for its classes

Found by the independent test of the later fixes to inputs and clients.

**How it showed.** With the columns `Klasse,Name,Pixel` or `ID,Name,Pixel`, the counts were taken for the classes, so the map's classes got no names, or that of a row whose count is their code. That legend was refused before, with advice. `Class,Name,Pixel` was read rightly before, and is now refused.

**Cause.** `class_titles` in `src/raster/legend_table.cpp` has `pixel` as an equal of `class` and `value`, though it as often titles a count.

**Fix.** `Pixel` is again no title for classes. It stays a rival of the column that has such a title, and the file is refused, if it has no repeats and either all its numbers are under 256 or that column only numbers the rows. Plainly undoing the change would have brought back I224.

**Test.** `test_n323_*` in `tests/regressions/classes/test_legends_with_pixel_counts.py`.

**Cost.** Not timed. It is one pass over the legend's rows, and a sound file of that form is still refused.
