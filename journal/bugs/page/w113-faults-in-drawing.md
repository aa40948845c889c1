# W113: Five smaller faults in drawing

**Found by** the independent test of the page.

**How it showed.** A window of -5 columns ended the view. The map flew to a picked patch at each change. Offline, the last year's numbers stayed bright. Advice about drawn places spoke of files. A proxy's 502 was final.

**Cause.** In that order: the frame was drawn unchecked; a pick asked for a flight for ever; the result did not know that the slider was ahead; the program's sentences are for files; only 503 was tried again.

**Fix.** An empty window is not drawn, and the cluster refuses it. Each pick flies once. The result is dimmed while the slider is ahead. Two sentences are put in terms of drawing. A proxy's 502 and 504 are tried again until they pass.

**Test.** The five tests named W113 in `web/tests`.

**Cost.** None.
