import { ScaleLine, Zoom, ZoomToExtent } from "ol/control";
import { defaults } from "ol/interaction/defaults";
import TileLayer from "ol/layer/Tile";
import OlMap from "ol/Map";
import View from "ol/View";
import { createContext, type ComponentChildren } from "preact";
import { useContext, useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Rect } from "../api/types";
import { Problem } from "../ui/notice";
import type { Groups } from "./classes";
import { paletteOf, PictureSource } from "./pictures";
import type { Plane } from "./plane";

export const MARGIN = [64, 28, 64, 28];

const Surface = createContext<{ map: OlMap; plane: Plane }>(undefined!);

/** For the children of a MapView. */
export function useSurface() {
  return useContext(Surface);
}

/** Two maps that are given one view move together. */
export function viewOf(plane: Plane): View {
  return new View({
    projection: plane.projection,
    extent: plane.extentOf(plane.whole),
    constrainOnlyCenter: true,
    enableRotation: false,
    minResolution: 1 / 48,
    maxResolution: Math.max(1, ...plane.map.size) / 128,
  });
}

function mapOf(plane: Plane, source: PictureSource, view: View): OlMap {
  const controls = [
    new Zoom(),
    new ZoomToExtent({
      extent: plane.extentOf(plane.whole),
      label: "□",
      tipLabel: "Show the whole map",
    }),
    ...(plane.map.cell_size_m ? [new ScaleLine()] : []),
  ];
  const layer = new TileLayer({ source, preload: 1, extent: plane.extentOf(plane.whole) });
  return new OlMap({
    view,
    controls,
    interactions: defaults({ onFocusOnly: false }),
    layers: [layer],
  });
}

function PlaceUnderPointer() {
  const { map, plane } = useSurface();
  const [text, setText] = useState("");
  useEffect(() => {
    map.on("pointermove", ({ coordinate }) => {
      const [col, row] = plane.cellAt(coordinate).map(Math.floor);
      const [lon, lat] = plane.lonLatAt(coordinate) ?? [];
      const degrees = (value: number, sides: string) =>
        `${Math.abs(value).toFixed(4)}° ${sides[value < 0 ? 1 : 0]}`;
      const place = lon === undefined ? "" : ` · ${degrees(lat, "NS")}, ${degrees(lon, "EW")}`;
      const inside = col >= 0 && row >= 0 && col < plane.map.size[0] && row < plane.map.size[1];
      setText(inside ? `column ${col}, row ${row}${place}` : "");
    });
  }, [map]);
  return <div class="place">{text || plane.crsName}</div>;
}

interface MapViewProps {
  plane: Plane;
  groups: Groups;
  focus?: number;
  /** What is in sight at first. */
  start?: Rect;
  view?: View;
  children?: ComponentChildren;
}

/** Requires: a new `key` with each new plane. */
export function MapView({ plane, groups, focus, start, view, children }: MapViewProps) {
  const place = useRef<HTMLDivElement>(null);
  const [problem, setProblem] = useState<Error>();
  const source = useMemo(() => new PictureSource(plane, setProblem), []);
  const surface = useMemo(() => ({ plane, map: mapOf(plane, source, view ?? viewOf(plane)) }), []);
  const palette = paletteOf(groups, focus);
  useLayoutEffect(() => source.setPalette(palette), [palette.join()]);
  useLayoutEffect(() => {
    surface.map.setTarget(place.current!);
    surface.map
      .getView()
      .fit(plane.extentOf(start ?? plane.whole), { padding: MARGIN, size: surface.map.getSize() });
    return () => surface.map.setTarget(undefined);
  }, []);
  return (
    <div class="map">
      <div
        class="surface"
        ref={place}
        tabIndex={0}
        role="application"
        aria-label={`Map of ${plane.map.name}`}
      />
      <Surface.Provider value={surface}>
        <PlaceUnderPointer />
        {children}
      </Surface.Provider>
      <Problem error={problem} title="Part of the map cannot be drawn" />
    </div>
  );
}
