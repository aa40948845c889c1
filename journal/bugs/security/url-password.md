# A password in an import's URL was shown to every analyst

Suspected by an outside reviewer of 0.2.0, and real.

**How it showed.** A map's version is the id of its import, so anybody could read that job. Its request, and its reason if it failed, had `user:password@`.

**Cause.** Only a URL's query was taken for a secret.

**Fix.** The job's document leaves the login out. Workers keep it apart from the file's name, which errors and warnings quote, and add it to each request.

**Test.** `test_a_password_in_an_imports_url_reaches_its_server_and_nobody_else`.

**Cost.** None. Reasons that 0.2.0 stored are shown as they are.

**Second reader.** Tried a good map, a damaged one, a folder, a redirect, broken answers and errors. Neither the password nor the query showed in a job, a result, a listing or a log.
