// A traced patch's metrics come from the cluster, so that the page defines none of its own.
import { finished, jobPath, send, submit } from "../api/client";
import type { CensusRequest, Rect } from "../api/types";
import type { Plane } from "../map/plane";
import type { Trace } from "./trace";

/** A row of the patch table, by the names of its columns. */
export type PatchRow = Record<string, number | null>;

const NOT_FOR_ONE_PATCH = Object.fromEntries(
  "bbox regions region region_field radii grid medians labels polygons links geoparquet min_area"
    .split(" ")
    .map((name) => [name, undefined]),
);

/** The patch's box and the cells that touch it, within the area. */
function surroundings({ box }: Trace, area: Rect): Rect {
  const start = [0, 1].map((i) => Math.max(area[i], box[i] - 1));
  const end = [0, 1].map((i) => Math.min(area[i] + area[i + 2], box[i] + box[i + 2] + 1));
  return [start[0], start[1], end[0] - start[0], end[1] - start[1]];
}

function rowsOf(csv: string): PatchRow[] {
  const [names, ...lines] = csv
    .trim()
    .split("\n")
    .map((line) => line.split(","));
  const value = (text: string) => (isNaN(parseFloat(text)) ? null : parseFloat(text));
  return lines.map((line) => Object.fromEntries(names.map((name, i) => [name, value(line[i])])));
}

/**
 * Takes a census of just enough of the map, and keeps only patches that are as large as the trace.
 * If the trace is not whole and several are, it is unknown which one it belongs to.
 */
export async function measure(
  trace: Trace,
  plane: Plane,
  request: CensusRequest,
  signal: AbortSignal,
): Promise<PatchRow | undefined> {
  const area = request.window ?? plane.whole;
  const run = async (patch_metrics: string[]) => {
    const job = await submit(plane.map.name, {
      ...request,
      ...NOT_FOR_ONE_PATCH,
      window: trace.whole ? surroundings(trace, area) : area,
      metrics: ["np"],
      patches: true,
      patch_metrics,
      patch_classes: [trace.code],
      min_cells: trace.cells,
    });
    plane.checkVersionOf(job);
    await finished(job, signal);
    return job;
  };
  // A metric whose sizes the projection spoils is refused, but the patch still has its others.
  const job = await run(["shape", "frac", "para", ...(request.edge_depth ? ["cai"] : [])]).catch(
    (error: Error) => {
      if (!error.message.includes("projection distorts")) throw error;
      return run(["shape"]);
    },
  );
  const rows = rowsOf(await (await send(`${jobPath(job.id)}/patches`, { signal })).text());
  if (!trace.whole) return rows.length === 1 ? rows[0] : undefined;
  const found = rows.find(({ col, row }) => col === trace.first[0] && row === trace.first[1]);
  if (found?.cells === trace.cells) return found;
  throw new Error("The outline and the census disagree on this patch; please report this bug.");
}
