# U50: idle strangers closed a burst of connections from a known address

Found by a tester of [the fix of W50](w50-silent-connections.md), which had caused it.

**How it showed.** 500 addresses opened six connections each, once. Of 30 that a proxy then opened together, 21 were closed. Version 0.2.0 served them all.

**Cause.** A full table took from the address with the most anonymous connections as soon as that had over eight, even if it had shown a token.

**Fix.** Addresses that have shown a token are spared until together they hold over half of the anonymous connections.

**Test.** `test_u50_` in `tests/regressions/security/test_hostile_requests.py`, which fails without the fix. In the tester's script all 30 are served.

**Cost.** A flood through a known proxy can take half of the room for anonymous connections from other addresses.

**Left.** An address that has shown no token yet still kept only about eight in a full table ([J72](j72-burst-from-a-new-address.md), since mended).

**Second reader.** The tester's burst of 30 is now served whole, and the floods of W50 give what they gave before.
