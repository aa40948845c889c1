# The independent test of the last fixes of nodes in 0.4.0

It read the fixes of R501, R502, R404, S425, O601, O602, O604 and H601 to H604, and tried most on real clusters, on four busy cores.
It ran on 1a466afe, e704ba9b and a2654d78. It saw no loss of confirmed data.

| What | How | Outcome |
|---|---|---|
| Renewal, R501 | With and without the workers' keys; after a move of the store | [D601](bugs/nodes/d601-workers-keys-in-a-renewal.md), [D603](bugs/nodes/d603-outdated-workers-file.md) |
| Pending jobs, R404 | 670 jobs of 7bab56d9 on maps in over 20 CRSs, each compared with a fresh one | [D602](bugs/upgrades/d602-pending-shapes-in-two-zones.md), and D604: a polygon without a CRS still ran if its vertices lay on the edge of a map. On a2654d78, 36 sound jobs failed in the ways of [H325](bugs/upgrades/h325-sound-jobs-fail-in-an-upgrade.md); 34 did so before these fixes too. |
| Exchanged disks, S425 | Seeds 1 to 4 with three nodes, 5 with five. Under load, disks were exchanged, copied or emptied beside a node that was behind. The founder was then killed or frozen, or the disks were put back. | 56 rounds, 49 with a founding. None of about 1,700 acknowledged jobs was lost. The slowest round healed 48 s after its last fault. |
| Sums by region, H603 | 333 random changes and densities: the earlier program, the new one, and a cluster | All equal. 300,000 buffers took a worker to 200 MiB, where they took 3,999. |
| Older releases, R502 | Three new nodes beside two frozen ones of 7bab56d9 | They served after 9 to 28 s. `take-over` named a node that still ran. |
| Starts, H604 | Relative and linked folders, and a broken file | No delay. |

Seed 2 ended after four rounds by a fault of the script, which took one failed `/readyz` just after a good one for a stuck cluster. All three nodes were ready at its next look.

**A lead.** Once the two older nodes were thawed, a new one gave some 503s on starved cores, also without these fixes. With less load it gave none. The cause was not traced.

**Not reached.** O601, O602, O604, H601 and H602 were only read. So were the Helm chart and the systemd and Slurm files, none of which calls `--renew`. No bucket was used.
