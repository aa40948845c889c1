# S6: an upload of 4 MiB made a control node fill 8 GB

Found by an outside reviewer of 0.2.0.

**How it showed.** The header claimed 2^29 strips, and the request claimed a large file, of which one piece was sent. An `.aux.xml` of 64 MiB of `<a/>` took 1.5 GB.

**Cause.** libtiff keeps 16 bytes for each strip, and its only guard is the file's size, which was whatever the request said.

**Fix.** Every piece of every file must be in the store before anything is opened. The list of blocks counts against `task_memory_bytes`, before a late block is asked for.
The nodes of a stranger's XML are counted before it is parsed.

**Tests.** `SourceLimits.AStrangersListOfBlocksMustFitATask` and `SourceLimits.AStrangersMetadataIsCountedInEveryKindOfTiff`.

**Cost.** With the default settings, a file from a URL or the page may have about 25 million blocks.

**Second reader.** Side files of 200 kB, each with a table of 15 million empty texts, passed the count. Ten such imports took a worker of one core to 4.4 GB (Y2). Claimed strips were not tried again.
