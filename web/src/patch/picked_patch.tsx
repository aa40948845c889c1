// The patch that the reader has clicked: its outline on the map, and a card with its metrics.
import type MapBrowserEvent from "ol/MapBrowserEvent";
import type { ComponentChildren } from "preact";
import { useEffect } from "preact/hooks";
import { checkSameInputs, keyOfInputs, type Used } from "../api/named_inputs";
import type { CensusRequest, Rect } from "../api/types";
import { requestFor } from "../form/request";
import type { Groups } from "../map/classes";
import { useSurface } from "../map/map_view";
import { Pin } from "../map/overlays";
import type { Plane } from "../map/plane";
import { lacksItsShapes } from "../result/drawn_for_jobs";
import { keyOf } from "../result/use_live_census";
import { ClassLabel } from "../result/report";
import { count, number } from "../ui/format";
import { Problem } from "../ui/notice";
import { useFollowing } from "../ui/use_following";
import { useLoad } from "../ui/use_load";
import { changesCells, isTraceOf, measure, measureAt, type PatchRow } from "./measure";
import { PatchOutline } from "./outline";
import { sketchesOf } from "./sketch_cells";
import { Trace, type Cell } from "./trace";

/** A patch is picked by any of its cells, so the choice survives a change of the classes. */
export interface Pick {
  cell: Cell;
  /** Whether the map should move to the patch. */
  fly?: boolean;
}

/** The map moves once for each pick, and not whenever a change of the form traces it anew. */
const flownTo = new WeakSet<Pick>();

const CARD_PIXELS = 260;

const COLUMNS: [column: string, title: string, unit?: string][] = [
  ["area_ha", "Area", "ha"],
  ["perimeter_m", "Perimeter", "m"],
  ["cells", "Cells"],
  ["para", "Perimeter over area", "m/ha"],
  ["shape", "Shape index"],
  ["frac", "Fractal dimension"],
  ["core_ha", "Core area", "ha"],
  ["cai", "Share that is core", "%"],
  ["cores", "Separate cores"],
];

function Metrics({ row, request }: { row: PatchRow; request: CensusRequest }) {
  const units: Record<string, string> =
    request.convention === "landscapemetrics" ? { para: "m/m²" } : {};
  return (
    <table>
      {COLUMNS.filter(([column]) => typeof row[column] === "number").map(
        ([column, title, unit]) => (
          <tr>
            <th scope="row">{title}</th>
            <td class="number" title={`${column}: ${row[column]}`}>
              {number(row[column])} <small>{units[column] ?? unit}</small>
            </td>
          </tr>
        ),
      )}
    </table>
  );
}

/** Whether the box touches a side of the window, beyond which the map goes on. */
function touchesWindow(box: Rect, window: Rect, { whole, layout }: Plane): boolean {
  return [0, 1].some((i) => {
    const end = window[i] + window[i + 2];
    const goesRound = i === 0 && layout.wraps && window[2] < whole[2];
    return (
      (box[i] === window[i] && (goesRound || window[i] > 0)) ||
      (box[i] + box[i + 2] === end && (goesRound || end < whole[i + 2]))
    );
  });
}

interface PickedPatchProps {
  pick: Pick;
  request: CensusRequest;
  groups: Groups;
  /** The result in sight. */
  beside?: Used;
  onClose: () => void;
}

function Card({
  pick,
  groups,
  code,
  isGivenUp,
  onClose,
  children,
}: PickedPatchProps & { code?: number | null; isGivenUp: boolean; children: ComponentChildren }) {
  return (
    <>
      <Pin cell={pick.cell} />
      <aside class="patch-card" aria-label="The patch">
        <div class="heading">
          <h3>
            {typeof code === "number" ? (
              <ClassLabel group={groups.of(code)} />
            ) : isGivenUp ? (
              "The patch"
            ) : (
              "Following the patch…"
            )}
          </h3>
          <button class="plain" aria-label="Close" onClick={onClose}>
            ✕
          </button>
        </div>
        {children}
      </aside>
    </>
  );
}

