# Faults that strain a busy cluster

The bugs W1 to W4 and W6 to W8 needed no broken machine, only legal work of an awkward kind. The fault trials had none of that.
`tests/faults/rig/strain_faults.py` now brings about each, while the usual clients keep the cluster busy and the usual judge reads their history.
They take up to two minutes each and depend on timing, so only `tests/faults sweep` runs them. The suite has their smaller forms in `tests/regressions`.

In their final form, each held every promise in one run on a busy machine, and broke one on 0.2.0:

| Bug | Fault | Shape | On 0.2.0 |
|---|---|---|---|
| [W1](bug-w1-index-memory.md) | `speckled-map` | `impatient` | Three workers had 1.2 GiB resident. |
| [W2](bug-w2-fault-that-is-over.md) | `blink-before-a-queue` | `impatient` | The job failed for an error that was over. |
| [W3](bug-w3-computing-is-no-hang.md) | `long-leaf` | `impatient` | The job failed as hanging. |
| [W4](bug-w4-pool-that-is-gone.md) | `pool-is-lost-while-busy` | `impatient` | The job stood still for a minute. |
| [W6](bug-w6-memory-of-roots.md) | `many-large-roots` | `tight` | A control node had 1,384 MiB, where 776 were allowed. |
| [W7](bug-w7-full-lane.md) | `heavy-tasks-fill-the-lanes` | `impatient` | Each lane took 1.9 GiB, and a tiny job waited for two minutes. |
| [W8](bug-w8-order-of-answers.md) | `every-second-part-is-late` | `tight` | The job failed as too large. |

**What failed.** The first forms of W2's fault passed on 0.2.0, as their retries got ahead of the queue. That of W7 filled the lanes, but its target came at a lucky moment, so it now checks their memory too.
With the usual maps, four ordinary questions truly did not fit the tight shape's 48 MiB, so that shape has simpler maps.
