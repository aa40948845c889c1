// A window counts cells, and a drawn shape is in its map's own coordinates. Another year may have
// another grid or CRS, where both would mean another place. This says them so that they do not.
import { boundingExtent, containsExtent } from "ol/extent";
import type { CensusRequest, Rect, RegionFile } from "../api/types";
import type { Plane } from "../map/plane";
import { layerOf } from "../regions/layer";
import { placeOf } from "./drawn_place";

function cornersOf([col, row, cols, rows]: Rect, plane: Plane) {
  return [
    plane.pointAt(col, row),
    plane.pointAt(col + cols, row),
    plane.pointAt(col + cols, row + rows),
    plane.pointAt(col, row + rows),
  ];
}

function cornersOfArea({ window, bbox }: CensusRequest, plane: Plane) {
  if (!bbox) return window && cornersOf(window, plane);
  const [west, south, east, north] = bbox;
  const place = plane.placerFrom("map")!;
  return [place([west, north]), place([east, north]), place([east, south]), place([west, south])];
}

/** An edge of over 180 degrees of longitude could go either way round, and is refused. */
function withMiddles(corners: number[][]): number[][] {
  return corners.flatMap((from, i) => [
    from,
    from.map((at, axis) => (at + corners[(i + 1) % 4][axis]) / 2),
  ]);
}

const boxOf = (rect: Rect, plane: Plane) =>
  boundingExtent(cornersOf(rect, plane).map((each) => plane.positionOf(each))) as Rect;

const isUpright = ({ layout: { transform } }: Plane) => transform[2] === 0 && transform[4] === 0;

function withNamedCrs(request: CensusRequest, crs: string, old = "map"): CensusRequest {
  const named = (["regions", "edits", "barriers", "at"] as const).flatMap((option) => {
    const file = request[option] as RegionFile | undefined;
    return file?.crs?.properties?.name === old
      ? [[option, layerOf("", file.features, crs).file]]
      : [];
  });
  return { ...request, ...Object.fromEntries(named) };
}

/**
 * A request that was made on `from`, for the same place on each of `others`. A rectangle becomes a
 * bbox, or else a polygon. So it is undefined if there are regions too, and no bbox will do.
 */
export function atTheSamePlace(
  request: CensusRequest,
  from: Plane,
  others: Plane[],
): CensusRequest | undefined {
  if (others.every((each) => each.hasGridOf(from))) return request;
  const hasOneCrs = others.every((each) => each.hasCrsOf(from));
  const hasRegions = !!(request.regions || request.grid);
  const bbox = request.bbox ?? (request.window && boxOf(request.window, from));
  if (hasOneCrs && bbox && [from, ...others].every(isUpright)) {
    // A bbox is cut to the map without a word. A region that lies partly off it gets a warning.
    const isOnAll = others.every((each) => containsExtent(boxOf(each.whole, each), bbox));
    if (isOnAll || hasRegions) return { ...request, window: undefined, bbox };
  }
  const corners = cornersOfArea(request, from);
  if (corners && hasRegions) return undefined;
  const drawn = corners
    ? { ...request, ...placeOf("polygon", withMiddles(corners), from) }
    : request;
  if (hasOneCrs) return drawn;
  if (from.layout.crs) {
    const named = withNamedCrs(drawn, from.layout.crs);
    // Back in the CRS in which they were drawn, sketches can be undone and added to again.
    return others.length === 1 ? withNamedCrs(named, "map", others[0].layout.crs) : named;
  }
  // Nothing says where a map without a CRS lies on the others.
  return drawn.regions || drawn.edits || drawn.barriers ? undefined : drawn;
}
