# E22: a client of HTTP/1.0 got a table in chunks

Found by a tester of the clients.

**How it showed.** The lengths of the chunks stood among the rows of a CSV, or within a large result.

**Cause.** The server did not look at the request's version.

**Fix.** Such a client gets the plain bytes, and the connection's end marks theirs. Until they are whole the connection can only be reset, so a stream that breaks off is an error there too.

**Tests.** `test_a_client_of_http_1_0_gets_no_chunks` and `test_a_result_that_lacks_a_part_is_never_taken_for_whole` in `tests/cluster/test_large_results.py`.

**Cost.** Such a client needs a new connection after each stream.

**Second reader.** A CSV of 13 MB came whole, also with gzip, to a slow reader, after stray bytes, and on a connection that was half closed.
