# W108: With a road drawn, the patch card showed only an error

**Found by** the independent test of the page.

**How it showed.** On a large map the card's query was refused for its cost. On a kept job it was refused because the request had only a hash of the road.

**Cause.** With any change to the cells, the card asked about the whole map. A job's record does not hold its shapes.

**Fix.** The card first asks about the surroundings of the patch that the page has traced, and takes that answer if it is that patch. Only otherwise does it ask about the whole area.
The browser remembers a job's shapes beside the token, for the card and for Change and run again, and a user's tabs ask each other for them.
In another browser the card says that the job does not keep them. Mending that would take a new stored format and a new route.

**Test.** The tests named W108 in `web/tests/whole_form.spec.ts`.

**Cost.** A second query where the first does not confirm the trace, as when a mask cuts the patch. On a very large map that one can still be refused for its cost.
