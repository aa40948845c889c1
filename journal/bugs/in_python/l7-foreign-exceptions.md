# L7: three Python calls ended in a foreign or an untrue exception

Found by a tester of the clients.

**How it showed.** `region_field="FID"` raised an error of pyogrio. A NaN in a reclass was reported as an outage, after 30 s. A cluster's result could not be
pickled, which was a hole in [I20](i20-pickled-result.md).

**Cause.** A GeoPackage reserves `fid` and `geom`. A body that is no JSON raises one of requests' own exceptions, and R built its request inside the handler for
outages. The result held a lambda.

**Fix.** The GeoPackage's own columns get other names, such a body is refused at once, and the result holds a method.

**Tests.** `test_l7_*` in `tests/regressions/clients/test_client_options.py`.

**Cost.** A pickled result from a cluster holds the token, since it fetches its tables later. The guide says so.

**Second reader.** Five awkward names of fields, a NaN and pickled errors, here and on a cluster: held.
