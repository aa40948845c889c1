# S3: a map whose corner is NaN poisoned the ledger

Found by an outside reviewer of 0.2.0.

**How it showed.** The import was `done`, but the map was not listed and could not be deleted. No garbage was collected from then on, and later imports to its name never ended.

**Cause.** JSON has no NaN, so the record held `null` and did not read back. The mirror took the name for free while etcd did not, so changes to it were tried for ever.

**Fix.**

- A file, a tile or an uploaded manifest whose geotransform is not finite is refused, with the command that mends it.
- `LedgerSession::transact` commits no live record that does not read back. An import whose map would not fails.
- A change to a name whose record is unreadable is answered with 409, and an import that is pending on it waits, until its deadline. An admin removes the record with
  `patchcensus maps delete` or `regions delete`, as the error and the collector's log say.

**What failed.** At first such an import failed at once. The simulator then lost acknowledged imports to one node's damaged view, in 2 seeds of 10,000.

**Tests.** `TrashTest.NoRecordIsCommittedThatDoesNotReadBack`, `TrashTest.ANameWhoseRecordIsUnreadableRefusesChangesUntilAnAdminDeletesIt`, and
`test_a_map_or_a_tile_whose_corner_is_no_place_is_refused`.

**Cost.** Each live record is decoded once more as it is written. The files of a record that was removed in this way stay in the store.
`run` now refuses such a map too, where it gave a census.

**A suspicion.** `GET /v1/jobs/ID/regions` would throw if a result's geotransform held `null`. By reading, none can: it is the map's own, and every import refuses one that is not finite.

**Second reader.** Imported 70 maps with huge, tiny or degenerate cells and units. All read back, and their jobs ended or were refused. A record that 0.2.0 had
poisoned was deleted after an upgrade, and garbage was collected again.
