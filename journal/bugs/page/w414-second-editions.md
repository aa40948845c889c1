# W414: a series lacked the year that had a second edition

Found by the independent test of the clients' fixes. Our fix of W405 caused it.

**How it showed.** Beside `nlcd_2019_ed2021`, the map `nlcd_2019_ed2019` left the series of its own edition.

**Cause.** A map joined the series of the last year in its name that had any sibling.

**Fix.** It joins the longest.

**Cost.** None.

**Test.** That of W405's series, in `web/tests/like_the_program.spec.ts`.
