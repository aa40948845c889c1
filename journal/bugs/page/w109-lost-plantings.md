# W109: Fourteen plantings were lost on Back

**Found by** the independent test of the page.

**How it showed.** Back from Jobs gave "These options could not be restored: edits", with no warning beforehand.

**Cause.** The address is the form's only memory, and took 4,000 letters of shapes.

**Fix.** It takes 100,000 letters each of plantings, roads and the drawn place. That part of an address is never sent to a server. Beyond that, the form says at once that the drawing will not be kept.
A new sketch is numbered after the highest so far, so Undo keeps its order after a loss too.

**Test.** W109 in `web/tests/whole_form.spec.ts`.

**Cost.** Longer links. One that a mail program cuts short is refused as damaged.
