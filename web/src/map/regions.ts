// GeoJSON regions, and the squares of a grid, as shapes on a plane.
import Feature from "ol/Feature";
import GeoJSON from "ol/format/GeoJSON";
import { fromExtent } from "ol/geom/Polygon";
import type { Rect, RegionFile, Run } from "../api/types";
import type { Plane } from "./plane";

/** Each feature gets a "name", which is what a result calls its region. */
export function named(file: RegionFile, field = "name"): RegionFile {
  const features = file.features.map((feature, i) => {
    const name = feature.properties?.[field] ?? (field === "id" ? feature.id : i + 1);
    return { ...feature, id: undefined, properties: { name: String(name) } };
  });
  return { ...file, features };
}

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

export function squaresOf(grid: NonNullable<Run["grid"]>, plane: Plane): Feature[] {
  const [col, row, cols, rows] = grid.window;
  const side = grid.side_cells;
  const spans = (lines: number[] | undefined, first: number, cells: number) => {
    const length = Math.ceil(cells / side);
    const starts = lines?.slice(0, -1) ?? Array.from({ length }, (_, i) => first + i * side);
    return starts.map((start, i) => [start, (starts[i + 1] ?? first + cells) - start] as const);
  };
  return spans(grid.rows, row, rows).flatMap(([top, height], down) =>
    spans(grid.cols, col, cols).map(([left, width], across) => {
      const rect: Rect = [left, top, width, height];
      return new Feature({
        geometry: fromExtent(plane.extentOf(rect)),
        name: `r${down}c${across}`,
        rect,
      });
    }),
  );
}
