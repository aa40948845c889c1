# The scheduling rules, and what each is worth

The rules that decide when to ask for another worker had grown one fault at a time, and nobody knew which still mattered.
We gave each a name and a script, put their timings in `cluster/timing.h`, and switched them off one at a time in the simulator.
Six were deleted. The simulator is blind to many more, which stay for reasons that it cannot test.

Built in "cluster: the scheduling rules are small functions, with their timings in one header and a script each" and
"cluster: remove six scheduling rules whose absence the simulator does not notice".

The three rules below that count deaths were later [replaced by one policy](failure-policy.md), with their scripts.

## Method

A scratch build read the name of one rule from its environment and skipped that rule. Each ran 1,999 seeds of at most 12
workers. The simulator now counts four costs: the time until jobs are done, tasks queued, steps that workers compute, and
messages. *Wait* below is the mean time, and *typical wait* the geometric mean. Three runs with every rule, but other random
draws, moved each of these by up to 5%. A rule that seldom fires leaves most seeds unchanged, so its figures vary less.
"Nothing" means that no promise broke and no cost rose by more than about 3%.

**Our first surprise was that the simulator's censuses are all urgent,** because its maps are tiny. They never use a pool's
queue. So we ran the doubtful rules again with every job treated as large, on seeds 2,001 to 3,999. Those figures say *large*.

The scripts are in `tests/unit/cluster/scripts/`. The tables give the start of each one's name.

## Deleted

| Rule | Without it, urgent and large |
|---|---|
| The timeout for a dead worker stretches to three times the longest silence of a living one | Nothing |
| A dead worker is not replaced while a backup is still queued | Nothing |
| Only young tasks get a backup after four missed heartbeats | Nothing. An older task's worker is usually presumed dead before then. |
| A worker remembers 256 dead leads, and their later tasks ask before they start | Nothing |
| A change in the use of memory is reported before the next heartbeat is due | Nothing |
| Heartbeats that are nearly due are sent together | 3 to 4% *fewer* messages |

With all six gone, seeds 1 to 6,000 keep every promise.

## Kept, because the simulator notices

