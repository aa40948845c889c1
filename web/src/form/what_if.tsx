// Roads and plantings that the reader draws, and what they do to the metrics.
import type { Feature } from "geojson";
import type { Coordinate } from "ol/coordinate";
import { useMemo } from "preact/hooks";
import type { CensusRequest, RegionFile } from "../api/types";
import { stylesOf, type Groups } from "../map/classes";
import { useSurface } from "../map/map_view";
import { useShapes } from "../map/overlays";
import type { Plane } from "../map/plane";
import { shapesOf } from "../map/regions";
import { layerOf } from "../regions/layer";
import { noneIn } from "../result/absent_classes";
import { firstColumns, metricsIn } from "../result/metric_table";
import { PairTable } from "../result/pairs";
import type { Reading } from "../result/reading";
import { useQuery } from "../result/use_live_census";
import { Menu, Section } from "../ui/controls";
import { capital } from "../ui/format";
import { Problem } from "../ui/notice";
import { polygonOf } from "./drawn_place";
import type { EditorProps } from "./options";

const OPTIONS = ["barriers", "edits"] as const;
type Option = (typeof OPTIONS)[number];

/** Empty if the option names a set, or has shapes from elsewhere. */
export function sketchesIn(request: CensusRequest, option: string): Feature[] {
  const file = request[option as Option] as Partial<RegionFile> | undefined;
  const isOurs = OPTIONS.includes(option as Option) && file?.crs?.properties?.name === "map";
  return (isOurs && file.features) || [];
}

const allSketches = (request: CensusRequest) =>
  OPTIONS.flatMap((each) => sketchesIn(request, each));
const fileOf = (features: Feature[]) =>
  features.length > 0 ? layerOf("", features, "map").file : undefined;

/** A planting has a class, and a road has none. They are numbered in turn, for undoing. */
export function withSketch(
  request: CensusRequest,
  points: Coordinate[],
  plane: Plane,
  code?: number,
): CensusRequest {
  const option = code === undefined ? "barriers" : "edits";
  const sketch: Feature = {
    type: "Feature",
    id: Math.max(0, ...allSketches(request).map(({ id }) => Number(id) || 0)) + 1,
    properties: { class: code },
    geometry:
      code === undefined
        ? { type: "LineString", coordinates: points.map((each) => plane.positionOf(each)) }
        : polygonOf(points, plane),
  };
  return { [option]: fileOf([...sketchesIn(request, option), sketch]) };
}

function withoutLastSketch(request: CensusRequest): CensusRequest {
  const [road, planting] = OPTIONS.map((each) => Number(sketchesIn(request, each).at(-1)?.id ?? 0));
  const option =
    road > planting || sketchesIn(request, "edits").length === 0 ? "barriers" : "edits";
  return { [option]: fileOf(sketchesIn(request, option).slice(0, -1)) };
}

interface WhatIfEditorProps extends EditorProps {
  plane: Plane;
  onDraw: (code?: number) => void;
}

export function WhatIfEditor({ plane, request, change, onDraw }: WhatIfEditorProps) {
  const isFree = (option: Option) => !request[option] || sketchesIn(request, option).length > 0;
  const classes = stylesOf(plane, request).map((each): [number, string] => [
    each.class,
    each.name || `Class ${each.class}`,
  ]);
  return (
    <Section title="What if">
      <p class="actions">
        {isFree("barriers") && <button onClick={() => onDraw()}>Draw a road</button>}
        {isFree("edits") && (
          <Menu
            label="Plant"
            value={undefined}
            options={[[undefined, "Plant…"], ...classes]}
            onChange={onDraw}
          />
        )}
        <button
          disabled={allSketches(request).length === 0}
          onClick={() => change(withoutLastSketch(request))}
        >
          Undo
        </button>
      </p>
    </Section>
  );
}

export function Sketches({ request, groups }: { request: CensusRequest; groups: Groups }) {
  const { plane } = useSurface();
  const colours = groups.ofClass.map((group) => group?.colour ?? "white");
  const [roads, plantings] = useMemo(() => {
    const shapes = OPTIONS.map(
      (each) => shapesOf(layerOf("", sketchesIn(request, each), "map").file, plane) ?? [],
    );
    for (const shape of shapes[1]) {
      const index = plane.layout.classes.findIndex((each) => each.class === shape.get("class"));
      shape.set("fill", colours[index] ?? "white");
    }
    return shapes;
  }, [request.barriers, request.edits, colours.join()]);
  useShapes(
    { "fill-color": ["get", "fill"], "stroke-color": "white", "stroke-line-dash": [4, 4] },
    plantings,
  );
  useShapes(
    [
      { "stroke-color": "white", "stroke-width": 5 },
      { "stroke-color": "#14231c", "stroke-width": 3 },
    ],
    roads,
  );
  return null;
}

/** Of the class that the reader has picked, or else of the landscape. */
export function BeforeAndAfter({ request, reading }: { request: CensusRequest; reading: Reading }) {
  const unchanged = { ...request, edits: undefined, barriers: undefined, barrier_width: undefined };
  const { value, error } = useQuery(reading.plane!, unchanged, reading.job);
  const censuses = [value?.result, reading.result].map((result) =>
    result?.regions
      ? result.regions.find(({ region }) => region === reading.region?.region)
      : result,
  );
  const found = censuses.map((census) =>
    reading.code === undefined
      ? census?.landscape
      : census?.classes.find((each) => each.class === reading.code),
  );
  const subjects = censuses.map((census, i) => {
    const other = found[1 - i];
    return found[i] ?? (census && other && noneIn(census, other, reading.catalogue));
  });
  const metrics = metricsIn(
    subjects.flatMap((each) => each ?? []),
    reading.catalogue,
  );
  const names = new Set([
    ...firstColumns(metrics),
    ...["mesh", "mesh_cbc"].filter((name) => metrics.has(name)),
  ]);
  const rows = [...names].map((name) => ({
    label: (
      <>
        {capital(metrics.get(name)!.title)} <small>{metrics.get(name)!.unit}</small>
      </>
    ),
    values: subjects.map((each) => each?.metrics[name]),
  }));
  const title = reading.code === undefined ? "All classes" : reading.groups.of(reading.code).name;
  return (
    <Section title="Before and after" tools={<span class="muted">Pick a class for its own</span>}>
      <Problem error={error} />
      {rows.length > 0 ? (
        <PairTable {...{ title, rows }} heads={["Before", "After", "Change"]} />
      ) : (
        <p class="meaning">Pick a region.</p>
      )}
    </Section>
  );
}
