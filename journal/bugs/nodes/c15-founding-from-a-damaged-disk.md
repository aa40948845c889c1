# C15: with one damaged disk and one taken port, `cluster up` disowned the two good disks

Found by an outside reviewer of 0.2.0.

**How it showed.** The ledger was founded anew from the damaged disk, which then failed its own check. All three nodes waited for a backup.

**Cause.** `move_ledger` chose the longest log, and did not check the files.

**Fix.** It chooses among the sound disks of the store's generation, and every founding from a disk checks the copy that it works on.

**Test.** `test_c15_new_ports_do_not_make_a_damaged_disk_the_only_one`.

**Cost.** `up` reads the ledger's files once or twice more when a peer port has changed.

**Second reader.** One damaged disk, one that lagged and all peer ports taken: the good disk was chosen. If no disk is fit, `up` still keeps the new ports, and no quorum forms once the disks are back (R26).
