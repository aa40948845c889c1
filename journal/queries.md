# A query is a read

A census without outputs is answered in one request, with no record, proof or write.
A small one goes whole to one worker, which runs it as `run` would and answers with text.
Several maps are layers of one request: further passes of a job, and pieces of a query.

## The problem

A chart of one farm over 40 years took 40 durable jobs. Each did 0.2 ms of labeling inside 36 ms of processor time, nearly all of it
in etcd and the control node, and left 1.4 KB in the ledger for 90 days. A polygon also had to become an upload, with a record and a proof of its own.

None of that protects anything when the answer goes straight back to the client. Nothing is acknowledged, so nothing can be lost.

## What a query still needs

| Need | How | What was weighed |
|---|---|---|
| See every confirmed change, and no revoked token | One poll of the ledger that leaves after the query came. All queries of that moment share it. | Trusting the mirror saves the poll, but lags by up to 0.5 s. The route checks the token against the mirror before it reads the body, and only the query's own poll is strict. A job's route would have polled twice. |
| Survive a map that is purged beneath it | On any error but the user's, poll again. If a name now means another version, begin again, up to three times. | A lease in the ledger would keep the map, but is a write for each query. A version's cells never change and every object has a checksum, so a removal can only cause an error. |
| Retries, backups, memory limits, shares | Each piece is an `Order` for the existing driver. | Sending pieces straight to workers is quicker, but needs all of those a second time. It can replace the driver beneath `Runner::start` without touching the rest. |

## Whole, or in parts

Isolation, medians, `mesh_cbc`, morphology and change take several passes, which leave each other objects in the store. A query may write none.

- **Carrying those objects in the messages** would have changed every such analysis.
- **Running the piece on one worker, with a store in memory,** needed no change to any: `run` already does so. That is the *whole query*.
  It also moves the merge and the report from the control node to the worker.
- A layer that is large and has one pass is cut by place instead. Its polygons and entries then travel inline whatever their size.
- A layer that is large and has several passes is refused beyond 2 billion cells of cost, which is about four seconds of a core.

A piece takes years until it would cost 30 ms. So a farm's 40 years are one task, and a town's are about eight that run side by side.

## Layers of a job

| Option | For | Against |
|---|---|---|
| An order for each map, side by side | The shortest wait | Progress, hangs, takeovers and memory are all kept by order, and would each need a sum over orders. |
| **One order, whose passes go through the maps in turn** | Nothing in the driver or the scheduler changes | 40 tiny layers wait for each other. Those who care send a query. |

The layers' entries go into one index, numbered through. So a result of 40 years by district is streamed in pages as any other is, and the stored
format has no new version. The layers share the job's folder, since entries are named by their checksums. What passes leave to each other is named by
rectangle, and a late write of one layer could have passed for the next one's. Those objects have the layer's number in their names.

## The queue

An account has two pieces for each core with the workers, and its visitors take turns at those places. Admission looks at two things, because each fails alone:
estimated cost is wrong by ten times on cold caches, and the measured wait knows nothing of a burst that has only just come.
Small and large queries have queues of their own, so that a country in 40 years does not use up the room of a thousand farms.

## Where the time goes, before any tuning

One profile on a machine that was busy with other work, so only the shares count. A farm in 40 years, in processor time:

| Where | ms | Of which |
|---|--:|---|
| The worker | 18 | 38% reads whole packs and checks them, 17% writes the report, and 8% opens the inputs |
| The control node | 6 to 7 | |
| NATS | 3 | |
| etcd | about 10 | |

A single tiny window takes 2.6 ms on the worker and 2.6 ms on the control node.

## What the tests found

- **`change` by region crashed the control node** when its query was cut by place. That is mended, but the lesson stands: a client
  asks the next node, so any crash that a query can cause reaches all of them.
- The simulator's new client shifted every seed, and one of them showed an older bug: an import failed if the record of a delete was unreadable.
