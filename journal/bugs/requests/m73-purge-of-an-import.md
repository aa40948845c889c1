# M73: the advice for freeing an upload purged a map from the trash

Found by a tester who read the code.

**How it showed.** The quota's message advised `trash purge JOB`, and the manual said that this does not harm an imported map. If that map was in the trash, it was purged, and the upload stayed.

**Cause.** A map has the id of its import, and the trash was looked at first. While the map was there, no request could name the upload.

**Fix.** `trash purge --job ID`, or `if_revision=0` in the API, means only the job's result and uploads. The message and the manual advise that. Without the flag, an id of the trash's list still means that item.

**Test.** `test_m73_` in `tests/regressions/requests/test_late_trash_requests.py` follows the message's advice.

**Cost.** One more flag. A node of 0.2.0 does not know the difference, so finish an upgrade first.

**Attacked.** A tester used `--job` twice on an imported map, a synthetic one and a set in the trash, on a live map's import, and on a result. Every item could still be restored and used. It held.