| Rule | Script | Without it |
|---|---|---|
| Spare copies of an untaken task | slot: AnUntakenTask | A job never ended in 100 of the first 1,392 seeds |
| The first of them after 250 ms, not 1.5 s | the same | Typical wait +3%, though 9% fewer tasks |
| A silent worker is replaced | slot: ASilentWorker | 90 seeds never ended |
| A backup for a stalled lead | slot: ALeadGetsABackup; worker: AWorkerWhoseStepHangs | 16 seeds never ended |
| A backup for a leaf without progress | slot: ALeafThatShowsNoProgress | 19 seeds never ended |
| A backup for a straggler | slot: AStraggler | Wait +6% |
| A backup after four missed heartbeats | slot: OnceHalfTheParts | Messages +4%; and see [dispatch](dispatch.md#noticing-death) |
| 25 deaths end a job | slot: OtherDeaths | 10 seeds never ended |
| Three deaths for memory end a job | slot: ThreeDeaths | Messages +8%, tasks +4% |
| A final failure is not retried | slot: AFinalFailure | Tasks +5% |
| Timeouts and heartbeats follow the lag | slot: ASlowLane; worker: HeartbeatsSlowDown | Messages +8%; and see [overload](overload.md) |
| Reviews become rarer with age | lead: ReviewsBecomeRarer | Events +9% |
| A copy, or a repeat, asks before it starts | worker: ACopyStarts, ATaskThatTheQueueRepeated | Steps +5%; +4% |
| An unconfirmed task does not make a worker busy | worker: AnUnconfirmedCopy | Wait +10%; large, +34% |
| A dead lead's tasks are dropped | worker: TheTasksOfADeadLead | Workers never fell quiet in 16 seeds |
| A crash is reported | worker: ACrashIsReported | Messages +5% |
| It is reported for the worker's leads too | the same | Steps +145%, and one seed never ended |
| A hung worker returns a task | worker: AWorkerWhoseStepHangs | Large: one seed never ended |
| A worker whose leaves hang asks for backups of new ones, and returns those backups; a hung leaf goes to other pools after 1.5 s | worker: WhileItsLeavesHang; slot: TheBackupOfAHungLeaf | One seed in 8,000 did not end within a minute. With them it takes 21 s. |
| New workers are assigned within 10 ms | driver: NewWorkers | Typical wait +32% |
| A failed merge at the root starts again | driver: ARootWhoseMergeFails | 63 seeds failed a sound job |

## Kept, because of an earlier measurement

These runs showed nothing, except where a figure is given.

| Rule | Script | The evidence |
|---|---|---|
| A cached leaf waits 1.5 s for its pool | slot: ACachedLeaf | [A burst](dispatch.md#what-went-wrong-at-800-workers) took 23.8 s, and then 8.8 s. Here, where a miss is free, removing it cut the wait by 8%. |
| A spare copy does not shut out the pool | slot: ASpareCopy | The same section |
| Empty pools are avoided | driver: PoolsWithoutWorkers | The same section |
| A late leaf is queued again for its pool; or early as a spare | slot: ALateLeaf, ALateTask | [Frozen workers](dispatch.md#frozen-workers-again). Large: wait +3% without the first. |
| A busy driver cuts as few leaves as it can | driver: TheThirdLargeJob | [Fewer messages](fewer-messages.md) |
| Young tasks send heartbeats faster, and the backup's limit follows the longest silence | worker: HeartbeatsSlowDown | [Noticing death](dispatch.md#noticing-death). Here it costs a third more messages. |
| Old tasks send them less often, and say when the next is due | slot: AWorkerIsAllowed | [Overload](overload.md) |
| Spare copies thin out | slot: AnUntakenTask | [Seed 910000](simulation.md#the-long-run), with 1,000 workers |
| Retries after many deaths are staggered | slot: AfterManyDeaths | [Three seeds in a million](simulation.md#the-long-run) |
| A death counts only if no other job was computing, which leads hear at once | slot: DeathsThatAnotherJob; worker: HeartbeatsSayWhenAnotherJob | [Seed 38204](simulation.md#what-it-found) |
| Reports of one damaged object add up | lead: ReportsOfOneDamagedObject | [Seeds 5569 and 3288](simulation.md#what-it-found) |
| The loader pauses after reads, and fetches cells first | shard_loader | [Caches](caches.md) and [shards](shards.md). Not tried here: simulated workers have no cache. |

The rules for a worker that has lost the store were added at the same time, and have scripts too. [Later rules](slowest-part.md) refer backups and urgent leaves, and make
further copies wait; their scripts are in referral and shard_loader.

## Kept without a measurement

The simulator noticed none of these, but it lacks the fault or the cost that each is for. They are the next to try on real machines.

| Rule | Script | What the simulator lacks |
|---|---|---|
| The timeout grows with each retry; a paused lead excuses its workers | slot: ASilentWorker; lead: ALeadThatWasFrozen | Processes that are starved of processor time |
| A lead below the root gives up on the store, after three attempts | lead: AnyOtherLead | A worker that loses the store for good |
| One worker must fail twice as often; a worker pauses after a failure; retries back off | slot: OneWorkerMustFail, FailuresAreRetried; worker: AfterAFailure | A worker that fails every task at once |
| The lane with most workers is used, and a job leaves one that has lost them | driver: ItsOwnLane, AJobMoves | A partition of more than 6 s |
| The costliest parts are queued first | none | Steps whose time follows their cost |
| A worker asks its own pool before the spare queue | worker: AfterALeaf | The cost of a cache miss |
| A started task asks every 3 s whether it is wanted; a leaving worker hands back its tasks | worker: TheTasksOfADeadLead, Leaving; slot: ATaskThatIsHandedBack | Tasks that take minutes |
| At most three workers for a task; a hung worker stops pulling | slot: AStraggler; worker: AWorkerWhoseStepHangs | Nothing. They bound costs that would have no bound. |
