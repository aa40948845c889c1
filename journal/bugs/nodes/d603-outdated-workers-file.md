# D603: a renewal from an outdated `worker.json` named the old store

**Found by** the independent test of the last fixes. It came with [R501](r501-renewed-workers-file.md).

**How it showed.** The store was moved by editing the installed files. The renewal was given the `worker.json` that `init` had written, and kept its path. The workers then refused that store and said why. Nothing was lost.

**Cause.** Neither the manual nor the refusal said which copy to give. The command cannot tell an outdated path from the workers' own way to the same store.

**Fix.** Both now ask for the file that the workers use now. The program keeps the values of the file that it is given, as before, and names them. Only words changed, so there is no test.
