# T56: a fill value in an array's encoding passed for its file's mask

Found by a tester of the clients.

**How it showed.** After `rio.write_nodata(255, encoded=True)`, masked cells were counted, and an array of integers raised a bare `ValueError`.

**Cause.** rioxarray notes that value when it applies a mask, but users set it too.

**Fix.** If the array lies on its file's grid, its cells are compared with the mask. Integers that still hold the encoded value are no-data. For floats, see [L50](l50-decoded-array-edited.md).

**Tests.** `test_t56_*`.

**Cost.** The mask of such a file is read once more. An array that has left its file's grid is still believed.

**Attacked.** A tester sliced, clipped and reprojected masked arrays; that held. But after `array -= 1` on a decoded array, a class that equalled the old no-data value was left out in silence (L50).
