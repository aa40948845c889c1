# No code for old programs

A running cluster upgrades from 0.4.0, with its pending jobs. What any release stored still opens.
The code that served only older programs is gone: about 1,000 lines of `src/`, and two builds in each run of the suite.
An older pending job fails with that reason, and nodes of 0.2.0 must lose their access before a take-over.

## The problem

0.4.0 judged each job of 0.2.0, 0.3.0 and 7bab56d9 a second time, from shapes that had already been placed. The request no longer said
what the user had sent, so that second admission guessed. It had two open bugs (H325 and H605), and each fix of admission needed a twin there.
Another 170 lines guarded against a collector of 0.2.0 that might wake after a take-over. Their tests needed two old programs, built from history.

## The options

| Option | Cost | Verdict |
|---|---|---|
| Keep the second admission | 661 lines, which grow with each new rule | Dropped |
| Store each request as it was sent, and admit it again in full | Helps only jobs that 0.5 accepts; the old ones have no such copy | Not now |
| Run old jobs unjudged | A job that 0.4.0 would refuse gives its wrong number | Dropped |
| Let plain old jobs run, and fail those with shapes or legends | The border between them is another guess | Dropped |
| **Fail every job from before 0.4.0, with its reason** | Its user submits it again | Chosen |

A job of 0.4.0 is checked only for the two rules that have changed since, and that need nothing but its maps: whether their classes may be
paired, and how its mask is read. That calls the same functions as admission does.

## What stayed

- The search for nodes of an earlier release. An upgrade from 0.4.0 needs it, and so does the guard of a take-over.
- Reading folders that end in `_apart`, the correction of 0.2.0's map records, and a set whose record 0.3.0 rewrote. Those are stored data.

## The tests

| Tests | Now |
|---|---|
| Sound jobs that are pending in an upgrade, backups of a running release, the way back | They run against 0.4.0. Those of H325 and H605 pass, so both bugs are closed. |
| Maps and results that 0.3.0 stored (O304, O309, H326, K103, and regions that went the long way) | They read `tests/data/imports-of-0.3.0.tar.xz`. |
| A set whose record 0.3.0 rewrote (O103, S205) | The test removes the field from the record itself. |
| Old pending jobs that must fail for one reason or another (R404, D604, H322), or have their window transposed (Q73) | Deleted. The samples of 0.2.0 and 7bab56d9 have pending jobs, which must now fail. |
| The paused collector of 0.2.0 (V85), and damage in the copies that its guard made | Deleted with that guard. The manual tells the operator to withdraw that access. |
