// Drawing a shape on a MapView, and then pulling it about. Escape cancels either.
import type { Coordinate } from "ol/coordinate";
import Feature from "ol/Feature";
import { Circle, Point, type SimpleGeometry } from "ol/geom";
import Draw, { createBox, type GeometryFunction, type Options } from "ol/interaction/Draw";
import PointerInteraction from "ol/interaction/Pointer";
import { useEffect, useRef } from "preact/hooks";
import { Notice } from "../ui/notice";
import { useSurface } from "./map_view";
import { OUTLINE, PIN, useShapes } from "./overlays";

/** A plain Circle keeps only its radius, but in degrees the direction of the drag matters too. */
const circleThroughPointer: GeometryFunction = (coordinates, geometry) => {
  const [centre, rim] = [coordinates[0], coordinates.at(-1)] as Coordinate[];
  const circle = (geometry as Circle | undefined) ?? new Circle(centre);
  circle.setCenterAndRadius(centre, Math.hypot(rim[0] - centre[0], rim[1] - centre[1]));
  circle.set("rim", [...rim]);
  return circle;
};

const PENS = {
  window: [
    { type: "Circle", geometryFunction: createBox(), freehand: true },
    "Drag a rectangle on the map",
  ],
  circle: [
    { type: "Circle", geometryFunction: circleThroughPointer, freehand: true },
    "Drag from the centre outwards",
  ],
  polygon: [{ type: "Polygon" }, "Click each corner, and the first again to end"],
  line: [{ type: "LineString" }, "Click along the line, and twice at its end"],
} satisfies Record<string, [Options, string]>;

export type Form = keyof typeof PENS;

const REACH_PIXELS = 14;

function useNewest<T>(value: T) {
  const newest = useRef(value);
  newest.current = value;
  return newest;
}

function useEscape(act: () => void) {
  const newest = useNewest(act);
  useEffect(() => {
    const listen = ({ key }: KeyboardEvent) => key === "Escape" && newest.current();
    addEventListener("keydown", listen);
    return () => removeEventListener("keydown", listen);
  }, []);
}

interface PenProps {
  form: Form;
  /** Why the last shape was not taken. */
  problem?: string;
  /** The corners, or a circle's centre and a point of its rim. */
  onDrawn: (points: Coordinate[]) => void;
  onCancel: () => void;
}

/** Requires: a new `key` with each new form. */
export function Pen({ form, problem, onDrawn, onCancel }: PenProps) {
  const { map } = useSurface();
  const [options, hint] = PENS[form];
  const newest = useNewest(onDrawn);
  useEscape(onCancel);
  useEffect(() => {
    const pen = new Draw({ ...options, style: [...OUTLINE, PIN], stopClick: true });
    pen.on("drawend", ({ feature }) => {
      const shape = feature.getGeometry() as SimpleGeometry;
      if (shape instanceof Circle) return newest.current([shape.getCenter(), shape.get("rim")]);
      const flat = shape.getFlatCoordinates();
      const points = flat.flatMap((x, i) => (i % 2 ? [] : [[x, flat[i + 1]]]));
      newest.current(form === "polygon" || form === "window" ? points.slice(0, -1) : points);
    });
    const place = map.getViewport()!;
    map.addInteraction(pen);
    place.classList.add("drawing");
    place.scrollIntoView({ block: "nearest" }); // On a phone, the form lies below the map.
    return () => {
      map.removeInteraction(pen);
      place.classList.remove("drawing");
    };
  }, []);
  if (problem) return <Notice kind="problem">{`${problem}. ${hint}, or press Escape.`}</Notice>;
  return <div class="hint">{hint}. Escape cancels.</div>;
}

export interface Handle {
  at: Coordinate;
  /** Called with each move, and with `at` if the drag is cancelled. */
  moveTo: (to: Coordinate) => void;
}

/** A drag keeps the handle as it was when it was taken, so each move starts from the same shape. */
export function Handles({
  handles,
  onHeld,
}: {
  handles: Handle[];
  onHeld: (isHeld: boolean) => void;
}) {
  const { map } = useSurface();
  const newest = useNewest(handles);
  const held = useRef<Handle>();
  const hold = (handle?: Handle) => {
    held.current = handle;
    onHeld(!!handle);
    return !!handle;
  };
  const pins = handles.map(({ at }) => new Feature(new Point(at)));
  useShapes({ ...PIN, "circle-radius": 6 }, pins).setZIndex(1);
  useEscape(() => {
    held.current?.moveTo(held.current.at);
    hold(undefined);
  });
  useEffect(() => {
    const handleAt = ([x, y]: Coordinate) => {
      const pixels = ({ at }: Handle) =>
        Math.hypot(at[0] - x, at[1] - y) / map.getView().getResolution()!;
      const near = newest.current.filter((each) => pixels(each) <= REACH_PIXELS);
      return near.sort((a, b) => pixels(a) - pixels(b)).at(0);
    };
    const { classList } = map.getViewport()!;
    const hand = new PointerInteraction({
      handleDownEvent: ({ coordinate }) => hold(handleAt(coordinate)),
      handleDragEvent: ({ coordinate }) => held.current?.moveTo(coordinate),
      handleUpEvent: () => hold(undefined),
      handleMoveEvent: ({ coordinate }) =>
        void classList.toggle("on-handle", !!handleAt(coordinate)),
    });
    map.addInteraction(hand);
    return () => {
      map.removeInteraction(hand);
      classList.remove("on-handle");
    };
  }, []);
  return null;
}
