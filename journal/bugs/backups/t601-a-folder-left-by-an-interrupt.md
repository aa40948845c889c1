# T601: an interrupted backup now and then left its empty folder

**Found by** CI, in which `test_o307_` failed once.

**How it showed.** `77623e88.ledger.db.unchecked` stayed beside the target after SIGINT.

**Cause.** By reading: the interrupt's thread removed the folder with `std::filesystem::remove_all`, while the main thread renamed the copy out of it. That call gives up at an entry that has gone. The folder with the node's keys was removed in the same way. Either folder could also be made just after its removal.

**Fix.** Both use the removal that staged outputs already had, now `remove_scratch_folder`. No private folder is made once an interrupt has begun.

**Test.** `Cleanup.RemovesAFolderFromWhichAnotherThreadMovesFiles` failed 10 times of 10 with `remove_all`, and passed 20 of 20 with the fix. `test_o307_` is unchanged.

**Cost.** None.
