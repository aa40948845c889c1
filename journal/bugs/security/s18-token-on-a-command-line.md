# S18: `patchcensus open` showed its token to every user of the machine

Found by an outside reviewer of 0.2.0.

**How it showed.** A word of the browser's `/proc/PID/cmdline` signed in as the admin.

**Cause.** The link, with the token, was the browser's argument.

**Fix.** The browser gets a file of mode 0600 in the cluster's folder, which leads on to the link. A code that works once would have been a race with whoever reads it first.

**Tests.** `test_s18_` in `tests/regressions`, and `test_the_browser_gets_a_link_that_is_signed_in`.

**Cost.** A browser that may not read the temporary folder, such as one from a snap, cannot open the file. Its user must paste the address that is printed.

**Second reader.** Looked for the secrets of the configuration on the command lines of a control node and its children, and found none. No browser was tried.
