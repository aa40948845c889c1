# Leads about the store

What became of those leads from the tests of buckets and of the operator's tools that have no page of their own. All but the second are judged by reading.

| Lead | Verdict |
|---|---|
| `store check` does not name a missing `.table` or `pages.directory` | No loss. Both only save time. A map that was imported to a folder and then moved to a bucket never had tables, so naming them would refuse a whole copy. Damaged ones are named. |
| A key with a blank cannot be imported | Mended with S208, and tested. |
| Back on 0.3.0, a pending import with `--overwrite` fails with an untrue reason | Since [S202](bugs/upgrades/s202-pending-fill.md), 0.3.0 runs no import that a later release accepted. |
| `init --renew` loses edits by hand | Those of the store's settings are kept or refused since S107. Those of `worker.json` are kept since [R501](bugs/nodes/r501-renewed-workers-file.md). |
| A full store no longer empties itself | [That stays](bugs/requests/s311-store-without-writes.md), as the alternative loses data. |
| An import that runs again after a restore keeps its version | Not reproduced, and not mended. If its URL has other cells by then, a browser may show the earlier pictures for a day. |
