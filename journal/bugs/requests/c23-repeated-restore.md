# C23: repeating the restore of a result gave 404

Found by an outside reviewer of 0.2.0.

**How it showed.** A client whose first answer was lost sent the same key again, and was told that the trash has no such thing.

**Cause.** Results took a path of their own, which wrote no receipt.

**Fix.** They go through `commit_name_change`, like maps and regions.

**Test.** `test_c23_a_repeated_restore_of_a_result_succeeds`. The fix costs one receipt.

**Second reader.** Repeats on each node, after a second expiry and after a purge all succeeded. The one after the expiry brought nothing back.
