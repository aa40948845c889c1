# Features and speed work that are not shipped

[`rivals/unshipped-0.4.patch`](rivals/unshipped-0.4.patch) holds work that was meant for 0.4.0. **It is not shipped, and its figures do not describe this program.**
The two worst bugs of 7bab56d9, a wrong `mesh_cbc` and lost pulls, came from speed work, so only its bug fixes were taken. Each of those has [its own page](bugs/README.md).

The patch is whole, fixes included, so that it applies to 7bab56d9 with `git apply`. Only a binary sample of its store is left out. It adds these pages to the journal:

| Page in the patch | What it tells |
|---|---|
| `cheaper-states.md` | A whole map in degrees under a new reclass took 0.81 of the processor time, a state 0.86 and a town 0.92. |
| `crowded-workers.md` | Bursts on many small workers. |
| `edits-profiled.md` | Where a planner's questions spend their time. |
| `paced-imports.md` | A large cluster's import pauses after slow writes, so that changes are still confirmed. |
| `observatory-faults.md` | At 1,000 questions a second the p99 was 0.96 s, once. States took 8 s, and the loss of half of the workers 4.4 s. |
| `final-runs-0.4.md`, `figures-of-0.2.md` | Isolation and all metrics were 2 to 3.5 times as fast as in 0.3.0. Imports were up to 13% slower. |
| `release-0.4.md`, `promise-check-10.md` | `pip install` from git, an upgrade from 0.3.0, and a check of the promises on that code. |

It also has barriers and mapping units in more analyses, tables of patches over several maps, and morphology by region.

## What was known to be wrong with it

- Four of 29 fault trials did not recover within their limit, with five clusters on ten busy cores, and nor did the hostile trial. None lost data or gave a wrong answer. Overload was not shown to be the cause.
- An upload stays open until it expires, if its node dies while opening it.
- In R, the remedy `crs(x) <- ""` gave no areas on tiny maps.
- Cells of over 5 km that have lost their unit were taken as metres, in a projection centred on the site (K116).
- `import --from` took original codes on an import of 0.3.0 that only exchanged codes (K103).
- 8 of 880 queries got 503 while the store was away, probably for Q106.
- `test_a_corrected_map_takes_the_unchanged_packs` failed once under load.
- V75, V81, H8, J61 and B80 were open.
