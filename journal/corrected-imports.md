# A corrected map copies its unchanged packs

`import --from` decoded and encoded every cell, and a cluster then built every fold again. Now only the changed packs cost that.

| Option | Why, or why not |
|---|---|
| Share objects between maps | It alone saves room in the store. But a manifest would name other maps' folders, so the collector, the trash, quotas, `store check` and restores would all have to count references, and one mistake loses a map. Not built. |
| **Read each pack and write it again** | It checks the bytes, and finds the pack's classes in the heads of its blocks. Built. |
| Have the bucket copy them | Built, and taken out again: 7bab56d9 has it. Only each pack's view, for the thumbnails, passes through a worker. |

The manifest lists the map's classes exactly, and an unread pack does not tell its own. The old list served, unless a change had removed a class from its pack and no changed pack had it.
Then a second pass read the unchanged packs after all. But **a pack that was damaged in the old map was damaged in the new one,** and the import was confirmed. Its owner might then have deleted the only sound source.
So every pack is now read. The import fails and names a damaged one, unless its worker still holds the sound cells.

The worker that copies a pack is usually the keeper of its first copy, and gives its cached cells and fold a second name. Further copies are still built.
A loader could find them all, by looking for any map with the same pack's checksum. But that checksum is not cryptographic, so one user could then forge a fold for another's map.

`bench/caches.py from` makes one small edit in 2.4 G cells, with one worker of four cores and a bucket of 60 ms. Each ran once, on a busy machine:

| | The import, s | The worker's core-seconds, with the folds |
|---|--:|--:|
| 4d01c3b1 | 9.4 | 19.2 |
| Copying within the bucket | 4.8 | 0.7 |
| The same, twice in turns with the next row | 4.8, 4.7 | 0.7, 0.8 |
| **Reading and writing** | 5.2, 5.3 | 1.0, 1.0 |

That bucket has no limit on bytes a second. On a real one, the map's bytes now cross the network twice.
