# K105: Two control nodes told the workers of different maps for ever

Found by one of 100,000 new seeds of the simulator, 73098000.

**How it showed.** With 1,000 workers and no job left, two control nodes answered each presence with an assignment. No answer and no data was affected.

**Cause.** Each control node tells a worker of the live maps whenever that worker reports another list. A node made its list in the scheduler's step after a poll, and that step is left out while the node lacks its store.
So it kept an old list, and it and the others overruled each other. A node that had lost the ledger did the same. Meanwhile workers removed no dead map from their caches, and kept dropping a new one from those to load.

**A wrong guess.** We first suspected the change that makes the list only when the ledger's revision has moved. It was not involved.

**Fix.** A node makes its list after every poll, with or without its store. When it loses the ledger, it forgets the list and corrects no worker, like a node that has just started.

**Tests.** `ANodeWithoutItsStoreOrTheLedgerTellsWorkersOfNoOutdatedMaps`, and the seed as `Simulation.ControlNodesAgreeOnTheMaps`.

**Cost.** A node that has lost the ledger corrects no worker's list of maps until it has the ledger again. Making the list after each poll was not timed.
