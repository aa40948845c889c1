# U102, C115: `change` paired codes that the two maps name differently

Found by the independent tests of public reports and of the clients. This entry is about the program.

**How it showed.** With Crop, Forest and Water at one date, and Built before those at the other, all 3,600 ha changed, without a word.

**Cause.** Nothing compared the maps' names, their no-data or the rules of their imports.

**Fix.** `census/same_codes.h` compares all three, for `run` and for a cluster's admission. It refuses:

| Two dates | Settled by |
|---|---|
| A code has two names, or a name has no code in common | `--legend` |
| One holds a class that is no-data in the other | A rule for that code |
| One holds a class that the other's import replaced | A rule for that code, or one that joins it with what it became |
| Their imports' rules agree in part, and differ in part | The same |

A series is held to the first of these if an option names classes, since `--group forest=2` would then take another class in each year.

**What else was considered.** Refusing any two imports with different rules would refuse the usual way to bring two products to one scheme. Such rules name different codes, so only rules that share one are compared.
A series without such options stays as it is: each layer has its own names, and is right.

**Tests.** `tests/cluster/test_same_codes.py`, by four routes, with sound pairs too.

**Cost.** Years of one product whose tables word a name differently need `--legend`. A file's classes are known only from its sample, so the last three checks can miss a rare class there.
