# Faults that strain a busy cluster

The bugs W1 to W4 and W6 to W8 needed no broken machine, only legal work of an awkward kind. The fault trials had none of that.
`tests/faults/rig/strain_faults.py` now brings about each, while the usual clients keep the cluster busy and the usual judge reads their history.
They take up to two minutes each and depend on timing, so only `tests/faults sweep` runs them. The suite has their smaller forms in `tests/regressions`.

In their final form, each held every promise in one run on a busy machine, and broke one on 0.2.0:

| Bug | Fault | Shape | On 0.2.0 |
|---|---|---|---|
| [W1](bugs/limits/w1-index-memory.md) | `speckled-map` | `impatient` | Three workers had 1.2 GiB resident. |
| [W2](bugs/jobs/w2-fault-that-is-over.md) | `blink-before-a-queue` | `impatient` | The job failed for an error that was over. |
| [W3](bugs/jobs/w3-computing-is-no-hang.md) | `long-leaf` | `impatient` | The job failed as hanging. |
| [W4](bugs/jobs/w4-pool-that-is-gone.md) | `pool-is-lost-while-busy` | `impatient` | The job stood still for a minute. |
| [W6](bugs/limits/w6-memory-of-roots.md) | `many-large-roots` | `tight` | A control node had 1,384 MiB, where 776 were allowed. |
| [W7](bugs/limits/w7-full-lane.md) | `heavy-tasks-fill-the-lanes` | `impatient` | Each lane took 1.9 GiB, and a tiny job waited for two minutes. |
| [W8](bugs/limits/w8-order-of-answers.md) | `every-second-part-is-late` | `tight` | The job failed as too large. |

**What failed.** Four things were changed after a first run. No older fault, shape or limit was touched.

- `heavy-tasks-fill-the-lanes` had names of 201 bytes, where 200 are allowed. Its jobs were rightly refused, and the harness crashed.
- It then filled the lanes of 0.2.0, but its target came at a lucky moment and was done. So it now checks the lanes' memory too, which is stricter.
- `blink-before-a-queue` passed on 0.2.0 in two forms, and so showed nothing: its retries got ahead of the queue. It now has one task, which is not small, and the outage lasts until the queue is there.
- The tight shape first had the usual maps, and the present program failed it. Four questions of the ordinary load, on the chequerboard and the two densest maps, failed as too large for 48 MiB, an eighth of the default.
  The judge allows no such failure, so the shape now lacks those three maps. The faults' own jobs and limits are unchanged. [A second reader](changed-tests.md) confirmed that such questions need that much, also alone and on 0.2.0.
