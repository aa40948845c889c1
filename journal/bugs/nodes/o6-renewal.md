# O6: renewing the credentials undid every edited setting

Found by a tester of the operator's procedures.

**How it showed.** An operator had raised `result_expiry_seconds` in her files. After the documented renewal it was back at its first value, and her results were deleted.

**Cause.** `init --cluster-id` writes whole files from its options alone.

**Fix.** The manual now uses `init --renew FILE`, which takes the id and the settings from a file in use, and refuses another store. `--cluster-id` stays for files that are lost, and says what it lacks.

**Test.** `test_o6_renewing_the_credentials_keeps_the_settings_in_use`.

**Cost.** One more option. Only one node's file is read, so settings that differ between nodes must be edited again.

**Second reader.** A setting that the first `init` gave with `--set` is still put back by "the same options", and so are an edited folder and port (R24).
