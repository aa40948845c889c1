# S17: a long error page filled a worker's memory

Found by an outside reviewer of 0.2.0.

**How it showed.** A 404 with a body of 1.5 GB, from an import's server, took 2.1 GB.

**Cause.** The HTTP client kept the whole body of any answer that was not a success. It kept any number of headers too.

**Fix.** It breaks off after 1 MiB of such a body, and gives the status. An answer with over 1 MiB of headers counts as none.

**Tests.** `HttpClient.OfALongErrorOnlyTheBeginningIsRead`, `HttpClient.EndlessHeadersAreRefused`, and `test_s17_` in `tests/regressions`.

**Cost.** None.

**Second reader.** Tried endless bodies with 200, 206, 302, 401, 404 and 500, endless headers, and endless answers of 100. No node passed 65 MiB.
