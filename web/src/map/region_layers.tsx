import { createEmpty, extend, getArea, isEmpty } from "ol/extent";
import type { default as Feature, FeatureLike } from "ol/Feature";
import type MapBrowserEvent from "ol/MapBrowserEvent";
import { useEffect, useMemo } from "preact/hooks";
import { number } from "../ui/format";
import { useSurface } from "./map_view";
import { OUTLINE, useShapes } from "./overlays";

// From low to high, and in that order for the colour-blind too.
const RAMP = ["#f7f6c4", "#bfe3b0", "#72c3b5", "#3a9cba", "#2569a8", "#1f3678"];

export function RegionOutlines({ shapes }: { shapes: Feature[] }) {
  useShapes(OUTLINE, shapes);
  return null;
}

/** Moves the map to the shapes once. A new `key` moves it again. */
export function InSight({ shapes }: { shapes: Feature[] }) {
  const { flyTo } = useSurface();
  useEffect(() => {
    const all = createEmpty();
    for (const shape of shapes) extend(all, shape.getGeometry()?.getExtent() ?? all);
    if (!isEmpty(all)) flyTo(all);
  }, []);
  return null;
}

/** The least value of each colour. About as many regions get each, so outliers hide nothing. */
function stepsOf(values: (number | null | undefined)[]): number[] {
  const known = values.filter((value) => typeof value === "number").sort((a, b) => a - b);
  return known.length
    ? [...new Set(RAMP.map((_, i) => known[Math.floor((i * known.length) / RAMP.length)]))]
    : [];
}

function colourOf(step: number, steps: number[]): string {
  return RAMP[Math.round((step * (RAMP.length - 1)) / Math.max(1, steps.length - 1))];
}

const sizeOf = (shape: FeatureLike) => getArea(shape.getGeometry()!.getExtent());
export const largerFirst = (a: FeatureLike, b: FeatureLike) => sizeOf(b) - sizeOf(a);

interface ChoroplethProps {
  /** Each has a "name". */
  shapes: Feature[];
  title: string;
  values: Map<string, number | null | undefined>;
  onPick: (name?: string) => void;
}

export function Choropleth({ shapes, title, values, onPick }: ChoroplethProps) {
  const { map } = useSurface();
  const steps = useMemo(() => stepsOf([...values.values()]), [values]);
  const painted = useMemo(() => {
    for (const shape of shapes) {
      const value = values.get(shape.get("name"));
      const step = steps.filter((least) => typeof value === "number" && least <= value).length - 1;
      shape.set("fill", step < 0 ? "transparent" : `${colourOf(step, steps)}f0`, true);
    }
    return [...shapes];
  }, [shapes, values]);
  const layer = useShapes(
    {
      "fill-color": ["get", "fill"],
      "stroke-color": shapes.length > 200 ? "rgba(255, 255, 255, 0.6)" : "#14231c",
      "stroke-width": 0.75,
    },
    painted,
  );
  // Small regions lie on top, so that circles around one point can all be seen and picked.
  useMemo(() => layer.setRenderOrder(largerFirst), []);
  useEffect(() => {
    const pick = ({ coordinate }: MapBrowserEvent) =>
      onPick(
        layer
          .getSource()!
          .getFeaturesAtCoordinate(coordinate)
          .sort(largerFirst)
          .at(-1)
          ?.get("name"),
      );
    map.on("singleclick", pick);
    return () => map.un("singleclick", pick);
  }, [onPick]);
  return (
    <div class="legend ramp" role="group" aria-label="Scale of the regions' colours">
      <b>{title}</b>
      {steps.map((least, i) => (
        <span style={{ borderColor: colourOf(i, steps) }}>≥ {number(least)}</span>
      ))}
    </div>
  );
}
