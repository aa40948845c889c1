# C27: good disks that returned as the last node went on alone confirmed jobs that were then lost

Suspected by an outside reviewer of 0.2.0, and then reproduced.

**How it showed.** Two control nodes had empty disks, so the third began to go on alone. Its new marks were slow to reach the store. The two got their good disks back,
formed a quorum and acknowledged a job. Then the marks landed, their disks counted as old, and the job gave 404.

**Cause.** The third node's last look at the others came before its put, and the store has no compare-and-swap. The window was as long as that put.

**Fix.** Each side writes first and looks second. The node that goes on alone puts a note in the store, and then looks whether the others still stand aside. A node that steps back in
removes its own note, and then looks for the other's. One of the two must see the other. A listing that ends late also no longer replaces a newer one.

**Tests.** `test_c27_`, and `ANodeThatStepsBackInSeesThatAnotherGoesOnAlone`.

**Cost.** One more put and listing in such a repair. If the node dies after its note, the two others wait for it although their disks are good, as they always did once its marks had landed.

**What failed.** A tester of the proof found that the note held two good disks up for ever if its writer then lost its own disk (G9). A node now withdraws its note when it has
no copy from which it could finish. The test is `test_g9_`.

**Second reader.** Made the put of the new marks fail after the note. The ledger healed if that node kept its disk. If it lost it, two good disks waited for good (G9).

**Another reader.** Restarted all three nodes after the note. They formed no ledger in 60 s, though every disk was good (D4).
