# Watching a cluster, and keeping it from filling up

An operator needs metrics and logs, and a cluster whose ledger and store do not fill up.
Control nodes report for the workers, at no measurable cost to a job. Old jobs are forgotten, and uploads have a ceiling.
We then followed our own manual on fresh systems, and mended the steps that failed.

Timings are from a shared 32-core Xeon VM, at a load average near 300.

## Metrics and logs that cost a job nothing

Workers listen on nothing, and a thousand must fit on one machine, so they get no exporter. Their answers
already carry what they cost up the tree. One more integer, the bytes read from the cache, gave the hit
rate, and the control node adds up each result's `run`. The price is that wasted copies and failed jobs
are not in those sums. We wrote the text format by hand: every counter lives on the loop's thread, so
prometheus-cpp would have added a library to every worker, and locks that nothing needs. `promtool` checks
the text. `/metrics` takes no token, since checking one needs the ledger, and an outage is when it matters.

A log line gets its `job` field from its own sentence. Passing a logger or a context through the logic would
be stricter, but would touch every layer. Control nodes write from a thread of their own and drop the oldest
lines, because a pipe that nobody reads would otherwise stop the loop, and with it the beats.

The commits before and after, on two clusters of eight workers, taking turns:

| | Before | After |
|---|--:|--:|
| Submit and wait, 1 M cells, 500 times: quartiles in ms | 16.6, 21.3, 26.9 | 16.3, 20.6, 26.5 |
| An idle worker's own memory, and threads | 2,374 kB, 7 | 2,380 kB, 7 |
| Uploading and importing 256 M cells, three times, in s | 1.30, 1.30, 1.30 | 1.44, 1.28, 1.16 |

## Forgetting jobs

A job left about 0.9 KB of keys and values in etcd for ever (186 KB for 207 jobs), and etcd refuses writes at
8 GiB. These options were weighed on paper; only the last was built.

- *etcd's leases* run on its leader's time, and know nothing of maps that are in use.
- *An index by time of ending* is one more write in every job's last transaction.
- *Paging through the list of jobs* goes by wall clocks, which may not decide that anything goes.
- *Paging through all records* makes etcd count the whole range for each page.
- *One slice of the random ids each round*, sized to between 200 and 4,096 records, needs no index and no state.
  A job lingers for up to one pass, which for a million jobs is 256 rounds of a minute.

A job stays while the store has a folder of its. The collector leaves the folders of unknown jobs alone, to be safe
after a restore, so forgetting first would leak them. There is no ceiling by count: a flood of jobs could then make
yesterday's look unknown.

## A ceiling on uploads

One upload's files may go through any node, so a count in one node's memory is no ceiling. Each file is
charged to the upload's record in the ledger. With a transaction for each file, a client's threads would spoil
each other's conditions, so a node sends one at a time with all that came meanwhile. A file that is sent twice is
charged twice, which errs on the safe side.

## What trying it showed

- A template unit invites numbering the workers from 0 on each machine. With eight cores that would fill 8 of
  200 pools, so the guide numbers them across the cluster.
- The first trial of an upgrade proved less than it seemed to: both builds had the same format. The second went
  from 7 to 8, and each control node heard only its own half of the workers, as intended.
- A test that ran jobs until one hit the cache took 38 s. Workers fill their caches only while idle, and the test
  never let them be. A cluster that is always busy would do the same, and the hit rate shows it.
- A restore failed twice when typed as the guide had it. A backup is readable only by whoever made it, and the restore
  runs as another user. And on a new machine, where it matters most, the node's folder could not be made: only the units'
  first start made its parent. The package now does.
- After a renewal of the certificates, the lines that `init` prints named a token that the ledger had never seen.
- The completion script worked in bash and failed in zsh, which reads `${words:1:COMP_CWORD-1}` as a modifier.
- Points were written from patches, which a cluster's client does not have. Writing them from the CSV instead
  left one definition of the columns, and a test now holds both files equal.

## What was tried

Four minimal Debian 12 systems booted systemd in containers, each with its own files, name and address, on a
shared 32-core Xeon VM. Three were control nodes, and one had eight workers. They ran from the package and its units,
with TLS, and with Ceph's S3 as the store. The commit was dcfe1ce, and from the upgrade on e73edab. Under load
means one client that submitted a census of 96 M cells again and again, each in 50 to 70 ms. Each step was done once.

| Procedure | Outcome |
|---|---|
| Installing, starting, tokens, removing the package | As the manual says. A killed worker was restarted. |
| An upgrade within one format, under load | 211 of 211 jobs gave the digest of `run`, the slowest in 0.41 s. |
| Replacing a control node with a new system, under load | 392 of 392, the slowest in 0.09 s. It voted 0.4 s after its start. |
| Killing all four systems, and booting them | Every node came back by itself, with the jobs and tokens. |
| The backup unit, and its timer on a shorter schedule; a restore from a file, and `--from-disk` | Earlier jobs had their results. From the file, a later one was unknown. |
| A restore onto three new control nodes | Results, maps and tokens were back. |
| Renewing the certificates | They stayed. |
| Holding jobs back with `min_workers`, and cancelling one | The other went on afterwards. |
| Prometheus | It scraped all three over TLS. The alerts fire in `promtool`'s tests, but were not provoked on a cluster. |

Two trials are of older code, with all nodes in one container and a folder as the store. After `pools` was changed to 200,
800 workers were heard within 8 s, and each control node took about 220 MB. And through an upgrade to another
*format*, 217 of 217 jobs gave the same digest, the slowest in 0.28 s.

**Not tried:** these steps on separate hardware; moving a host name to another address; a network folder as the
store; restoring the store itself; and trusting `ca.pem` in a browser. The sizes that the manual recommends are those measurements
with room to spare. A ledger has been filled only with its quota lowered to 64 MiB or less.
