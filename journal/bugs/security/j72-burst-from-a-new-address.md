# J72: idle strangers closed a burst of connections from a new address

What [the fix of U50](u50-burst-from-a-known-address.md) left. It was a part of [J61](j61-first-connection-in-a-flood.md).

**How it showed.** Idle strangers filled a node's table of connections. An address that had shown no token then opened 30 at once, and kept about eight. Version 0.2.0 served them all.

**Cause.** Any new address with over eight anonymous connections was taken to flood, and lost its own first.

**Fix.** That holds only once such bursts together have over a quarter of the anonymous connections. Until then, the stranger who has been silent longest goes.

**Test.** `test_j72_` in `tests/regressions/security/test_hostile_requests.py`, which fails without the fix.

**Cost.** A flood needs a quarter fewer addresses to bring about J61: by default 384, where it needed 512.

**Attacked.** A tester found the same loss among strangers with many connections each ([W70](w70-strangers-with-many-connections.md), since mended).
