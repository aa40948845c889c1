# W703, W706 to W710: The page counted something else than the reader had asked for

**Found by** trying the page of 0.4.0 as a user would. Each number was right for the request that was sent.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| W703 | After ◐, a sea that was left out joined "Other". The forest's share fell from 93.3% to 47.5%. | The rest was always `*`. | The rest is whatever was in a class before. It is `*` only if nothing was left out. |
| W706 | **Find what changed** ran backwards from a series' first year. | The first other map in the list was chosen. | The year before is chosen, and later years are not offered. Without one, the reader must choose. |
| W707 | At 52° N, a drag of 15.7 km due north gave a radius of 9,560 m. | A cell's width stood for every direction. | The radius is the distance on the ground to the pointer. Mending only `placeOf` changed nothing, since the pen's circle had already forgotten the direction. |
| W708 | `cpland` outlived its depth, at an unstated depth of 1. | The list hid a metric that the request still had. | Clearing the depth removes those metrics. If a link has one without a depth, the form and the result show 1. |
| W709 | After a refused file or radii, the old result looked current, and the error lay below the screen. | Only the editor of regions knew of the error. | The form waits, the result is dimmed, and the error scrolls into sight. |
| W710 | A window beside the map counted the whole map. | "No cells" and "no window" were one value. | The last area stays, and the pen says why. |

**Other ways.** For W709, dropping the old regions would also end the stale result, but one wrong file would then cost the reader a drawn place. A button goes back instead.
For W703, groups cannot hold background, so it is left out too. It was in no class before, and "Other" would have made patches of it.

**A test that was wrong.** "A drawn outline has its years" expected the change `realm_2005 → realm_1990`. It now expects the reverse.

**Tests.** `web/tests/meant_request.spec.ts`.

**Cost.** None in time. Two maps outside a series need one more click.
