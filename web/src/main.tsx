import "ol/ol.css";
import { render } from "preact";
import { useEffect, useErrorBoundary, useState } from "preact/hooks";
import { get, getCatalogue, session, signInByLink, type Catalogue } from "./api/client";
import type { Caller } from "./api/types";
import { href, param, setParams, useRoute } from "./route";
import "./styles/base.css";
import "./styles/controls.css";
import "./styles/map.css";
import "./styles/views.css";
import logo from "./ui/logo.svg";
import { Awaiting } from "./ui/notice";
import { useLoad } from "./ui/use_load";
import { CensusView } from "./views/census";
import { ClusterView } from "./views/cluster";
import { CompareView } from "./views/compare";
import { JobView } from "./views/job";
import { JobsView } from "./views/jobs";
import { MapsView } from "./views/maps";
import { SignIn } from "./views/sign_in";

function View({ route, catalogue }: { route: string[]; catalogue: Catalogue }) {
  const [place, first, second] = route;
  const [crash] = useErrorBoundary((error) => reportError(error));
  if (crash) {
    const sentence = `This view cannot be shown (${crash}); if a link led here, ask for it again.`;
    return <Awaiting error={new Error(sentence)} />;
  }
  if (session.canOnlyQuery && (place === "jobs" || place === "cluster"))
    return (
      <Awaiting error={new Error("Your token can only query; sign in as an analyst for this.")} />
    );
  if (place === "cluster") return <ClusterView jobId={first} />;
  if (place === "jobs" && second)
    return <CompareView ids={[first, second]} catalogue={catalogue} />;
  if (place === "jobs" && first) return <JobView id={first} catalogue={catalogue} />;
  if (place === "jobs") return <JobsView />;
  if (place === "maps" && first) return <CensusView name={first} catalogue={catalogue} />;
  return <MapsView />;
}

function SignedIn() {
  const { parts: route, visit } = useRoute();
  const { value, error } = useLoad("", async (signal) => {
    const both = await Promise.all([get<Caller>("/v1/me"), getCatalogue()]);
    if (!signal.aborted) session.identify(both[0].user);
    return both;
  });
  session.canOnlyQuery = value?.[0].role === "query";
  const link = (place: string, text: string) => (
    <a href={href(place)} aria-current={(route[0] || "maps") === place ? "page" : undefined}>
      {text}
    </a>
  );
  return (
    <>
      <header class="top">
        <a class="brand" href={href("maps")}>
          <img src={logo} alt="" />
          patchcensus
        </a>
        <nav>
          {link("maps", "Maps")}
          {value && !session.canOnlyQuery && link("jobs", "Jobs")}
          {value && !session.canOnlyQuery && link("cluster", "Cluster")}
        </nav>
        <span class="muted">{value?.[0].user}</span>
        <button class="plain" onClick={() => session.signOut()}>
          Sign out
        </button>
      </header>
      <main>
        {value ? (
          <View key={visit} route={route} catalogue={value[1]} />
        ) : (
          <Awaiting error={error} />
        )}
      </main>
    </>
  );
}

function App() {
  const [state, setState] = useState({ signedIn: session.token() !== null, reason: "" });
  useEffect(() => {
    addEventListener("signedout", (event) =>
      setState({ signedIn: false, reason: (event as CustomEvent<string>).detail }),
    );
  }, []);
  if (state.signedIn) return <SignedIn />;
  return <SignIn reason={state.reason} onToken={() => setState({ signedIn: true, reason: "" })} />;
}

// `patchcensus open` signs in by a link. The token must not stay in an address that gets shared.
const token = param("token");
if (token) setParams({ token: undefined });
const isLocal = ["127.0.0.1", "localhost"].includes(location.hostname);
const signingIn = token && isLocal ? signInByLink(token) : Promise.resolve();
signingIn.finally(() => render(<App />, document.body));
