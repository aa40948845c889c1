# W103: After Sign out, another tab still showed a private result

**Found by** the independent test of the page.

**How it showed.** The second tab kept the result and the first user's name, while it sent the next user's token.

**Cause.** Each request read the token from the browser's storage anew, and signing out told only its own tab.

**Fix.** A tab keeps the token that it began with (`api/session.ts`). Signing out tells all tabs over a `BroadcastChannel`. Each tab of that user forgets its token, its view and the form in its address.
A token that is refused ends only its own tab, and keeps the address, so that nothing drawn is lost.

**Other ways.** The `storage` event misses tabs whose token is in their own storage.

**Test.** `web/tests/sign_out.spec.ts`.

**Cost.** None. Earlier entries of the browser's history still hold their forms, since a page cannot delete those.
