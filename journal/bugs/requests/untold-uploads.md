# An upload whose node died while opening it used up its user's room

Found by reading, after [D2](d2-leaked-uploads.md).

**How it showed.** The client never learns the id, so the upload counted among its user's 64 for a day.

**Cause.** Only the node that opened it knew that nobody had been told.

**Fix.** Up to 192 uploads that have stayed empty for ten minutes do not count. Closing them would break a slow client. An id made from an idempotency key would let a late repeat reopen a folder that is being collected.

**Test.** `CollectorTest.UploadsThatNobodyWasToldOfDoNotUseUpTheirUsersShare`.

**Cost.** A user can hold 256 such records in place of 64. Each still stays until it expires.
