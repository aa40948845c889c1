# M80: a remark in a VRT was taken for an unknown source

Found by a tester of [A82](a82-sources-of-a-newer-gdal.md), whose fix caused it.

**How it showed.** A band with a hand-written `<Source>ESA</Source>`, or an attribute `dataSource`, was refused.

**Cause.** Any name that ends in `Source` counted.

**Fix.** Only an element that has elements of its own counts.

**Test.** `test_m80_` in `tests/regressions/sources/test_unknown_sources.py`.

**Cost.** None.

**Attacked** by a tester: plain remarks are accepted with GDAL 3.6 and 3.10. One with elements of its own, as `<DataSource><Name>ESA</Name></DataSource>`, is still refused (R82).
