# S106: the collector never finished with a folder that had a marker

Found by the independent test of buckets and deployment.

**How it showed.** With an empty object that stands for a folder, as consoles make them, each round wrote and removed a notice there.

**Cause.** Listings of objects leave markers out, but listings of folders show them.

**Fix.** After its notice, the collector removes the markers of a folder that has nothing else, and then those of the job's folder.

**Test.** `test_s106_`, and `test_no_marker_of_a_collected_folder_is_left`.

**Cost.** On a bucket, one more listing for each collected folder.
