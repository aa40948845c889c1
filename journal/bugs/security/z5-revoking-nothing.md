# Z5: revoking a token that did not exist could succeed

Found by a tester of the operator's procedures.

**How it showed.** On a slow store, `tokens revoke ann` ended with 0, though that is a name and no id. Her token stayed valid.

**Cause.** After a first try without an answer, "not found" was taken to mean that this try had deleted it.

**Fix.** That holds only for a token, an item of the trash or a result that the command has just seen.

**Tests.** `test_z5_*`.

**Cost.** One more request.

**Second reader.** Tried a name, a misspelt id, a token revoked twice and an unknown item of the trash, on a healthy store. Each was refused.
