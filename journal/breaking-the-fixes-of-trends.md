# Breaking the last fixes of trends and of the page

An independent test read the fixes of B502 to B504, S501 and C602 to C606, and tried them at 34ee139b.

| What we tried | Verdict |
|---|---|
| About 110 calls in R, before and after the fixes: files, a cluster's maps and both, five kinds of job, and NLCD, WorldCover and Plum Island | No fix caused a wrong answer, or a refusal of those real maps. |
| Trends of maps with names | Two older wrong answers: a class seems to vanish if its name has moved to another code (E601), or if an import merged it away (E604). |
| 20 pairs of ranges at `/v1/unlike-classes` | As the manual says. |
| Compare, before and after a map without rules is deleted | A rule with an open end or a star was missed once the map was gone (E602). |
| The card of a patch in three layers, also after their legends were replaced | The areas were right. |
| Eight tables of sites on the command line, and two of them on the page | The fix of C604 refused a space before a quoted text (E603). |

The fix of C606 also refuses `patch_classes` if only another code has two names, as `forest` is refused. A legend for that code settles it.

Our first run of the page showed the old bugs, since the program held a page from before the fixes. We built it again.

We did not try faults, two clusters, or the page's own trend. One lead is left: after a map's legend is replaced, a done job's card shows the new name of its class.
