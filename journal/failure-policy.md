# When a job has failed

Jobs failed because workers were paused or nodes were restarted, and others waited for ever on a hung read or a bad disk.
Now nothing is inferred from silence: a node reports its own crash, and only reports and repeated errors count.
All else costs time, up to one deadline of waiting without progress.

Built in "cluster, control: one policy for when a job has failed".

## The problem

Eight counters each guessed who was to blame. Five failures, all reproduced on real processes, came from that:

| What was done | What happened |
|---|---|
| Three workers were paused, each with over 512 MiB in use | "3 workers died", even with `task_memory_bytes` at 4 GiB |
| The control nodes were restarted 17 times with SIGTERM | "8 control nodes died" |
| An import's source answered 503 for a second | The import failed |
| A read hung on three workers of eight, and was then mended | The job was still pending 150 s later |
| A stored file gave EIO for good | The job never ended, and held its slot |

## Telling a death from silence

| Option | Outcome |
|---|---|
| Keep counting silence, with higher limits | It moves the false failure and does not remove it. |
| Count nothing, and leave all to the deadline | A job that runs workers out of memory would go on killing them for ten minutes. |
| Let the lead learn of restarts | Only control nodes hear of them, and most leads are workers. |
| Read the kernel's count of kills for memory | Not built. It is shared by all processes of a machine, and some containers hide it. |
| **A note on the worker's disk, which its next life reports** | Chosen. It is written only while the worker is over its budget, so ordinary tasks pay nothing. |

That removed two flags from the heartbeat, the extra heartbeats that kept them current, and the slot's table of dead workers.
A control node already read its last heartbeat in this way. It now leaves a note when it is stopped, and then counts no death.

## What the deadline measures

We went through three definitions on paper before one held.

| The clock | Why not |
|---|---|
| Runs since the attempt last advanced | It fails a job that only waits in a queue. And a takeover resets it, so a job that passes from node to node never ends. |
| Runs since the job last got further than ever | An import of an hour that loses its driver at 90% fails while it does the work again. |
| **Runs only while the job says what is wrong; reset when it gets further than ever** | Chosen. The sentence that the job was showing becomes its reason. |

The clock travels in the control nodes' heartbeats and is merged by taking the most advanced, so it survives takeovers with no new write
to the ledger. The pauses of a job whose drivers keep dying are on the same clock. So no number of deaths fails a job that gets
further, and one that always dies at the same place fails after about 65. That is many more dead nodes than the former eight, and it is
the price of never failing a sound job. It applies only where nodes are killed within their memory budget.

A cluster without workers does not run the clock. Operators hold jobs that way on purpose.

Nor does a control node that has lost the store while another still has it. Three seeds in 100,000 (7365581, 7367360 and 7395694) failed a sound job
on such a node, because the only good node had its slots full until the deadline. Any long job could have done that, and the sound job was only
waiting for its turn. Letting the good node exceed its slots would have mended two of the seeds; in the third, its own job was stuck, so it took none.
The clock now stands for one deadline after each heartbeat of a node that has the store. So it runs again if that node dies.

## Hangs and unreadable files

A task that hangs on all three of its workers now gets another after 15 s, a minute, and four minutes. We did not evict the hung
holders, since one may only be slow, and we did not keep the pace at 15 s, since each try can cost a worker a thread for good.
With a pipe in place of a pack for 36 s, the job was done after 46 s.

The deadline alone would end a job on an unreadable file, but after ten minutes in its slot. So a folder store calls a file damaged
once it has failed for 20 s while the store's identity could be read. Such a job failed after 26 s. A bucket gets no such rule,
because S3 answers 503 for single keys when it is merely busy.

## Checks

The simulator's judge accepts "no progress" only from a job that really is poisonous or can never be stored, and only after the deadline.
It also makes sound jobs unlucky, and requires them to succeed: 27 workers killed in turn, 12 drivers killed, 30 stopped, or six workers
paused while over their budget.

Our first version broke a promise in 9 of 26,000 seeds, where a poisonous job never ended. There were two causes.

- A job that killed its driver within a tenth of a second was in no heartbeat, so no death was ever counted. That hole was old.
  A restarted node now names its old jobs in a heartbeat before it starts them.
- Backups replaced silent workers before they were presumed dead. The task was never without a worker, so it never said that anything was wrong.
