# W405: six smaller faults of the page

Found by the independent test of the page.

| How it showed | Cause | Fix |
|---|---|---|
| **Metrics (CSV)** of a job on several maps had only the map in sight. | It was made from the shown layer. | It has all, as `result --format csv` does. |
| A click on a change's map gave a card with an error. | The card's query kept the job's kind. | Only a census has a card. |
| **Change and run again** failed for a job on some of its points. | `region` named points, but the job keeps circles. | The link takes all of the job's circles. |
| `U2018_CLC2012_V2020` and `U2018_CLC2018_V2020` were no series. | Only a name's last year was tried. | The last one that makes a series counts. |
| Comparing jobs with a table of regions gave a `TypeError`. | Their results hold no metrics. | They are refused, like other jobs without a census. |
| Of the columns `long` and `lon`, the first was taken. | Nothing looked for a second. | The file is refused, as by the program. |

**Cost.** None in time. No format changes.

**Tests.** `web/tests/like_the_program.spec.ts`, and `W405` in `compare.spec.ts`.
