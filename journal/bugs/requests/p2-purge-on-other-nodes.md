# P2: after a purge, other control nodes still charged for the result

Found by a tester who checked the promises on a cluster under load.

**How it showed.** A user at the quota purged a result, and submitted a job. Its control node died, and the next one failed the job for room that was free.

**Cause.** A node saw only its own purges. The others learned of one when the collector had removed the folder, minutes later.

**Fix.** A purge also adds its ids to one live record, `live/purges`, which keeps the last 256 and which every node polls.

**Tests.** `test_p2_` in `tests/regressions/requests/test_quotas.py`, and `CollectorTest.AUserWhoseResultsFillTheirRoomMustGiveOneUp`.

**Cost.** One more record in the ledger. Purges at the same moment are committed one after another.

**Second reader.** 48 purges at once through three nodes all succeeded, within 1.6 s.
