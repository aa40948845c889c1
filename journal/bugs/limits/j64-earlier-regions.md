# J64: an earlier job's regions were read before their memory was reserved

Noticed by a developer.

**How it showed.** With a `request_memory_bytes` of 16 MiB, a request of a few bytes with `"regions": "job:ID"` raised a node's peak by 45 MiB, and was refused only then.

**Cause.** The node learned the regions' size by reading and decoding them all.

**Fix.** It reserves twice their stored size as it reads them, a slice of 1 MiB at a time. That is less than it reserves afterwards anyway.

**Test.** `test_j64_` in `tests/regressions/requests/test_reserved_polygons.py`, which fails without the fix.

**Cost.** A refusal names the memory that was needed so far, and not the whole.

**Left.** A vertex that repeats another is stored in a few bytes, and the rest of its 16 was still reserved late ([J63](j63-added-vertices.md), since mended).

**Attacked.** Six users sent 90 such requests, 18 at a time, with a `request_memory_bytes` of 32 MiB. It held: all got 429, the node's peak did not rise, and smaller regions then gave the earlier job's numbers.
