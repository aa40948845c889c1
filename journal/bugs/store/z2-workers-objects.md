# Z2: under the documented S3 policy, control nodes could not read what workers wrote

Found by a tester of the operator's manual.

**How it showed.** On Ceph, with keys of their own for the workers, jobs were done but every table and labelled map got 503 for "403 AccessDenied".

**Cause.** An object belongs to the user who put it, and even the bucket's owner may not read it. The policy named only the workers, and its test downloaded nothing.

**Fix.** The policy also lets the control nodes' user read. That opens what was written before too, so nothing is lost. Sending `x-amz-acl` with each put would not, and AWS asks for a further right for it.

**Test.** `test_workers_get_by_with_the_documented_policy_and_can_delete_nothing` now downloads both.

**Cost.** Operators must add that statement to an existing policy.
