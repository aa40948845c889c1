# S19: the lines of `cluster up` ran a part of the folder's name

Found by an outside reviewer of 0.2.0.

**How it showed.** With a folder named `ann'$(touch ran)'s`, `eval` ran the command. With `ann's survey`, it set no token.

**Cause.** Paths were put between apostrophes without escaping their own.

**Fix.** The paths and the servers go through `shell_word`.

**Tests.** `test_s19_` in `tests/regressions`.

**Cost.** None.

**Second reader.** A folder with both kinds of quotation marks, backticks, a backslash and a line break ran nothing, and the client signed in.
