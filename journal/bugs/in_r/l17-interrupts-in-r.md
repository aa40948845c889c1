# L17: in R, Ctrl-C neither ended the wait for a job nor cancelled it

Found by a tester of the clients.

**How it showed.** The session could only be killed.

**Cause.** curl takes the interrupt and reports an error, which we took for a node that did not answer.

**Fix.** That error is signalled as an interrupt again. An interrupt that comes before the job is acknowledged still cancels nothing, in R or Python, since its id is not known.

**Tests.** `tests/regressions/clients/test_interrupts.py`.

**Cost.** None.
