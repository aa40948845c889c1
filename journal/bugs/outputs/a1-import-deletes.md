# A1: `import --to` deleted the user's own files

Found by an outside reviewer of 0.2.0.

**How it showed.** `import map.tif --to project` removed `project/index/` with all that it held, even the map to import.

**Cause.** A folder whose entries were named like an import's was taken for an unfinished import, and emptied.

**Fix.** `ImportFolder` puts a marker into an empty folder before anything else. Only a folder with that marker is cleared, file by file, and only if
it holds nothing but the files of an import. A failed import leaves what the user has added meanwhile.

**Tests.** `test_a1_*` in `tests/regressions`, and `test_a_name_is_no_proof_that_an_import_wrote_a_file` in `tests/cli/test_import.py`.

**Cost.** An unfinished import of 0.2.0 has no marker, so its folder must be removed by hand.

**Second reader.** Imported into the map's own folder, into a finished import and its `index`, and over a killed import. Nothing of the user's was
lost.
