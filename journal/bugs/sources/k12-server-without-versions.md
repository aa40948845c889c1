# K12: a file that changed on a server without ETag or time gave a mixture

Found by an outside reviewer of 0.2.0.

**How it showed.** A census had two classes of the old file and two of the new.

**Cause.** Without either header, the file's size was its version.

**Fix.** Such a server is refused, with the advice to download the file. A file that comes whole in one answer is still read, with its checksum as its version.

**Tests.** `test_a_server_must_say_which_version_it_sends` in `tests/cli/test_web_sources.py`. The servers of `test_api_maps.py` and `untrusted_test.cpp` now send an ETag.

**Cost.** A map on such a server must be downloaded first.

**Second reader.** Named such a server's file in nine ways, alone and beneath warps. Each was refused. Behind a redirect with an ETag of its own it gave a
mixture (E4).
