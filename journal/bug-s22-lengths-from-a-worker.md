# S22: lengths in a worker's answer were not checked

Suspected by an outside reviewer of 0.2.0, and real.

**How it showed.** With a negative squared distance in the answer of a second pass, UBSan stopped at a NaN that was cast to an integer. No honest worker sends one, and answers have checksums.

**Cause.** `read_fields` took every double as it came.

**Fix.** A struct can say whether it is sound, and `read_fields` asks. Centres, nearest neighbours and links must be lengths that a map could have.

**Tests.** `FactsFromAWorker`, and the fuzz target `later_passes`. Its mutations did not find this in 18,000 inputs. Putting NaN and huge values in place of the seeds' doubles did, in 2,812.

**Cost.** None.

**Second reader.** No honest answer was refused in 570 jobs on finely cut maps, with patches round the globe, poles, windows, regions and filters. No forged answer was tried.
