# C30: a revoked token that repeated a key was shown its job

Suspected by an outside reviewer of 0.2.0, and then reproduced.

**How it showed.** For up to half a second after the revocation, the repeat got 202 and the job's status.

**Cause.** A submission trusts the node's mirror about its token, because its commit checks again. A repeat commits nothing.

**Fix.** A repeat checks the token once the mirror has caught up, which it waited for already.

**Test.** `ARepeatedKeyDoesNotShowItsJobToARevokedToken`. The fix cost nothing.

**Second reader.** Repeats of jobs with polygons, of imports and of regions got 401 on the other nodes at once.
