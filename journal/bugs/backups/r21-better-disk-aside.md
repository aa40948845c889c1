# R21: `restore --from-disk` took a lagging disk if the better nodes had once stood aside

Found by a tester of backups and restores.

**How it showed.** Two nodes had booted once without their mounts. The restore from the third said nothing of a loss, and an acknowledged job was gone. This is a hole in the fix of [O3](o3-lagging-disk.md).

**Cause.** A node that stood aside was taken to have lost its disk for good.

**Fix.** Such a disk is refused whenever a majority's marks are ahead of it. The notes only choose which node is named.

**Test.** `test_r21_` in `tests/regressions/backups/test_unfinished_restores.py`.

**Cost.** Where the better disks really are lost, it takes `--accept-loss`.

**What failed.** With the files cut down to one control node there was no other to name, and the lagging disk was taken (D21, found by another tester). It is refused then too. The test is `test_d21_`.

**Second reader.** Cut the cluster down to one control node before the restore, and found D21: the lagging disk was taken without a word.

**Attacked (D21).** A tester cut clusters of three and five nodes down, or reordered them, in seven ways. It held: no lagging disk was taken, and a good one was. But the refusal can name a disk that lags too (B73).
