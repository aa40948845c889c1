# P51: Python gave up a download during an outage

Found by a tester of the clients.

**How it showed.** With all control nodes away for 50 s, R and the command line finished a download, and Python raised `Unavailable` (CLI3).

**Cause.** Downloads had the 30 s of a new request, and not the five minutes of an acknowledged job.

**Fix.** Tables, maps and a job's regions are fetched with those five minutes. Threads that fetch ranges stop trying once their reader has left, so they do not hold up Python's exit.

**Tests.** `test_p51_` in `tests/regressions/jobs/test_slow_lines_and_links.py`. Three control nodes frozen for 70 s were also tried by hand.

**Cost.** A download from a cluster that has been shut down fails after five minutes, in place of 30 s.

**Second reader.** A tester damaged and removed a job's outputs. Python still said so at once.
