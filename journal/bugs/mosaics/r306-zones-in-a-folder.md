# R306: zones in a folder of tiles are refused

Noted while the refusals of other sound input were mended.

**How it showed.** `--regions zones` said that the folder "cannot be read as regions". So did an imported folder. Both served as a map and as a mask.

**Cause.** The code that tells a file from a folder of tiles belonged to the command line, and zones are opened below it.

**Fix.** That code, `open_files`, now opens every role. An imported folder is traced as a cluster traces it. For a folder that holds shapes too, see [I411](i411-index-among-zones.md).

**Found beside it (I228).** Once the test of the roles compared warnings too, a corrected tile had none, zones had only some, and a mask's did not name its file. All three now take them from `warnings_for_any_role`.
We first built a callback for this, in the belief that masks got no warnings, and removed it when their filter turned up.

**Tests.** `test_r306_*`, and `tests/cli/test_every_role.py`. That now has 15 kinds of file for 7, and a later date, and the zones and the mask of a change.

**Cost.** The folder is listed once more, and its headers are read again for each digit of wide numbers. Not timed. Its answer about fill still needs a VRT, which the question's commands make.
