# Q10: a key that JSON gave twice lost one of its values

Found by a tester of the clients' fixes.

**How it showed.** `{"group": {"a": [1], "a": [2]}}` counted class 2 alone. In GeoJSON the API kept the first of two names or geometries, and GDAL and the page the last.

**Cause.** JSON allows it, and each parser chooses one value in silence.

**Fix.** JSON that a user wrote is refused where it comes in, if any object has a key twice (`base/repeated_keys.h`). That covers `--job`, every request, files of regions,
and a node's configuration. Python, R and the page check the files that they read themselves, the page its links, and R its nested lists.
What is stored is not checked again, so a set of regions from 0.2.0 keeps its meaning.

**Tests.** `test_q10_*`, `RepeatedKeys.*`, `GeoJson.AKeyMayNotComeTwice...`, and "a key that a link or a file of regions gives twice is named".

**Cost.** One more pass over the text, and a file of regions in JSON is held in memory for it. A repeated property is refused even if the job does not use it.
An object in a request's regions may have 16,384 keys. JSON that GDAL fetches from a service itself, or that R reads from an archive, is not checked.

**Second reader.** Tried an escaped key, `1` beside `01` in a reclass, and equal keys in nested objects. The first two were refused, and the last was accepted.
