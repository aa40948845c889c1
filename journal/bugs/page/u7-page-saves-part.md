# U7: behind a proxy, the page saved a download that broke off

Found by a tester of the clients.

**How it showed.** Through a proxy that ends an answer by closing its connection, the page saved half of a CSV file, or an empty GeoTIFF.

**Cause.** It relied on the browser to notice the break.

**Fix.** It compares the file with `File-Bytes` or `Patch-Count`, as Python and R do. An answer that has neither must be whole JSON.

**Tests.** `test_u7_*`.

**Cost.** One pass over a CSV file, to count its lines.

**Second reader.** Tried whole downloads that might be taken for broken: an empty table, names with quotes and commas, and the JSON. All were saved.
