# L9: one web page from a server made a side file count as absent

Found by a tester of the clients and their sources.

**How it showed.** The server answered the first request for `land.tif.aux.xml` with a notice of maintenance and status 200. The no-data value became a class,
in `run` and for good in an import.

**Cause.** Some servers answer every missing name with a page, so we took every page for "not found", and never asked again.

**Fix.** After a page, `Snapshot::look_for` asks for a name that cannot exist and for a file that does, and then for the side file again. It is absent only if
the server has a page for both missing names while it serves the file. Any other page is an outage, also in the middle of a file.

**Tests.** `test_l9_*` in `tests/regressions/page/test_passing_page.py`, and the two tests of pages in `tests/cli/test_web_sources.py`.

**Cost.** On a server with a page for every name, a missing side file takes four requests.

**Second reader.** Tried servers with a page for every missing name, or for some. Their maps were read, unless the page was over 16 kB, which 0.2.0
refused too.
