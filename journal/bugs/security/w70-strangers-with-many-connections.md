# W70: idle strangers with many connections each still closed a new address's burst

Found by a tester of [the fix of J72](j72-burst-from-a-new-address.md).

**How it showed.** 30 or 40 addresses filled the table with idle connections. Of 30 that a new address then opened together, about half were closed. Version 0.2.0 served them all.

**Cause.** The strangers' own bursts had over a quarter of the table. So the fullest address lost, which soon was the user's.

**Fix.** An address's connections beyond eight are weighed by the age of its oldest, counted in later connections, up to the table's size. A fresh burst weighs little.

**Test.** `test_w70_` in `tests/regressions/security/test_hostile_requests.py`, which fails without the fix.

**Cost.** In a flood, each new connection may make the node look at every address that has over eight.

**Second reader.** The tester's script now passes, with 30, 40, 100 and 800 addresses.
