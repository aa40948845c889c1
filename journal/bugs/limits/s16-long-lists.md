# S16: a worker's message took 72 times its size

Found by an outside reviewer of 0.2.0.

**How it showed.** 32 MiB of zeros, sent to the control nodes, took 2.5 GB on each.

**Cause.** A list was made as long as it claimed to be. A message could have any size, and the ceiling on unfinished ones was 8 GiB for each lane, looked at only when one began.

**Fix.** A list may have 100,000 items. A message may have 1 GiB, or a root's memory if that is more. It counts with its whole size from its first chunk,
and a process holds three times that for all lanes together.

**Tests.** `Message.ItsSentencesAreCutAndItsNamesAndListsAreBounded`, `Messages.ThatAreLongerThanTheReceiverAllowsAreDropped`, and `test_s16_` in `tests/regressions`.

**Cost.** Past that ceiling the transfer that has stood still longest is dropped, and its task is done again.

**Second reader.** Found that the number of workers, and of damaged objects that they report, had no bound ([J51](../security/j51-false-workers.md)).
