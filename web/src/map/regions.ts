// GeoJSON regions, and the squares of a grid, as shapes on a plane.
import Feature from "ol/Feature";
import GeoJSON from "ol/format/GeoJSON";
import { fromExtent } from "ol/geom/Polygon";
import type { RegionFile, Run } from "../api/types";
import type { Plane } from "./plane";

/** Undefined if the browser cannot tell where they lie. The cluster may still know. */
export function shapesOf(file: RegionFile, plane: Plane): Feature[] | undefined {
  const place = plane.placerFrom(file.crs?.properties?.name);
  if (!place) return undefined;
  try {
    const shapes = new GeoJSON().readFeatures({ ...file, crs: undefined });
    for (const shape of shapes) {
      shape.getGeometry()?.applyTransform((from, to = from, stride = 2) => {
        for (let i = 0; i < from.length; i += stride)
          [to[i], to[i + 1]] = place([from[i], from[i + 1]]);
        return to;
      });
    }
    return shapes;
  } catch {
    return undefined;
  }
}

export function squaresOf(
  { side_cells: side, window }: NonNullable<Run["grid"]>,
  plane: Plane,
): Feature[] {
  const [col, row, cols, rows] = window;
  const squares = [];
  for (let down = 0; down < rows; down += side) {
    for (let across = 0; across < cols; across += side) {
      const extent = plane.extentOf([
        col + across,
        row + down,
        Math.min(side, cols - across),
        Math.min(side, rows - down),
      ]);
      squares.push(
        new Feature({ geometry: fromExtent(extent), name: `r${down / side}c${across / side}` }),
      );
    }
  }
  return squares;
}
