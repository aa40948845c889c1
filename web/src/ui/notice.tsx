import { createContext, type ComponentChildren } from "preact";
import { useContext, useEffect, useRef } from "preact/hooks";
import { session } from "../api/client";
import type { CensusRequest } from "../api/types";

interface NoticeProps {
  kind: "problem" | "warning" | "empty";
  title?: string;
  children: ComponentChildren;
}

export function Notice({ kind, title, children }: NoticeProps) {
  return (
    <div class={`notice ${kind}`} role={kind === "problem" ? "alert" : undefined}>
      {title && <h3>{title}</h3>}
      {typeof children === "string" ? <Sentence text={children} /> : children}
    </div>
  );
}

const FIELDS: Record<string, string> = {
  band: "Band",
  nodata: "No-data",
  fill: "Fill",
  window: "Area",
  bbox: "Area",
  reclass: "Classes",
  group: "Classes",
  legend: "Edit the legend",
  regions: "Regions",
  "region-field": "Named by",
  grid: "Grid",
  radii: "Radii",
  metrics: "Metrics",
  radius: "Search radius",
  gap: "Join patches across gaps",
  "invalid skip": "Skip invalid regions",
  "map-units": "Map units",
  "edge-depth": "Core areas",
  "count-boundary": "Count the landscape's boundary as edge",
  patches: "Keep a table of every patch",
};

/** Options without a field, which a message's advice can set. */
const REMEDIES: Record<string, CensusRequest> = {
  "--map-units": { map_units: true },
  "--invalid skip": { invalid: "skip" },
};

/** What changes the form around a message, if there is one. */
export const FormChange = createContext<((fields: CensusRequest) => void) | undefined>(undefined);

/** The server marks commands with backticks, and names options as the command line does. */
function Sentence({ text }: { text: string }) {
  const change = useContext(FormChange);
  const pieces = text
    .replace(
      /submit (it as )?a job(, with .*|\.)/,
      session.canOnlyQuery ? "ask for less." : "keep it as a job.",
    )
    .replaceAll("upload://", "")
    .split(/(`[^`]*`|(?<= )--(?:invalid skip|[a-z-]+))/);
  const inOurWords = (piece: string) => {
    if (piece.startsWith("`")) return <code>{piece.slice(1, -1)}</code>;
    const name = piece.slice(2);
    const words = Object.hasOwn(FIELDS, name) ? FIELDS[name] : name.replaceAll("-", " ");
    if (!change || !REMEDIES[piece]) return `“${words}”`;
    return <button onClick={() => change(REMEDIES[piece])}>{words}</button>;
  };
  return <>{pieces.map((piece, i) => (i % 2 ? inOurWords(piece) : piece))}</>;
}

export function Problem({ error, title }: { error?: Error; title?: string }) {
  if (!error) return null;
  return (
    <Notice kind="problem" title={title}>
      {error.message}
    </Notice>
  );
}

/** For the answer to something that the reader has just done, which must not lie out of sight. */
export function Refused({ error, children }: { error?: Error; children?: ComponentChildren }) {
  const place = useRef<HTMLDivElement>(null);
  useEffect(() => void place.current?.scrollIntoView({ block: "nearest" }), [error]);
  if (!error) return null;
  return (
    <div ref={place} class="refused">
      <Problem error={error} />
      {children}
    </div>
  );
}

/** Stands in for a view until what it needs has come. */
export function Awaiting({ error }: { error?: Error }) {
  return (
    <div class="page">{error ? <Problem error={error} /> : <p class="loading">Loading…</p>}</div>
  );
}
