import { jobPath, send, session } from "../api/client";
import type { Census, Layers, Result } from "../api/types";
import { Section } from "../ui/controls";
import { csvField } from "../ui/csv";
import { Problem } from "../ui/notice";
import { useAction } from "../ui/use_action";
import { hasOwnMap } from "./analysis";
import { transitionsTable } from "./change";
import { layerOf } from "./use_job";
import type { Shown } from "./use_live_census";

// A download that needs a token passes through the browser's memory.
const MAX_BYTES = 500e6;
const BYTES_PER_ROW = 40;

export function save(name: string, content: Blob) {
  const link = Object.assign(document.createElement("a"), {
    href: URL.createObjectURL(content),
    download: name,
  });
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}

function tidyRows({ classes = [], landscape }: Census, layer: string, ending = ""): string {
  const rows = (level: string, code: number | "NA", metrics: object) =>
    Object.entries(metrics).map(
      ([name, value]) => `${layer},${level},${code},NA,${name},${value ?? "NA"}${ending}\n`,
    );
  return [
    ...classes.flatMap((each) => rows("class", each.class, each.metrics)),
    ...rows("landscape", "NA", landscape.metrics),
  ].join("");
}

/** landscapemetrics' tidy table, as `--format csv` prints it. */
function tidyTable(layers: [name: string, Result][]): Blob {
  const rows = layers.flatMap(([layer, result]) =>
    result.regions
      ? result.regions.map((each) => tidyRows(each, layer, `,${csvField(each.region)}`))
      : tidyRows(result, layer),
  );
  const ending = layers[0][1].regions ? ",region" : "";
  return new Blob([`layer,level,class,id,metric,value${ending}\n`, ...rows]);
}

async function largeFile(id: string, output: string, extension: string): Promise<Blob> {
  const fileName = `${output}.${extension}`;
  const response = await send(`${jobPath(id)}/outputs/${fileName}`);
  const instead = `use \`patchcensus download ${id} ${output} ${fileName}\``;
  const header = (name: string) => Number(response.headers.get(name));
  if ((header("File-Bytes") || BYTES_PER_ROW * header("Patch-Count")) > MAX_BYTES) {
    await response.body?.cancel();
    throw new Error(`That file is too large for a browser to fetch; ${instead}.`);
  }
  return wholeBody(response, instead);
}

async function countLines(content: Blob): Promise<number> {
  let lines = 0;
  const reader = content.stream().getReader();
  for (let piece; (piece = (await reader.read()).value);) {
    for (let at = -1; (at = piece.indexOf(10, at + 1)) >= 0;) ++lines;
  }
  return lines;
}

/** Behind a proxy, an answer that broke off may just end. Its headers say how long it is. */
async function isWhole(content: Blob, headers: Headers): Promise<boolean> {
  const bytes = headers.get("File-Bytes");
  const rows = headers.get("Patch-Count");
  if (bytes) return content.size === Number(bytes);
  if (rows) return (await countLines(content)) === Number(rows) + 1;
  // A small result has neither, and nor has an answer that broke off within its head.
  return new Response(content).json().then(
    () => true,
    () => false,
  );
}

async function wholeBody(response: Response, instead: string): Promise<Blob> {
  const content = await response.blob().catch(() => undefined);
  if (content && (await isWhole(content, response.headers))) return content;
  throw new Error(`The file was cut short, so nothing was saved; try again, or ${instead}.`);
}

export function Downloads({ asked, result, text, all }: Shown & { all?: Layers }) {
  const { id = "" } = asked;
  const action = useAction();
  const raster = hasOwnMap(asked) ? asked.kind : asked.request.labels && "labels";
  const button = (text: string, ending: string, content: () => Promise<Blob>) => (
    <button
      disabled={action.busy}
      onClick={() =>
        action.run(async () => save(`${asked.raster}-${id || "census"}${ending}`, await content()))
      }
    >
      {text}
    </button>
  );
  return (
    <Section title="Downloads">
      <p class="actions">
        {["census", "density"].includes(asked.kind) &&
          !asked.request.region_table &&
          button("Metrics (CSV)", ".csv", async () =>
            tidyTable(
              all?.layers.map(({ layer }, i) => [layer, layerOf(all, i)]) ?? [["1", result]],
            ),
          )}
        {asked.kind === "change" &&
          button("Transitions (CSV)", ".csv", async () => transitionsTable(result))}
        {button("Everything (JSON)", ".json", async () =>
          text
            ? new Blob([text])
            : wholeBody(await send(`${jobPath(id)}/result`), `use \`patchcensus result ${id}\``),
        )}
        {asked.request.patches &&
          button("Every patch (CSV)", "-patches.csv", () => largeFile(id, "patches", "csv"))}
        {asked.request.patches &&
          button("Every patch (Parquet)", "-patches.parquet", () =>
            largeFile(id, "patches", "parquet"),
          )}
        {asked.request.polygons &&
          button("Outlines (GeoParquet)", "-polygons.parquet", () =>
            largeFile(id, "polygons", "parquet"),
          )}
        {asked.request.region_table &&
          button("Every region (Parquet)", "-regions.parquet", () =>
            largeFile(id, "region_table", "parquet"),
          )}
        {asked.request.links &&
          button("Links (Parquet)", "-links.parquet", () => largeFile(id, "links", "parquet"))}
        {asked.request.labels &&
          button("Labelled map (GeoTIFF)", ".tif", () => largeFile(id, "labels", "tif"))}
        {"fates" in result &&
          button("Every patch's fate (CSV)", "-fates.csv", () => largeFile(id, "fates", "csv"))}
        {hasOwnMap(asked) &&
          button("Map (GeoTIFF)", ".tif", () => largeFile(id, asked.kind, "tif"))}
        {raster && button("Its style for QGIS", ".qml", () => largeFile(id, raster, "qml"))}
      </p>
      {asked.kind === "census" &&
        !asked.request.patches &&
        !asked.request.region_table &&
        !session.canOnlyQuery && (
          <p class="meaning">
            For a row for each patch, keep a job with “Keep a table of every patch”.
          </p>
        )}
      <Problem error={action.error} />
    </Section>
  );
}
