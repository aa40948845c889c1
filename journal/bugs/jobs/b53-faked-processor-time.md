# B53: the fault tests' clock jumps also moved a sandbox's processor time

Found in [the third check of the promises](../../checks/promise-check-3.md). It is a fault of the harness, and not of the program.

**How it showed.** In two trials of the sweep with seed 9301, a good job with regions got 400 during a clock jump: "Placing the regions on the map takes GDAL more than 30 s of processor time". One was the story `network`, which the suite runs.

**Cause.** A node reads its sandbox's processor time by `clock_getcpuclockid`. libfaketime adds its offset to that clock too, which no real step of the wall clock does.

**Fix.** `tests/faults/rig/true_timers.cpp` takes such clocks straight to the kernel. The wall clock jumps as before, and no limit, seed or workload has changed.

**Test.** Under an offset of 172,800 s, a program that reads both clocks showed 172,800 s of processor time. It now shows none, and still the shifted date. That was tried by hand. A trial of 12 clock jumps (seed 9305) then held. The fix cost nothing.

**Checked.** A second reader found the harness as strict as before. With the change, five ways of reading the wall clock still jump, and only another process's processor time differs.
