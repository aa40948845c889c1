// Burns the reader's roads and plantings into a picture, by the cluster's rules for edits. Only
// outlines come from this, and each is held to the cluster's count of its cells.
import type { Position } from "geojson";
import type { CensusRequest } from "../api/types";
import { sketchesIn } from "../form/what_if";
import type { Plane } from "../map/plane";

/** A road has no class. Its corners, or those of a planting's rings, are in cells. */
export interface Sketch {
  code?: number;
  sides: [Position, Position][];
}

/** In the order in which they are burnt. */
export function sketchesOf(request: CensusRequest, plane: Plane): Sketch[] {
  const place = plane.placerFrom("map")!;
  const sidesOf = (line: Position[]) =>
    line
      .map((position) => plane.cellAt(place(position)))
      .flatMap((corner, i, all): Sketch["sides"] => (i > 0 ? [[all[i - 1], corner]] : []));
  return [
    ...sketchesIn(request, "edits").flatMap(({ geometry, properties }) =>
      geometry?.type === "Polygon"
        ? [{ code: Number(properties?.class), sides: geometry.coordinates.flatMap(sidesOf) }]
        : [],
    ),
    ...sketchesIn(request, "barriers").flatMap(({ geometry }) =>
      geometry?.type === "LineString" ? [{ sides: sidesOf(geometry.coordinates) }] : [],
    ),
  ];
}

type Span = [firstCol: number, endCol: number];

function touchedIn(row: number, { sides }: Sketch): Span[] {
  return sides.flatMap(([[x, y], [toX, toY]]): Span[] => {
    const ys = [Math.max(row, Math.min(y, toY)), Math.min(row + 1, Math.max(y, toY))];
    if (ys[0] > ys[1]) return [];
    const xs = y === toY ? [x, toX] : ys.map((at) => x + ((at - y) * (toX - x)) / (toY - y));
    return [[Math.ceil(Math.min(...xs)) - 1, Math.floor(Math.max(...xs)) + 1]];
  });
}

function centredIn(row: number, { sides }: Sketch): Span[] {
  const at = row + 0.5;
  return sides
    .filter(([from, to]) => from[1] <= at !== to[1] <= at)
    .map(([[x, y], [toX, toY]]) => Math.round(x + ((at - y) * (toX - x)) / (toY - y)))
    .sort((a, b) => a - b)
    .flatMap((col, i, cols): Span[] => (i % 2 ? [[cols[i - 1], col]] : []));
}

/** A road takes the cells that it touches, and a planting those whose centres it holds. */
export function burn(sketch: Sketch, value: number, picture: Uint8Array, [left, top]: number[]) {
  const side = Math.sqrt(picture.length);
  const spansIn = sketch.code === undefined ? touchedIn : centredIn;
  for (let y = 0; y < side; ++y) {
    for (const span of spansIn(top + y, sketch)) {
      const [from, to] = span.map((col) => y * side + Math.min(side, Math.max(0, col - left)));
      picture.fill(value, from, to);
    }
  }
}
