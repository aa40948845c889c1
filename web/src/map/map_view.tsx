import { ScaleLine, Zoom, ZoomToExtent } from "ol/control";
import type { Extent } from "ol/extent";
import { defaults } from "ol/interaction/defaults";
import TileLayer from "ol/layer/Tile";
import OlMap from "ol/Map";
import View from "ol/View";
import { createContext, type ComponentChildren } from "preact";
import { useContext, useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Rect } from "../api/types";
import { numbersParam, setParams } from "../route";
import { Problem } from "../ui/notice";
import { Background } from "./background";
import type { Groups } from "./classes";
import { paletteOf, PictureSource } from "./pictures";
import type { Plane } from "./plane";

const MARGIN = [40, 20, 40, 20];
// Even from a small map, one can zoom out far enough to see whole countries.
const WIDEST_METRES_PER_PIXEL = 3000;

interface Surface {
  map: OlMap;
  plane: Plane;
  /** It leaves so many pixels free at the bottom. */
  flyTo: (extent: Extent, clearance?: number) => void;
}

const Surface = createContext<Surface>(undefined!);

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
    maxResolution: Math.max(
      Math.max(1, ...plane.map.size) / 128,
      plane.isPlaced ? WIDEST_METRES_PER_PIXEL / plane.cellMetres : 0,
    ),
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
    ...(plane.map.cell_size_m || plane.isPlaced ? [new ScaleLine()] : []),
  ];
  const layer = new TileLayer({
    source,
    className: "cells",
    preload: 1,
    extent: plane.extentOf(plane.whole),
  });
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

/** The cells that are in sight, be they on the map or beside it. */
function rectInSight({ map, plane }: Surface): number[] {
  const [west, south, east, north] = map.getView().calculateExtent(map.getSize());
  const [[col, row], [endCol, endRow]] = [plane.cellAt([west, north]), plane.cellAt([east, south])];
  return [col, row, endCol - col, endRow - row].map(Math.round);
}

/** A view that came with a link stays put, while the rest loads, until the reader does something. */
function surfaceOf(plane: Plane, map: OlMap, pinned: boolean): Surface {
  for (const act of ["pointerdown", "keydown", "drop", "change"]) {
    addEventListener(act, () => (pinned = false), { capture: true, once: true });
  }
  const flyTo = (extent: Extent, clearance = 0) => {
    const padding = MARGIN.map((pixels, side) => pixels + (side === 2 ? clearance : 0));
    if (!pinned) map.getView().fit(extent, { duration: 500, padding, minResolution: 1 / 24 });
  };
  return { map, plane, flyTo };
}

interface MapViewProps {
  plane: Plane;
  groups: Groups;
  focus?: number;
  /** What is in sight at first. */
  start?: Rect;
  view?: View;
  /** Whether the page's address says what is in sight. */
  inLink?: boolean;
  children?: ComponentChildren;
}

/** Requires: a new `key` whenever the plane's projection gets another code. */
export function MapView({ plane, groups, focus, start, view, inLink, children }: MapViewProps) {
  const place = useRef<HTMLDivElement>(null);
  const [problem, setProblem] = useState<Error>();
  const source = useMemo(() => new PictureSource(plane, setProblem), [plane]);
  const linked = useMemo(() => (inLink ? (numbersParam("view", 4) as Rect) : undefined), []);
  const first = useMemo(
    () => surfaceOf(plane, mapOf(plane, source, view ?? viewOf(plane)), !!linked),
    [],
  );
  const surface = useMemo(() => ({ ...first, plane }), [plane]);
  const cells = surface.map.getAllLayers().find((each) => each.getClassName() === "cells")!;
  const palette = paletteOf(groups, focus);
  useLayoutEffect(() => source.setPalette(palette), [source, palette.join()]);
  useLayoutEffect(() => cells.setSource(source), [source]);
  useLayoutEffect(() => {
    const { map } = surface;
    map.setTarget(place.current!);
    map.getView().fit(plane.extentOf(linked ?? start ?? plane.whole), {
      padding: linked ? undefined : MARGIN,
      size: map.getSize(),
    });
    if (inLink) map.on("moveend", () => setParams({ view: rectInSight(surface).join() }));
    return () => map.setTarget(undefined);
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
        <Background cells={cells} />
        <PlaceUnderPointer />
        {children}
      </Surface.Provider>
      <Problem error={problem} title="Part of the map cannot be drawn" />
    </div>
  );
}
