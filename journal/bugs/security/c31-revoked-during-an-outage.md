# C31: a revocation turned a 503 into a 401

Suspected by an outside reviewer of 0.2.0, and then reproduced.

**How it showed.** A submission failed for an outage while its token was revoked, and got 401. That says that no job was made, which the node did not know.

**Cause.** Every failure was reported as 401 if the token was gone by then.

**Fix.** A 503 stays a 503.

**Test.** `test_c31_a_revocation_does_not_turn_a_503_into_a_final_refusal`. The fix cost nothing.

**Second reader.** Twelve revocations raced submissions on a slow store. None that got 401 had made a job.
