# H313: a name with a link-local IPv6 address could not be reached

Found by the independent test of the control nodes' fixes.

**How it showed.** With nss-myhostname, a machine's own name gives its IPv4 address and `fe80::...%eth0`. A control node of that name never voted, and the command line failed with "Couldn't parse CURLOPT_RESOLVE entry".

**Cause.** The fix of [O205](../nodes/o205-slow-name-server.md) caused it. The address book keeps the `%zone` that getnameinfo writes, and libcurl refuses a whole entry for one such address.

**Fix.** Link-local addresses are left out. A name that has no others is left to libcurl and libnats.

**Test.** `test_h313_` in `tests/regressions/security/test_link_local_addresses.py`.

**Cost.** A name's link-local addresses are not tried if it has others.
