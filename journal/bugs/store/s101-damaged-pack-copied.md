# S101, K102: on a bucket, `import --from` confirmed a map with a damaged pack

Found by the independent test of buckets and deployment; [the design](../../corrected-imports.md) had admitted it.

**How it showed.** With a bit flipped in one pack of the old map, the import said "Imported". Jobs on the new map failed once the caches were gone, even after the old map had been mended.

**Cause.** The bucket copied unchanged packs by itself, and the check before the confirmation looked only at their names.

**Fix.** Each pack is read, compared with its checksum and written, as on a folder. Its table is made from those bytes, so a damaged or archived table is not inherited either. The import fails and names a damaged pack, unless a worker still holds its sound cells. Comparing ETags was not built: they are no checksums where a bucket encrypts.

**Test.** `test_s101_` in `tests/regressions/store/test_copies_in_a_bucket.py`, on Ceph, and `test_damaged_packs.py`.

**Cost.** The map's bytes cross the network twice. [That design's page](../../corrected-imports.md) has the times.
