# Z4: a download that spanned a restore was made of two files

Found by a tester of the operator's procedures.

**How it showed.** A download broke off, the ledger was restored, and the job ran again with its rows in another order. The command went on, and ended well with a file that was neither.

**Cause.** The clients took it for granted that every answer for one output has the same bytes.

**Fix.** A stream that is resumed must begin with the bytes that were already taken, by a checksum. Ranges must have the first one's ETag. Otherwise the command line and Python fail, and say
to fetch the file again. R always begins again.

**Tests.** `ApiClient.DoesNotResumeAStreamWithAnotherFile`, `ApiClient.TakesNoRangeOfAnotherVersionOfAFile`, and the two tests of "another file" in `tests/cli/test_python_connection.py`.

**Cost.** A CRC-32 of each stream.

**Second reader.** A proxy broke each request in turn and then served another job's file, as CSV, Parquet and GeoTIFF. Nothing was spliced. But if a proxy weakens ETags, the command line could no longer fetch a table (T28).