/** Both are undefined, once it is settled, if no patch lies there. */
function usePatch({ pick, request, groups, beside }: PickedPatchProps, plane: Plane) {
  const { window: area = plane.whole, connectivity = 8 } = request;
  const sketches = sketchesOf(request, plane);
  const codes = groups.ofClass.map((each) => each?.code);
  const key = JSON.stringify([plane.map.version, pick, area, connectivity, codes, sketches]);
  const traced = useLoad(key, async (signal) => ({
    trace: await Trace.from(pick.cell, { plane, groups, area, connectivity, sketches }, signal),
  }));
  const trace = traced.value?.trace;
  const { edge_depth, convention, map_units, legend } = request;
  const isChanged = changesCells(request);
  const measured = useFollowing(
    key +
      (isChanged
        ? keyOf(request) + !!traced.value + keyOfInputs(beside)
        : JSON.stringify([!!trace, edge_depth, convention, map_units, legend])),
    async (signal) => {
      if (!traced.value || lacksItsShapes(request)) return undefined;
      if (!isChanged) return trace && { row: await measure(trace, plane, request, signal) };
      const row = await measureAt(pick.cell, trace, plane, request, signal);
      await checkSameInputs(requestFor("patch", request).request, beside);
      return { row };
    },
  );
  const row = measured.value?.row;
  return {
    trace: (isChanged ? row && trace && isTraceOf(row, trace) : row !== null) ? trace : undefined,
    row,
    isSettled: !!traced.value && (!isChanged || !!measured.value),
    isMeasured: !!measured.value,
    error: traced.error ?? measured.error,
  };
}

export function PickedPatch(props: PickedPatchProps) {
  const { pick, request, onClose } = props;
  const { map, plane, flyTo } = useSurface();
  const { trace, row, isSettled, isMeasured, error } = usePatch(props, plane);
  const area = request.window ?? plane.whole;
  const show = () =>
    trace && flyTo(plane.extentOf(trace.box), Math.min(CARD_PIXELS, map.getSize()![1] / 3));
  useEffect(() => {
    if (isSettled && !trace && !row) onClose();
    if (!pick.fly || !trace || flownTo.has(pick)) return;
    flownTo.add(pick);
    show();
  }, [isSettled, trace]);
  // What could not be traced may reach any side.
  const isCut = !!trace && touchesWindow(trace.whole ? trace.box : area, area, plane);
  return (
    <>
      {trace && <PatchOutline trace={trace} />}
      <Card
        {...props}
        code={row?.class ?? trace?.code}
        isGivenUp={!!error || lacksItsShapes(request)}
      >
        {lacksItsShapes(request) && (
          <p class="muted">
            A job does not keep its roads and edits, so this patch cannot be measured again. Its row
            is in the job's table of patches, if it has one.
          </p>
        )}
        {isCut && (
          <p>
            <strong>Only the part inside the window.</strong> The patch may go on beyond the
            window's edge.
          </p>
        )}
        {row && <Metrics row={row} request={request} />}
        {trace && !isMeasured && !error && <p class="loading">Measuring…</p>}
        {row && !trace && (
          <p class="muted">
            This is the patch after the changes
            {request.window && ", as far as it lies in the window"}. It has no outline.
          </p>
        )}
        {trace && !trace.whole && (
          <p class="muted">
            This patch is too large to outline in full. The outline holds{" "}
            {count(trace.cells, "cell")} of it.
          </p>
        )}
        {(trace || row) && (request.grid || request.region_field) && (
          <p class="muted">
            {isCut
              ? "The regions do not cut it further."
              : "This is the whole patch, before the regions cut it."}
          </p>
        )}
        {trace && (
          <p class="heading muted">
            <span title="Its first cell, which names it in the table of patches">
              {row && `Row ${row.row}, column ${row.col}`}
            </span>
            <button class="plain" onClick={show}>
              Zoom to it
            </button>
          </p>
        )}
        <Problem error={error} />
      </Card>
    </>
  );
}

export function PatchPicker({ onPick }: { onPick: (pick: Pick) => void }) {
  const { map, plane } = useSurface();
  useEffect(() => {
    const pick = ({ coordinate }: MapBrowserEvent) =>
      onPick({ cell: plane.cellAt(coordinate).map(Math.floor) as Cell });
    map.on("singleclick", pick);
    return () => map.un("singleclick", pick);
  }, [onPick]);
  return null;
}
