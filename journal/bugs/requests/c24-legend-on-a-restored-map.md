# C24: a new legend on a restored map failed an import

Found by an outside reviewer of 0.2.0.

**How it showed.** The import's reason said that a later request had given the name away, though the restore had come first.

**Cause.** A restored map's last revision was taken for the moment of its restoring, and a legend changes that revision.

**Fix.** The revision that created its key is used. A restore needs a free name, so it always creates the key.

**Test.** `test_c24_a_legend_on_a_restored_map_does_not_fail_a_later_import`. The fix cost nothing.

**Second reader.** Of two imports round a restore and a legend, the earlier failed and the later succeeded.
