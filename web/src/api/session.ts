// Who is signed in. A tab keeps the token that it began with, so it never shows one user's name
// while it sends another's token.

const TOKEN_KEY = "patchcensus-token";
const otherTabs = new BroadcastChannel("patchcensus-signed-out");

let token = sessionStorage.getItem(TOKEN_KEY) ?? localStorage.getItem(TOKEN_KEY);

export const session = {
  user: "",
  /** If so, the page offers nothing that needs a job or changes the cluster. */
  canOnlyQuery: false,
  token: () => token,
  begin(given: string, remember: boolean) {
    token = given;
    if (remember && localStorage.getItem(TOKEN_KEY) !== given) forgetRemembered();
    (remember ? localStorage : sessionStorage).setItem(TOKEN_KEY, given);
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
    dispatchEvent(new CustomEvent("signedout", { detail: reason }));
  },
  /** In all of this user's tabs. */
  signOut() {
    otherTabs.postMessage({ token, user: session.user });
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

/** The address holds the form, which may name what only this user may see. */
function leave() {
  session.end();
  location.replace("#/");
}

otherTabs.onmessage = ({ data }) => {
  if (token && (data.token === token || (data.user && data.user === session.user))) leave();
};

// A page that the browser has kept for its Back button hears no messages.
addEventListener("pageshow", ({ persisted }) => {
  const isStored = [sessionStorage, localStorage].some((each) => each.getItem(TOKEN_KEY) === token);
  if (persisted && !isStored) leave();
});
