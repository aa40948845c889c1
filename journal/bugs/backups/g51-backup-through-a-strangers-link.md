# G51: a backup followed a stranger's link

Found by a tester of the fix of O57, which had caused it.

**How it showed.** If another user had made `/tmp/ledger.db` a link, `ledger backup /tmp/ledger.db` replaced its target. Where the kernel refused to follow the link, that did not even need `--overwrite`.

**Cause.** The command read the link itself, which the kernel always allows, and took a failure to follow it for an absent file.

**Fix.** It follows only the user's own links and root's, and refuses any other. `--overwrite` is asked for the file that would be replaced.

**Test.** `test_g51_` in `tests/regressions/outputs/test_users_own_files.py`. A mount with `nosymfollow` was tried by hand.

**Cost.** A trusted colleague's link is refused too, and its target must be named.

**Attacked.** The tester's three cases pass.
