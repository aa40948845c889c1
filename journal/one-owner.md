# One ledger owns a store

Rehearsing a restore beside a running cluster deleted its results and maps, because two ledgers collected one store.
A restored ledger now only reads until an operator lets it take over, and the former ledger then stops within a second.
A job's uploads go through the trash, so a backup younger than a week finds everything that it names.

## The problem

Somebody did what a careful operator would: copied the configuration, changed the ports, restored last night's backup and
started it. Within five seconds the real cluster had lost a result. The restored ledger showed that job as pending, ran
it again, and collected the first attempt as garbage. The real cluster could not restart either, since the restore had
raised the marks in [the witness](old-disks.md). The only guard had been a request to the addresses in the configuration.

A second fault showed after real restores. Jobs that the backup knew as pending failed with "uploads/… is missing",
because a job's end freed its polygons, its long request and its uploaded map at once.

## Options for the owner

| Option | Verdict |
|---|---|
| Look harder for a running cluster before restoring | An idle cluster writes to the store once a minute, and one that is cut off or stopped not at all. No probe can be sure. |
| A generation in each node's configuration | A restore would have to edit every file, and a copy of the files copies the right to write. |
| An owner's id in the store and in the ledger, compared at each write | A node needs the store before its ledger runs, so each disk needs a third copy, and an empty disk has none. |
| **A restore in two steps, and the Raft term as the generation** | Chosen. |

`ledger restore` now writes only to `restored/` in the node's folder. A node that finds that folder runs a smaller
program: one etcd on ports that nobody else knows, the API, and a store that refuses writes. It has no broker, so no worker can be
told to write either.

`ledger take-over` does what the restore used to do, which already skipped a million terms to shut out old disks. So the
store already named a generation, but only nodes that were starting looked at it. Now a running member looks too. That
needed no new object and no new format, and it adds no request, since each node reads the witness once a second anyway.

## What the first design missed

- **The other two nodes of a rehearsal** have empty disks and know nothing of the restore. They told the real cluster's
  witness that they stood aside, which could have let a real node that was cut off found the ledger anew. Now a node says so only
  if a member answers at one of its own addresses, and tidies the witness only once it has reached one.
- **A member that has lost the store rejoins** through the others, which may not have noticed yet. It would delete its
  disk and keep the old ledger alive. So it rejoins only through a member of the newest generation.
- **`cluster up` on a copied folder** finds its ports taken, moves them, and founds the ledger anew, which is a takeover.
  It now refuses while the original runs on the same store.

## Uploads

An ended job's uploads get a tombstone that is due after `trash_expiry_seconds`. Abandoned uploads still go at once,
as no acknowledged job needs them. The delay would have let one user fill the store by importing junk again and again, so these
bytes count with that user's results, and `trash purge JOB` gives them up.

We considered one ceiling for each user in place of the five on uploads, maps, sets of regions, trash and results. By
reading, it would save some 40 lines, but the five behave differently for good reasons. A full trash must not stop a census or fail those in the
queue. Unfinished uploads drain by themselves, so they get 429 where the others get 409. With one ceiling, deleting a map would
make no room. They stay.

We also hoped to drop the list of folders that a takeover keeps (`kept_folders.h`). It protects a map that was imported
after the backup, by a job that the backup shows as pending. The trash would only put off that loss for a week.

## Two failures on the way

- `test_a_store_that_is_covered…` failed once, and the system was wrong. A put whose folder was covered during its `fsync` saw
  its draft vanish, and began again in the covering folder. It now gives up if the root has changed.
- `test_a_bit_that_flips_while_the_node_is_down` failed once on a busy machine, and the test was wrong. It killed etcd as soon as the record
  showed in the file, which can be before the commit. The flipped page was then never read, and there was nothing to heal.
  Killing at the first sight reproduced that four times in four. The test now waits for the commit.

## Limits

- The former ledger may acknowledge jobs for about a second after a takeover, or for as long as it cannot reach the store.
  The new ledger does not know them. So `take-over` asks that every control node be stopped, and checks the addresses that it knows.
- A map that was in the trash at the backup, and was restored later, is in the trash again after a takeover, with the time
  that it then had left.
