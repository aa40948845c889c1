# S14: the workers' password could delete the queues

Found by an outside reviewer of 0.2.0.

**How it showed.** A worker published an acknowledgement whose reply subject was `$JS.API.STREAM.DELETE.v38q1`. The queue was gone, and no job ran again.

**Cause.** NATS checks no permission on a reply subject, and the server itself publishes there. With a task as the reply to a pull, a worker could even choose the request's body.

**Fix.** The queues are in a NATS account without users. The nodes' account imports only the subjects for tasks, pulls, acknowledgements and a queue's state, so a reply
can reach nothing else. Queues are made through a subject that holds a secret of the control nodes. A control node answers a chunk only at an inbox.

**Tests.** `test_s14_` in `tests/regressions`, which now also tries pulls and consumers, and looks at the queues afterwards.

**Cost.** Every task, pull and acknowledgement crosses accounts within the server. For 2,000 tiny jobs it used 2.1 s of processor time in place of 1.6, on a busy machine.

**Second reader.** Sent acknowledgements, pulls, questions and tasks with 11 reply subjects each. The queues stayed, and a job ran. A rolling upgrade from 0.2.0 with
TLS, under load and with one kill, lost or changed none of 199 jobs.
