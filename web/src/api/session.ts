// Who is signed in. A tab keeps the token that it began with, so it never shows one user's name
// while it sends another's token.
//
// A tab that is away hears no message, and no other tab can reach its storage or its history. So
// each sign-in has a record in the browser's storage, which signing out removes. A tab's token, and
// each address in its history, count only while the record that they name is there.

const TOKEN_KEY = "patchcensus-token";
const ID_KEY = "patchcensus-sign-in";
/** With a sign-in's id. It holds the user's name, or nothing until the cluster has told that. */
const RECORD = "signed-in-";
const otherTabs = new BroadcastChannel("patchcensus-signed-out");

let token: string | null = null;
let id = "";

export const session = {
  user: "",
  /** If so, the page offers nothing that needs a job or changes the cluster. */
  canOnlyQuery: false,
  token: () => token,
  begin(given: string, remember: boolean) {
    token = given;
    id = crypto.getRandomValues(new Uint32Array(2)).join("-");
    if (remember && localStorage.getItem(TOKEN_KEY) !== given) forgetRemembered();
    const storage = remember ? localStorage : sessionStorage;
    localStorage.setItem(RECORD + id, "");
    storage.setItem(ID_KEY, id);
    storage.setItem(TOKEN_KEY, given);
  },
  /** Call it before any view reads the address. */
  identify(user: string) {
    if (!token) return;
    if (userOf(id) === null) return leave();
    session.user = user;
    localStorage.setItem(RECORD + id, user);
    claimAddress();
  },
  /** Beside the token, and no longer than that. It is not kept if the storage is full. */
  keep(key: string, text: string) {
    for (const storage of ownStorages()) {
      try {
        return storage.setItem(key, text);
      } catch {
        continue;
      }
    }
  },
  kept(key: string) {
    return ownStorages()
      .map((each) => each.getItem(key))
      .find((text) => text !== null);
  },
  /** For a token that was refused. The address stays, so that a new token leads back to the form. */
  end(reason = "") {
    if (localStorage.getItem(TOKEN_KEY) === token) forgetRemembered();
    sessionStorage.clear();
    token = null;
    session.user = "";
    dispatchEvent(new CustomEvent("signedout", { detail: reason }));
  },
  /** In all of this user's tabs. */
  signOut() {
    const user = userOf(id) ?? session.user;
    otherTabs.postMessage({ token, user });
    for (const [key, owner] of Object.entries(localStorage)) {
      if (key.startsWith(RECORD) && [user, ""].includes(owner)) localStorage.removeItem(key);
    }
    forgetRemembered();
    leave();
  },
};

function ownStorages(): Storage[] {
  if (!token) return [];
  return localStorage.getItem(TOKEN_KEY) === token
    ? [localStorage, sessionStorage]
    : [sessionStorage];
}

function forgetRemembered() {
  for (const key of Object.keys(localStorage)) {
    if (key.startsWith("patchcensus-")) localStorage.removeItem(key);
  }
}

/** Null once that sign-in has ended. */
function userOf(signIn: string): string | null {
  return localStorage.getItem(RECORD + signIn);
}

/** The address holds the form, which may name what only one user may see. */
function claimAddress() {
  const owner = history.state?.signIn && userOf(history.state.signIn);
  const isAnothers = owner === null || (!!owner && !!session.user && owner !== session.user);
  if (isAnothers) history.replaceState(null, "", "#/");
  if (session.user) history.replaceState({ signIn: id }, "");
  if (isAnothers) dispatchEvent(new Event("hashchange"));
}

function leave() {
  localStorage.removeItem(RECORD + id);
  session.end();
  history.replaceState(null, "", "#/");
}

function resume() {
  const storage = [sessionStorage, localStorage].find((each) => each.getItem(TOKEN_KEY) !== null);
  if (!storage) return;
  token = storage.getItem(TOKEN_KEY)!;
  id = storage.getItem(ID_KEY) ?? "";
  if (!id) session.begin(token, storage === localStorage);
  else if (userOf(id) === null) session.end();
}

resume();
claimAddress();
addEventListener("hashchange", claimAddress); // It comes before the views' listener.

otherTabs.onmessage = ({ data }) => {
  if (token && (data.token === token || (data.user && data.user === session.user))) leave();
};

// A page that the browser has kept for its Back button. Its tab may by now have another user.
addEventListener("pageshow", ({ persisted }) => {
  const isStored = [sessionStorage, localStorage].some((each) => each.getItem(TOKEN_KEY) === token);
  if (!persisted || !token || (isStored && userOf(id) !== null)) return;
  document.body.style.display = "none";
  location.reload();
});
