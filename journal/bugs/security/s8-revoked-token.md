# S8, C9: a revoked token could still replace a set of regions

Found by an outside reviewer of 0.2.0.

**How it showed.** A `PUT /v1/regions/NAME?overwrite=true` sent its head. The token was revoked. Then the body came, and replaced another user's set.

**Cause.** Only jobs were conditional on their token. Every other change trusted a check made when the request began, and the two
routes that read a large body did not check again after it.

**Fix.** `on_behalf_of` (`control/tokens.h`) adds the token's record to a transaction's conditions. Every change that a caller asks for uses it:
names, legends, the trash, uploads and their files, cancels, tokens and jobs. The answer is 401. Charges for the files of an upload
were batched under the first caller's token, and are now batched by token.

**Tests.** `tests/unit/control/revocation_test.cpp` tries each change on a node that has not yet seen the revocation.

**Cost.** One more comparison in each such transaction. A file that was charged just before the revocation is still stored just after it.

**Second reader.** Held seven kinds of change open, and revoked the token through another node: regions, a legend, a token, a job, an import, a piece and a manifest.
Each got 401, and succeeded without the revocation.
