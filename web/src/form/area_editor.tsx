import type { CensusRequest, Rect } from "../api/types";
import type { Form } from "../map/drawing";
import type { Plane } from "../map/plane";
import { Entry, Section, Segments } from "../ui/controls";
import { number } from "../ui/format";
import { drawnIn } from "./drawn_place";

const FIELDS = ["Column", "Row", "Columns", "Rows"];

function sizeText(plane: Plane, [, , cols, rows]: Rect): string {
  const cells = `${number(cols)} × ${number(rows)} cells`;
  return plane.cellHectares
    ? `${cells}, ${number((cols * rows * plane.cellHectares) / 100)} km²`
    : cells;
}

function WindowFields({ rect, onChange }: { rect: Rect; onChange: (rect: Rect) => void }) {
  const set = (field: number, value: number) =>
    onChange(rect.map((old, i) => (i === field ? value : old)) as Rect);
  return (
    <div class="window-editor">
      {FIELDS.map((label, i) => (
        <label>
          {label}
          <Entry
            type="number"
            min={i < 2 ? 0 : 1}
            value={rect[i]}
            onEnter={(text) => set(i, Number(text))}
          />
        </label>
      ))}
    </div>
  );
}

interface AreaEditorProps {
  plane: Plane;
  request: CensusRequest;
  /** The window, also if it was given as a bbox. */
  rect?: Rect;
  drawing?: Form;
  onDraw: (form: Form) => void;
  onChange: (rect?: Rect) => void;
}

export function AreaEditor({ plane, request, rect, drawing, onDraw, onChange }: AreaEditorProps) {
  const { bbox, radii } = request;
  const drawn = drawnIn(request) && (radii ? "circle" : "polygon");
  const size = drawn
    ? radii && `Radius ${radii}`
    : bbox && !rect
      ? ""
      : sizeText(plane, rect ?? plane.whole);
  return (
    <Section title="Area" tools={<span class="muted">{size}</span>}>
      <Segments<Form | undefined>
        label="Area"
        value={drawing ?? drawn ?? (rect || bbox ? "window" : undefined)}
        options={[
          [undefined, "Whole map"],
          ["window", "Window"],
          ["circle", "Circle"],
          ["polygon", "Outline"],
        ]}
        onChange={(form) => (form ? onDraw(form) : onChange(undefined))}
      />
      {bbox && <p class="muted">In the map's coordinates: {bbox.join(", ")}</p>}
      {rect && <WindowFields rect={rect} onChange={onChange} />}
    </Section>
  );
}
