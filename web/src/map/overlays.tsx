// What can lie on a MapView.
import Feature from "ol/Feature";
import { Point, Polygon } from "ol/geom";
import { fromExtent } from "ol/geom/Polygon";
import VectorLayer from "ol/layer/Vector";
import VectorSource from "ol/source/Vector";
import type { FlatStyleLike } from "ol/style/flat";
import { useEffect, useMemo } from "preact/hooks";
import type { Part, Rect } from "../api/types";
import { Swatch } from "../ui/controls";
import type { Groups } from "./classes";
import { useSurface } from "./map_view";

const INK = "#14231c";
export const OUTLINE = [
  { "stroke-color": INK, "stroke-width": 4.5 },
  { "stroke-color": "white", "stroke-width": 2.5 },
];

export const PIN = {
  "circle-radius": 4,
  "circle-fill-color": "white",
  "circle-stroke-color": INK,
  "circle-stroke-width": 2,
};

export function useShapes(style: FlatStyleLike, features: Feature[]): VectorLayer {
  const { map } = useSurface();
  const layer = useMemo(
    () =>
      new VectorLayer({
        style,
        source: new VectorSource(),
        updateWhileAnimating: true,
        updateWhileInteracting: true,
      }),
    [],
  );
  useEffect(() => {
    map.addLayer(layer);
    return () => void map.removeLayer(layer);
  }, []);
  useEffect(() => {
    layer.getSource()!.clear(true);
    layer.getSource()!.addFeatures(features);
  }, [features]);
  return layer;
}

/** Outlines a window and veils the rest of the map. */
export function WindowFrame({ rect }: { rect: Rect }) {
  const { plane } = useSurface();
  const [whole, inside] = [plane.whole, rect].map((each) => fromExtent(plane.extentOf(each)));
  const outside = new Polygon([whole, inside].map((each) => each.getCoordinates()[0]));
  useShapes({ "fill-color": "rgba(240, 240, 234, 0.62)" }, [new Feature(outside)]);
  useShapes(OUTLINE, [new Feature(inside)]);
  return null;
}

/** Each part of a running job is a veil, which lifts as the part gets done. */
export function PartVeils({ parts }: { parts: Pick<Part, "rect" | "done">[] }) {
  const { plane } = useSurface();
  const veils = parts.map(({ rect, done }) => {
    const opacity = done >= 1 ? 0 : 0.85 - 0.5 * done;
    return new Feature({
      geometry: fromExtent(plane.extentOf(rect)),
      veil: `rgba(20, 35, 28, ${opacity})`,
    });
  });
  useShapes({ "fill-color": ["get", "veil"], "stroke-color": "rgba(255, 255, 255, 0.7)" }, veils);
  return null;
}

export function Pin({ cell: [col, row] }: { cell: number[] }) {
  const { plane } = useSurface();
  const point = new Point(plane.pointAt(col + 0.5, row + 0.5));
  useShapes(PIN, [new Feature(point)]).setZIndex(1);
  return null;
}

interface LegendProps {
  groups: Groups;
  focus?: number;
  onFocus: (code?: number) => void;
}

export function Legend({ groups, focus, onFocus }: LegendProps) {
  return (
    <div class="legend" role="group" aria-label="Legend">
      {groups.all.map(({ code, name, colour }) => (
        <button
          aria-pressed={code === focus}
          title={`Show only ${name}`}
          onClick={() => onFocus(code === focus ? undefined : code)}
        >
          <Swatch colour={colour} />
          {name}
        </button>
      ))}
    </div>
  );
}
