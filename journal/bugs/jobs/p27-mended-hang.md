# P27: on the only control node, a job waited for minutes after a hang was mended

Found by a tester of the fix of [K7](k7-hang-on-control-nodes.md).

**How it showed.** A manifest was a pipe for 36 s. Its job was still pending 65 s after the repair, and with a short deadline it failed.

**Cause.** Work that hung was begun again at 30, 150 and 630 s.

**Fix.** After the second try it is begun again every 45 s. A slow read has shown life since J1, and needs no growing patience.

**Test.** `test_p27_` in `tests/regressions/jobs/test_mended_hangs.py`. The script `ATaskThatHangsIsBegunAgainWithinAMinute` had asserted the third try at 150 s, and now asserts it at 75 s.

**Cost.** A lasting hang costs a job 13 threads up to its deadline, where it cost 3, so a node renews itself sooner. A store that is silent for over 45 s before every answer now counts as hung for good.
