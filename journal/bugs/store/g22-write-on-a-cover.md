# G22: a write that was under way landed on a folder that covered the store

Suspected by an outside reviewer of 0.2.0, and then reproduced.

**How it showed.** The store's folder was covered just after a node had read its identity. The put was reported as failed, but left its object in the other folder, against promise 22.

**Cause.** The check and the write each went by the path.

**Fix.** A put or a removal opens the root once, looks for the identity in that very folder, and works only there.

**Test.** `FolderStore.APutThatIsUnderWayDoesNotLandOnAFolderThatCoversTheStore`.

**Cost.** Three more system calls for each.
