# C101: QGIS took selected features in a random order

**Found by** the independent test of the clients.

**How it showed.** A pond that was drawn over a wood was missing in 2 of 7 starts of QGIS.

**Cause.** A scratch layer walks a selection in the order of a hash. Unsaved features also come before all others, so an answer could change when the layer was saved.

**Fix.** `features.py` gives every algorithm its features in the order of their layer, with unsaved ones last, as they were drawn. A limit on their number is applied after that.

**Other ways.** Sorting by id fails for files whose ids are not in order.

**Test.** `tests/regressions/in_python/test_objects_give_the_programs_numbers.py`, with saved, unsaved and selected features.

**Cost.** With a selection, the ids of the whole layer are read once.
