# Saying why a query was slow

**The problem.** Twice we guessed the cause of the atlas's slowest queries from the bucket's log, and twice the guess was wrong ([a cold place in three round trips](few-round-trips.md)).
That log does not say which query a read belongs to.

**What we chose.** Every query is traced, whether or not it asks, since nobody knows beforehand which one will be slow. A task notes its rounds of reads and its own span,
and sends them back with its answer. A merge keeps the 48 longest steps, so a trace stays under about 3 kB. `--explain` only decides whether the answer shows it.

| Option | Why, or why not |
|---|---|
| Export spans to an OpenTelemetry collector | It needs a library, a collector and a connection from each worker. A client's `traceparent` still reaches the log and the bucket. Not built. |
| Make `explain` an option of every census | It would enter the keys of remembered answers, so explaining a query would change its route. A job has its own timeline already. So only a query takes it. |
| Show every account its tasks and reads | A read that is missing tells that somebody else has asked about that place. Only admins see them. |

A task that fails, or that a second copy overtakes, sends no trace. Its time shows as a gap within its piece.
