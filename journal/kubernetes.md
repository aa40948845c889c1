# The Helm chart

- **Problem:** there was no way onto Kubernetes but to write one's own manifests.
- **Choice:** a thin chart that mounts the files of `cluster init`, with both kinds of node in StatefulSets.
- **Not known:** no pod has run. [The manual](../docs/operations/kubernetes.md#what-was-tried) lists what was tried.

None of the rejected options was built.

| Question | Choice | Rejected |
|---|---|---|
| Credentials | `cluster init` makes them and claims the store. Workers mount only their own file. | Helm's `genCA`. It repeats `init` in templates, and a tool that renders anew would give the cluster a new identity. |
| Workers | A StatefulSet, because a worker's number chooses its pools. | A Deployment. Its random names are hashed, and fill pools unevenly. |
| Readiness | `/readyz?votes`. | Plain `/readyz`, which is 200 while a node still copies the ledger, as the others answer for it. A rolling restart would then stop a second voter. |
| A budget for workers | None. | One. It holds back the eviction, and so the SIGTERM, on a spot machine that goes anyway. |
| Scaling | One Prometheus query, for KEDA. It is off by default. | A plain autoscaler on CPU, which cannot reach none, and takes the building of indexes for demand. |

The query counts pending jobs because `core_seconds_total` moves only when a job ends. It counts refused queries because, with no workers, those are the only sign of demand.
