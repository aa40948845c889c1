# The targets for speed on 800 cores

These are the targets against which [the timings on a cluster](../docs/explanation/performance.md#on-a-cluster) were held. They were measured with 0.2.0 or earlier code.

| Map | Job | Wait | Target |
|---|---|--:|---|
| A continent | One habitat | 0.16 to 0.39 s | 0.2 s: **missed** by 7 jobs |
| A continent | By a 10 km grid | 0.73 to 1.04 s | 1 s: **missed** by 1 job |
| A continent | By 3,000 districts | 1.04 to 1.86 s | 1 s: **missed** |
| A continent | 250 habitat jobs at once, from one user or from 250, until the last | 2.07 to 2.26 s | 2 s: **missed** |
| A continent | A small window during those bursts, the slowest | 0.8 to 1.4 s | 0.3 s: **missed** |
| A continent | The burst on 200 cores | 4.5 s | 3.2 times as long as on 800: **missed** |
| A continent | The first job on empty caches, as the workers start | 8.1 and 8.2 s | 4 s: **missed** |
| A continent | Forest density's summary, with a side of 27 | 1.9 s | 2 s: met |
| A continent | `change`, the first job on a pair of maps | 3.3 s | 2 s: **missed** |
| A continent | The same, later | 1.0 s | 2 s: met |
| A continent | ENN | 6.5 s | 8 s: met |
| A continent | Every metric but the medians, with a radius of 100 m | 10.7 s | 15 s: met |
| A continent | Every patch, downloaded: 355 million, in 1.5 GB | 10.7 s | 15 s: met, but checking its rows took 14 s more |
| The planet | The import | 169 s | 200 s: met |
| The planet | Then, the first answer | 63 s | 30 s: **missed** |
| The planet | From the import's end until one copy is indexed | 169 s | 4 minutes: met |
| The planet | One habitat | 0.8 to 2.2 s; the median is 1.2 | 1 s: **missed** |
| The planet | By 200 countries | 2.5 to 4.0 s | 2 s: **missed** |

Under the steady mix of 14 jobs a second, lost machines were to add at most a second to any job, and the other faults at most two. Every fault missed its target.
