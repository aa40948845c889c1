# N210: `change` compared the codes of a file's sample only

Found by reading the rule that a code means one thing.

**How it showed.** Four cells of a large file held a class that is no-data in the other file. The change counted them as new land, while the same maps were refused once imported.

**Cause.** The rule was asked before the cells were read, when a file knows only its sample's classes.

**Fix.** It is asked again before anything is published, with the classes of all cells that were read. The watch for undeclared fill already notes those.

**Tests.** `tests/cli/test_rare_codes_in_a_change.py`.

**Cost.** That refusal comes after the work. A rare class in a part that a window does not read changes no figure, and is refused only on imports.
