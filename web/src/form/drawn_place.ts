// A window, circle or polygon that the reader has drawn, as the options of a census.
import type { Geometry } from "geojson";
import type { Coordinate } from "ol/coordinate";
import { boundingExtent, getCenter } from "ol/extent";
import type { CensusRequest, Rect, RegionFile } from "../api/types";
import type { Form, Handle } from "../map/drawing";
import type { Plane } from "../map/plane";
import { layerOf } from "../regions/layer";

const FIELD = "drawn";

export const NO_REGIONS = {
  regions: undefined,
  region: undefined,
  region_field: undefined,
  invalid: undefined,
  radii: undefined,
  grid: undefined,
  grid_origin: undefined,
};

/** The polygon, or the circle's centre. */
export function drawnIn({ regions, region_field }: CensusRequest): Geometry | undefined {
  if (region_field !== FIELD || typeof regions !== "object") return undefined;
  return regions.features.length === 1 ? regions.features[0].geometry : undefined;
}

/** A job's request names the field, but does not hold the polygon. */
export const isDrawn = ({ region_field }: CensusRequest) => region_field === FIELD;

/** The cluster's advice about regions is for those that come from a file. */
export function inTermsOf(request: CensusRequest, sentence: string): string {
  if (/^Feature \d+ of the edits has an invalid polygon/.test(sentence))
    return "A planting crosses itself; undo it, and draw it again.";
  if (!isDrawn(request)) return sentence;
  if (sentence.includes("'Drawn' has an invalid polygon"))
    return "The outline crosses itself; drag its corners apart, or draw it again.";
  if (sentence.startsWith("No region holds any cell"))
    return "The drawn place holds no cell of the map; drag it onto the map, or make it larger.";
  return sentence;
}

function asRegion(geometry: Geometry): CensusRequest {
  const { file } = layerOf(
    "",
    [{ type: "Feature", properties: { [FIELD]: "Drawn" }, geometry }],
    "map",
  );
  return { ...NO_REGIONS, window: undefined, bbox: undefined, regions: file, region_field: FIELD };
}

export function polygonOf(corners: Coordinate[], plane: Plane): Geometry {
  return {
    type: "Polygon",
    coordinates: [[...corners, corners[0]].map((each) => plane.positionOf(each))],
  };
}

function circleOf(centre: Coordinate, radius: string, plane: Plane): CensusRequest {
  return { ...asRegion({ type: "Point", coordinates: plane.positionOf(centre) }), radii: [radius] };
}

/** `points` are as a Pen gives them. */
export function placeOf(form: Form, points: Coordinate[], plane: Plane): CensusRequest {
  if (form === "window") return { window: plane.rectOf(boundingExtent(points)), bbox: undefined };
  if (form !== "circle") return asRegion(polygonOf(points, plane));
  const [centre, rim] = points;
  const metres = Math.max(plane.cellMetresAt(centre), plane.metresBetween(centre, rim));
  return circleOf(centre, `${Number(metres.toPrecision(3))}m`, plane);
}

type Pull = [at: Coordinate, moved: (to: Coordinate) => CensusRequest];

function pullsOfWindow(window: Rect, plane: Plane): Pull[] {
  const [col, row, cols, rows] = window;
  const lineAt = (point: Coordinate, before = [0, 0], after = before) =>
    plane
      .cellAt(point)
      .map((at, i) =>
        Math.max(0, Math.min(plane.map.size[i] - before[i] - after[i], Math.round(at - before[i]))),
      );
  const corners = [
    [col, row],
    [col + cols, row],
    [col + cols, row + rows],
    [col, row + rows],
  ];
  const stretched = (from: number[], to: number[]) =>
    [
      ...from.map((at, i) => Math.min(at, to[i])),
      ...from.map((at, i) => Math.abs(at - to[i]) || 1),
    ] as Rect;
  return [
    [
      plane.pointAt(col + cols / 2, row + rows / 2),
      (to) => ({ window: [...lineAt(to, [cols / 2, rows / 2]), cols, rows] as Rect }),
    ],
    ...corners.map(([x, y], i): Pull => [
      plane.pointAt(x, y),
      (to) => ({ window: stretched(corners[(i + 2) % 4], lineAt(to)) }),
    ]),
  ];
}

function pullsOf(request: CensusRequest, window: Rect | undefined, plane: Plane): Pull[] {
  const drawn = drawnIn(request);
  // It names a CRS if it was drawn on a year that has another.
  const place = plane.placerFrom(
    drawn ? (request.regions as RegionFile).crs?.properties?.name : "map",
  );
  if (!place) return [];
  if (drawn?.type === "Point" && request.radii) {
    const [centre, [radius]] = [place(drawn.coordinates), request.radii];
    const rim = [centre[0] + parseFloat(radius) / plane.cellMetresAt(centre), centre[1]];
    return [
      [centre, (to) => circleOf(to, radius, plane)],
      [rim, (to) => placeOf("circle", [centre, to], plane)],
    ];
  }
  if (drawn?.type !== "Polygon") return window ? pullsOfWindow(window, plane) : [];
  const corners = drawn.coordinates[0].slice(0, -1).map(place);
  const middle = getCenter(boundingExtent(corners));
  const moved = (move: (corner: Coordinate) => Coordinate) =>
    placeOf("polygon", corners.map(move), plane);
  return [
    [middle, (to) => moved((corner) => corner.map((at, i) => at + to[i] - middle[i]))],
    ...corners.map((own): Pull => [own, (to) => moved((corner) => (corner === own ? to : corner))]),
  ];
}

/** The one in the middle moves the place, and the others reshape it. */
export function handlesOf(
  request: CensusRequest,
  window: Rect | undefined,
  plane: Plane,
  change: (fields: CensusRequest) => void,
): Handle[] {
  return pullsOf(request, window, plane).map(([at, moved]) => ({
    at,
    moveTo: (to) =>
      change(to === at ? { window: undefined, ...request } : { bbox: undefined, ...moved(to) }),
  }));
}
