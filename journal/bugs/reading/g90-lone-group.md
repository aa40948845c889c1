# G90: one group alone is the whole landscape

**How it shows.** `--group forest=41..43` alone gives `pland` 100 and `ed` 0, since a class in no group is no-data.

| Option | Why not, or why |
|---|---|
| Refuse it | The manual of 0.3.0 uses a lone group for outlines. |
| Make the rest background | It changes the documented meaning of every set of groups without `*`, and `ed` would still be 0. |
| Leave the shares and densities empty | That manual says that forest is then 100%. The same landscape written as a reclass would keep them, and `division` or `lpi` within the forest are figures that people want. |
| **Keep the definition** | Chosen. The numbers are right for the landscape that was asked for. The warning now also comes with `pd`, `division` and the other metrics of the whole. |

**Test.** `test_g90_` in `tests/regressions/classes/test_lone_group.py` had expected an empty `pland`. It now expects the figures of the reclass, and the warning.
