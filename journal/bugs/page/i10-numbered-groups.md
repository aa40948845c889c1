# I10: the page swapped groups that were named by numbers

Found by an outside reviewer of 0.2.0.

**How it showed.** The areas of "2020" and "1990" showed the other way round.

**Cause.** The API returned groups as the object that it was sent, and JavaScript sorts keys that are whole numbers.

**Fix.** A job's request and a result's `run.job` give groups as a list. That includes the records of old jobs.

**Tests.** "groups that are named by numbers keep their order", `test_earlier_jobs.py`, and the case of I10.

**Cost.** A program that read `group` back as an object now gets the list, as it always did for jobs from the command line.

**Second reader.** Groups named 9 and 3 kept their order through a cancelled job's form, five changes and a reload.
