# S22: lengths in a worker's answer were not checked

Suspected by an outside reviewer of 0.2.0, and real.

**How it showed.** A new fuzz target changed the answers of jobs with several passes. A negative squared distance became a NaN that was cast to an integer, a hull's corner
off the map read past an array, and absurd sums gave a value that the totals cannot hold. No honest worker sends any of these, and answers have checksums.

**Cause.** The facts and states of measured patches were taken as they came.

**Fix.** A struct or a measure can say whether what was read is sound. Lengths, boxes, hulls and steps must be ones that the map could have, and a value must fit before it is added up.

**Tests.** `FactsFromAWorker`, and the fuzz target `later_passes`, which found each of the three within 100,000 inputs.

**Cost.** None.

**Second reader.** No honest answer was refused in 570 jobs on finely cut maps, with patches round the globe, poles, windows, regions and filters. No forged answer was tried.
