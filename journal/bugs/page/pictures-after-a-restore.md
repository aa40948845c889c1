# A browser could show the pictures of an import's earlier run

Found by reading how a restore treats pending imports. It was not seen after a real restore.

**Cause.** A map's version is its import's id, and a browser keeps a picture for a day under that version. An import that runs again after a restore keeps its id, though its URL may now hold other cells.

**Fix.** The page adds the time of the import to each picture's address.

**Test.** `web/tests/imported_again.spec.ts`. It changes that time in the cluster's answer, in place of a restore.

**Cost.** After the upgrade, a browser fetches each picture once more.
