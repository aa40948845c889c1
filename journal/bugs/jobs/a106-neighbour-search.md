# A106: abandoned queries for `prox` kept the workers busy

Found by the independent test of access and heavy requests.

**How it showed.** Four queries for `prox_mn` within 300 cells, on a checkerboard, still kept two workers busy half a minute after their connections had closed.

**Cause.** The search for neighbours never asked whether it was still wanted, and its price did not depend on the radius.

**Fix.** It asks for each patch, and within a large one for each square of 16 cells. The price grows with the square of the radius.
A checkerboard costs thousands of times that price, so what moves it out of the small queries' way is [the limit on their time](a101-drawing.md).

**Cost.** A query with a very wide radius on a large place may now be refused, and must then be a job.

**Test.** `test_a106_` in `tests/regressions/jobs/test_abandoned_work.py`.
