# E103: an edit in a code that the import's `*` had replaced became a new class

Found by the independent test of edits.

**How it showed.** On a map imported as forest and other, an edit of class 12 made a third class. `import --from` stored it.

**Cause.** The check left out rules with an open end, since they leave no code for a new class. In a local `change`, it also looked at the earlier map, while the edits go into the later.

**Fix.** Such a code is refused, unless the map holds it, or a rule such as `12=12` says that it is a new class.

**What else was considered.** Recording the codes that the source held would not help earlier imports, and would still take a product's code that this part of the product lacks for a new class.

**Tests.** `tests/cluster/test_same_codes.py`.

**Cost.** A new class on such a map needs that rule.
