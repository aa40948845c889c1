# L53: a stars proxy lost its new CRS or NA_value, and a cropped one its file's mask

Found by a tester of the fix of [T58](t58-stars-proxy.md).

**How it showed.** 10,800 ha for 1,003, and hidden cells as classes.

**Cause.** Only its size and its pending steps were compared with the file. And stars reads no mask.

**Fix.** All its dimensions and its `NA_value` are compared. A changed proxy is refused if its file has a mask, or is a mosaic without a no-data value.

**Tests.** `test_l53_*`.

**Cost.** That refusal comes even if the part has no hidden cell.

**Attacked.** A tester compared 24 kinds of proxy before and after. Files that were stacked along a third dimension had come to fail (Q51); the rest held.
