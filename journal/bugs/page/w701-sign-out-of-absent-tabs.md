# W701, W702: A sign-out missed a tab that was away, and Back showed the last user's form

**Found by** trying the page of 0.4.0 as a user would.

**How it showed.** A tab that was on another site during the sign-out came back signed in, also as an admin. After another user had signed in,
Back counted the first user's drawn place and groups afresh.

**Cause.** The fix of [W103](w103-other-tabs.md) only broadcast the sign-out. A tab that is away hears nothing, and keeps its token in a storage that no other tab can reach.
The same holds for the addresses in its history.

**Fix.** Each sign-in has a record in the browser's storage, and signing out removes all of that user's (`web/src/api/session.ts`). A tab's token names its record, and so does
each entry of its history. Without the record the token is dropped at the next load. An entry whose record is gone, or is another user's, becomes the list of maps before any view reads it.
A refused token keeps its record, so that its user gets the form back with a new token.

| Other way | Why not |
|---|---|
| Keep the time of the last sign-out | It trusts the clock, leaves something behind for ever, and clearing the storage brings the absent tabs back. |
| One record for each user | The name is known only once the cluster has answered, and a tab can leave before that. |
| Revoke the token | Scripts use the same token. |
| A cookie and sessions in the ledger | It adds a write to each sign-in and the risk of forged requests, and does nothing about the history. |

**Tests.** `web/tests/sign_out.spec.ts`, with and without the browser's cache of pages.

**Cost.** A tab that is closed without signing out leaves a record of about 40 bytes with the user's name. A page cannot delete from the browser's own list of visited addresses.
