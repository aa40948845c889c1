# S414: a repair of counters stalled the ledger for over a minute

Found by the independent test of the ledger's fixes. Our fix of [V75](v75-counters-of-a-changed-key.md) caused it, and no release has it.

**How it showed.** Two members had a flipped counter. As the first of them left, the sound node was killed or frozen. No job was then accepted for 61, 62 and 68 s, against 1 s on 1540d812. Nothing was lost.
When the sound node returned, it was outvoted all the same, and rejoined every 4 s. 1540d812 does that too.

**Cause.** The verdict on the two members lapsed only after a minute, even if the sound one no longer answered.

**Fix.** We undid V75's fix. V75 has changed no answer and stops no job, whereas this broke promise 16. A verdict that lapses with the sound node was not tried.

**Cost.** V75 is open again.

**Test.** It has none, since the code that caused it is gone.
