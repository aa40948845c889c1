# Smaller faults of the page of 0.4.0

Found by trying the page as a user would.

| How it showed | Fix |
|---|---|
| **Copy a link** said "Copied" although a large file of regions was left out. | It names what the link lacks. |
| After a link or a reload, the radii had no field. | The field follows the request, and not the dropped file. |
| A picked square kept its name when the side changed, and so became another place. | A new side, origin or window lets it go. |
| "Transitions by region" had heads over the wrong columns, no outlines on its map and no CSV. | It has all three. The CSV is that of `--format csv`. |
| A job did not show its forest classes or 4-way. | Its chips do. |
| A moving window had no **Change and run again**, and its refusal lay below the screen. | The link holds its options, unless the form has no field for one. A refusal scrolls into sight. |
| With a mask, a card lacked the note that regions do not cut its patch. | The note no longer needs an outline. |
| A planting that crossed itself was told to run `ogr2ogr`, and an empty CSV showed a JavaScript error. | Each has its own sentence. |

**Left.** Masked cells are drawn like the others. That needs the mask's pictures beneath the map's.

**Tests.** `web/tests/what_was_counted.spec.ts`.
