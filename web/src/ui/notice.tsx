import type { ComponentChildren } from "preact";

interface NoticeProps {
  kind: "problem" | "warning" | "empty";
  title?: string;
  children: ComponentChildren;
}

export function Notice({ kind, title, children }: NoticeProps) {
  return (
    <div class={`notice ${kind}`} role={kind === "problem" ? "alert" : undefined}>
      {title && <h3>{title}</h3>}
      {typeof children === "string" ? inOurWords(children) : children}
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
  "edge-depth": "Core areas",
  "count-boundary": "Count the landscape's boundary as edge",
  patches: "Keep a table of every patch",
};

/** The server names options as the command line does. Those with a field here get its name. */
function inOurWords(sentence: string): string {
  return sentence
    .replace(/(?<= )--([a-z-]+)/g, (flag, name) =>
      Object.hasOwn(FIELDS, name) ? `“${FIELDS[name]}”` : flag,
    )
    .replace(/submit it as a job, with .*/, "keep it as a job.")
    .replaceAll("upload://", "");
}

/** The server's sentence says what to do, and marks commands with backticks. */
export function Problem({ error, title }: { error?: Error; title?: string }) {
  if (!error) return null;
  return (
    <Notice kind="problem" title={title}>
      {inOurWords(error.message)
        .split("`")
        .map((text, i) => (i % 2 ? <code>{text}</code> : text))}
    </Notice>
  );
}

/** Stands in for a view until what it needs has come. */
export function Awaiting({ error }: { error?: Error }) {
  return (
    <div class="page">{error ? <Problem error={error} /> : <p class="loading">Loading…</p>}</div>
  );
}
