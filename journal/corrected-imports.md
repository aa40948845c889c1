# A corrected map copies its unchanged packs

`import --from` decoded and encoded every cell, and a cluster then built every fold again. Now only the changed packs cost that.

| Option | Why, or why not |
|---|---|
| Share objects between maps | It alone saves room in the store. But a manifest would name other maps' folders, so the collector, the trash, quotas, `store check` and restores would all have to count references, and one mistake loses a map. Not built. |
| Read each pack and write it again | It checks the bytes, and finds the pack's classes in the heads of its blocks. Built, for folders. |
| **Have the bucket copy them** | Built. Only each pack's view, for the thumbnails, passes through a worker. |

The manifest lists the map's classes exactly, and an unread pack does not tell its own. The old list serves, unless a change has removed a class from its pack and no changed pack has it.
Then a second pass reads the unchanged packs after all. The price of not reading: a pack that was damaged in the old map is damaged in the new one, and the import does not say so.

The worker that copies a pack is usually the keeper of its first copy, and gives its cached cells and fold a second name. Further copies are still built.
A loader could find them all, by looking for any map with the same pack's checksum. But that checksum is not cryptographic, so one user could then forge a fold for another's map.

`bench/caches.py from` makes one small edit in 2.4 G cells, with one worker of four cores and a bucket of 60 ms. Each ran once, on a busy machine:

| | The import, s | The worker's core-seconds, with the folds |
|---|--:|--:|
| 4d01c3b1 | 9.4 | 19.2 |
| **Copying** | 4.8 | 0.7 |
