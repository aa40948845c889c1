# U51: the advice for one coarsened row gave the old wrong area

Found by a tester of the fix of P50.

**How it showed.** The refusal named `.rio.write_transform()`. Called just so, that gave 3.6 ha for 72.

**Cause.** Without an argument, rioxarray moves the corner and keeps the old height. The result looks just like a sound row.

**Fix.** The refusal and the manual ask for the true corner and cell size, and show the argument.

**Tests.** `test_u51_*`, which follows the advice word for word.

**Cost.** None.

**Attacked.** A tester followed the advice for a row, a column and a single cell. It held.
