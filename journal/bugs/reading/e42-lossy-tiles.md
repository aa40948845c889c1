# E42: a lossy tile among many, or on a server, got no warning

Found as we mended [E38](e38-lossy-lerc.md).

**How it showed.** Classes that JPEG had made up were counted in silence.

**Cause.** A map's warnings were fixed when it was opened, and a GeoTIFF beneath a VRT is opened only when it is needed. So only a sample was asked.

**Fix.** Each member is asked as it is read. A result, and an imported map, also take the warnings that have come up by then (`CellSource::late_warnings`). The sample is gone.

**Tests.** `test_e42_*`.

**Cost.** None. A job that reads no lossy tile gets no warning.

**Attacked.** A tester put a lossy tile beneath nested and warped VRTs, in a folder, through `focal` and on a cluster; each had the warning.
