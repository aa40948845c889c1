# C7: `cluster up` on a folder that was moved while it ran hung, and cut off the running members' logs

Found by an outside reviewer of 0.2.0.

**How it showed.** After `mv` and `ln -s`, `status` and `down` saw no process. `up` found the ports taken, rewrote the log of a running member to found the ledger anew, and waited for ever.

**Cause.** Processes were known by the spelling of their folder's path, and seeing none was taken as proof that none ran.

**Fix.** A process also carries the device, inode and birth time of its cluster's folder. If the path that it was given no longer leads there, `up` restarts the nodes.
Before it touches a port or a disk, `up` takes every control node's lock, which also holds against processes that it cannot see. `down` fails if one is still held.
A founding works on a copy of the disk, and has a time limit.

**Tests.** `test_a_folder_that_was_moved_while_it_ran_still_knows_its_nodes` and `test_up_and_down_leave_alone_a_node_that_they_cannot_see`.

**Cost.** `up` and `down` fail after 3 s on a folder in which a control node was started by hand and still runs.

**Second reader.** Moved a folder twice under load, with and without a link, and once with a dead node. `up` carried on, and no acknowledged job was lost.
