# W30: a worker's death could count twice against a job

Found by the simulator, with seed 2166 at 49199cb0.

**How it showed.** A job failed because three workers had been "killed while over their memory budget". Only two had been.

**Cause.** The simulated lane delivered one report twice. NATS delivers such a message at most once, so no real cluster is known to have met this.

**Fix.** A task counts each dead process once.

**Test.** `ADeathThatIsReportedTwiceCountsOnce` in `slot.txt`.

**Cost.** None.
