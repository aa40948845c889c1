// A traced patch's metrics come from the cluster, so that the page defines none of its own.
import { query } from "../api/query";
import type { CensusRequest, Rect } from "../api/types";
import { requestFor } from "../form/request";
import type { Plane } from "../map/plane";
import { layerOf } from "../regions/layer";
import type { Cell, Trace } from "./trace";

/** A row of the patch table, by the names of its columns. */
export type PatchRow = Record<string, number | null>;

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

async function patchTable(
  plane: Plane,
  request: CensusRequest,
  which: CensusRequest,
  signal: AbortSignal,
) {
  const run = async (patch_metrics: string[]) => {
    const { answer } = await query(
      plane.map,
      {
        ...requestFor("patch", request).request,
        ...((request.window || which.window) && { bbox: undefined }),
        ...{ metrics: ["np"], patches: true, patch_metrics },
        ...which,
      },
      signal,
    );
    return rowsOf(answer.patches_csv!);
  };
  // A metric whose sizes the projection spoils is refused, but the patch still has its others.
  return run(["shape", "frac", "para", ...(request.edge_depth ? ["cai"] : [])]).catch(
    (error: Error) => {
      if (error.message.includes("This costs as much"))
        throw new Error(
          "This patch is too large to measure here; a job's table of every patch has it.",
        );
      if (!error.message.includes("projection distorts")) throw error;
      return run(["shape"]);
    },
  );
}

/** The page can repeat only some such changes, so the cluster must say whether a trace is right. */
export function changesCells({ burn, edits, barriers, mask, mmu }: CensusRequest): boolean {
  return !!(burn || edits || barriers || mask || mmu);
}

export function isTraceOf(row: PatchRow, { cells, first }: Trace): boolean {
  return row.cells === cells && row.col === first[0] && row.row === first[1];
}

/** If the cluster finds the traced patch in its surroundings, the rest of the map is not read. */
export async function measureAt(
  [col, row]: Cell,
  trace: Trace | undefined,
  plane: Plane,
  request: CensusRequest,
  signal: AbortSignal,
) {
  const [left, top, cols, rows] = request.window ?? plane.whole;
  if (col < left || row < top || col >= left + cols || row >= top + rows) return undefined;
  const coordinates = plane.positionOf(plane.pointAt(col + 0.5, row + 0.5));
  const { file } = layerOf(
    "",
    [{ type: "Feature", properties: { name: "here" }, geometry: { type: "Point", coordinates } }],
    "map",
  );
  const within = async (window?: Rect) =>
    (await patchTable(plane, request, { at: file, window }, signal)).find(({ cells }) => cells);
  if (!trace) return (await within([col, row, 1, 1])) && within(request.window);
  if (trace.whole) {
    const near = await within(surroundings(trace, request.window ?? plane.whole));
    if (!near || (isTraceOf(near, trace) && near.class === trace.code)) return near;
  }
  return within(request.window);
}

/**
 * Takes a census of just enough of the map, and keeps only patches that are as large as the trace.
 * If the trace is not whole and several are, it is unknown which one it belongs to.
 * Null if its cells are in no patch, as when a legend leaves them out.
 */
export async function measure(
  trace: Trace,
  plane: Plane,
  request: CensusRequest,
  signal: AbortSignal,
): Promise<PatchRow | null | undefined> {
  const area = request.window ?? plane.whole;
  const window = trace.whole ? surroundings(trace, area) : area;
  const rows = await patchTable(
    plane,
    request,
    { window, patch_classes: [trace.code], min_cells: trace.cells },
    signal,
  );
  const found = rows.find((row) => (trace.whole ? isTraceOf(row, trace) : rows.length === 1));
  if (found) return found;
  const there = await patchTable(plane, request, { window: [...trace.first, 1, 1] }, signal);
  if (there.length === 0) return null;
  if (!trace.whole) return undefined;
  throw new Error("The outline and the census disagree on this patch; please report this bug.");
}
