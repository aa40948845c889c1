# The engine: independent NATS servers, and how we talk to them

Tasks travel through NATS. With replicated queues, the death of one server added over 5 s to a job of 0.4 s.
Each control node therefore runs an independent server, and lost tasks are simply sent again.
A dead server then added 0.14 s. This entry also covers heartbeats, large messages, and a race that left queues dead.

Unless marked, figures come from `bench/engine_lanes.cpp`, which
[went with the queues](one-dispatcher.md): 1,000 worker processes, 250 pools, three nats-server 2.9.10, over loopback without
TLS, on a 32-core Xeon VM that was shared with other builds. Trust the ratios.

## Lanes, not a cluster

A whole-map job computes for a fraction of a second, so any election shows in its wait. Early
throw-away spikes (a shared 32-core EPYC; 8,000 tasks of 20 ms, ideal 0.16 s) gave, in seconds:

| | No fault | A server killed | A server frozen |
|---|---|---|---|
| Streams replicated three times | 0.41 | 5.6 | 6.5 |
| Unreplicated memory streams, tasks published again | 0.24 | 0.38 | 0.38 |

Replication protects nothing that we cannot make again. Once streams are not replicated, joining the
servers only adds a leader to elect before a stream can be made, and routes on which a frozen server
can stall a healthy one. So the servers know nothing of each other, and every process connects to
all of them. We did not measure joined servers against lanes. The price is one connection and one
thread for each lane: an idle worker of the benchmark has 9 threads and 1.2 MB of its own with three
lanes, and 11 threads and 1.3 MB with five.

## A stream for each queue

We began with one stream on each server and a filtered consumer for each queue, and expected 251
streams to be the heavier choice. But spreading tasks over 250 queues was slower than putting all of
them in one, which pointed at a cost for each consumer of a stream. Milliseconds for 8,000 empty
tasks, as the median of seven rounds, in three alternating runs:

| | Short replies | 16 kB replies | 16 kB, all in the open queue |
|---|---|---|---|
| One stream, 251 filters | 503, 348, 352 | 807, 346, 733 | 285, 294, 290 |
| 251 streams | 129, 148, 124 | 152, 173, 171 | 272, 306, 288 |

The worst round over the pools fell from 927 ms to 215. One task there and back takes 0.6 to 0.7 ms
either way. After a server's restart, all 1,000 workers are back in 0.5 s instead of 0.4. A single
queue passes about 28,000 tasks a second, so the bulk of a job belongs in the pools' queues.

The ceiling on bytes is now the server's, 1 GiB. Offered 2,300 tasks of 512 KiB, it kept 2,048,
dropped the rest without a word, and took new ones again once it had drained.

## One thread for each lane

By default libnats gives a connection a reader and a flusher, and a publish blocks while the socket
is full. Its event-loop adapter needs no threads, but connecting still blocks, and so can reading and
writing under TLS. So each lane has one thread of ours that drives the adapter, and the loop's thread
ends any such wait by shutting the socket down. We assumed that the adapter starts no flusher; a count
of 12 threads where we expected 9 showed that it does, unless `SendAsap` is set.

## Noticing a frozen server cheaply

A frozen server keeps its sockets open, so only pings reveal it, and 3,000 connections ping a lot.
Cores used by 1,000 idle workers:

| Pings | Workers | Servers |
|---|---|---|
| After 500 ms of silence, each connection at its own time | 1.01 | 0.84 |
| Every 500 ms, all on the same beat of the machine's clock | 0.67 | 0.30 |
| Every 750 ms, on the beat | 0.45 | 0.20 |

Spreading timers out is the usual advice, and here it doubled the cost, presumably because each ping
then wakes an idle core. Control nodes are few and choose the lanes, so they ping every 100 ms. A
frozen server is down after 0.6 to 0.75 s on a control node and after 0.5 to 1.25 s on a worker.

Silence is counted in ticks of our own loop, so a process that wakes from SIGSTOP blames nobody. The
patience also grows with the number of threads waiting for a core, up to six times. With 8,000 tasks
that each compute for 20 ms, on 1,000 workers and 32 cores, a run without that allowance had a
false alarm and three runs with it had none. That is thin evidence; it stays because a false alarm
loses a lane's work just when the machine is busiest.

## Large messages

A message above 128 KiB goes in parts, at most 2 MiB ahead of the receiver's answers. Sending all
parts at once would be simpler, but the server would have to hold the whole message for a slow
receiver, and every heartbeat would queue behind it. A reply of 500 MB takes 0.9 s, making it
included. The price is that later messages can pass one of more than 2 MiB.

Small messages are not paced. The server stalls a sender once half of `max_pending` waits for one
client, so we raise that to 2 GiB and let the server's pings drop a frozen client after 20 to 30 s.

## One maker for each lane's queues

At first every control node made the queues on every lane, since the server accepts what exists
already. Then, on 100 machines with 200 pools, one lane behaved for its whole life as if one pool were
dead: the same two leaves of every job ran only as spare copies. The three control nodes had started
at the same moment. We suspected either their race or a pull lost while a queue was being made.

A throw-away script started a fresh server, made 201 queues over raw connections while a worker waited
for them, and sent one task through each (the machine was shared and overloaded, which widens a race):

| Who makes the queues | Starts with a dead queue |
|---|---|
| Three connections, each stream followed by its consumer | 12 of 72 |
| Three connections, all streams before all consumers | 0 of 60 |
| One connection | 0 of 72 |

A dead queue looks sound. Its consumer takes pulls and counts tasks as delivered, but nothing leaves the
server, so looking at the queues again after making them would not have helped. The server's source, in
older releases than ours, lists a new stream before it gives it its means of sending. That fits: a second
maker is told that the stream exists, and builds a consumer on half of it. The other suspicion came to
nothing: of 3,000 pulls sent the moment that a consumer could be seen, none was lost.

Now only a lane's own control node makes its queues, and the others wait as workers do. It also makes all
streams first, in case the server is still busy with a connection that the node gave up. The price is that
during an upgrade to another format, each version has only the lanes of its own control nodes. A test with
three lanes of 1,000 queues failed in 4 runs of 4 before the change.

## Surprises

- A pull from a consumer that does not exist gets no 503, nor any other answer. So a worker's lane is
  up only once it has seen the queues, and pulls expire after about a minute and are made again.
- An acknowledgement names a task by its numbers, and a restarted server counts from 1 again. A
  receipt therefore names its connection, or an old one could take another's task off the queue.

## A handshake that never ended

A trial froze all control nodes for 6 s, and 1,000 workers then did nothing for 115 s. If a server greets a client but is late with its first answer, libnats 3.4 ignores its
own timeout and spins until the socket closes. Those workers took the processors from the servers that they waited for. One such worker also ignored SIGTERM.

| Option | Why, or why not |
|---|---|
| A much longer timeout | A connection that a partition has broken would then delay the recovery as long, and still spin at its end. |
| Dial on a thread, and abandon it | A frozen server would collect a thread and a socket from each worker every two seconds. |
| **Shut the socket down just before that timeout** | Built. libnats does not show the socket yet, so we find it by its port among the process's descriptors. |
