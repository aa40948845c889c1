# M6: a polygon round the world in Robinson's projection lost cells on 180°

Found by a tester of the fix of [K24](k24-mollweide-at-the-pole.md).

**How it showed.** It held 16,018 of a world map's 16,020 cells.

**Cause.** PROJ's inverse of that projection is up to 2 m off, so a point on the edge had no way back even from a centimetre inside.

**Fix.** Such a point is also tried from 100 m to each side. Of 36,001 points along 180°, 14 had no way back before, and now all have one. Seven other world projections needed no more than the centimetre.

**Tests.** `test_m6_*`.

**Cost.** Four more transformations for a point that has no way back.

**Second reader.** A polygon round the world, in ten world projections and on maps of one, two and five turns, held every cell.
