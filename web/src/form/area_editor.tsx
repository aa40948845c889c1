import type { Rect } from "../api/types";
import type { Plane } from "../map/plane";
import { Entry, Section, Segments } from "../ui/controls";
import { number } from "../ui/format";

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
  rect?: Rect;
  /** A job from another client may have this in place of a window. */
  bbox?: number[];
  drawing: boolean;
  onDraw: () => void;
  onChange: (rect?: Rect) => void;
}

export function AreaEditor({ plane, rect, bbox, drawing, onDraw, onChange }: AreaEditorProps) {
  const size = bbox && !rect ? "" : sizeText(plane, rect ?? plane.whole);
  return (
    <Section title="Area" tools={<span class="muted">{size}</span>}>
      <Segments
        label="Area"
        value={drawing || !!rect || !!bbox}
        options={[
          [false, "Whole map"],
          [true, "Draw a window"],
        ]}
        onChange={(draw) => (draw ? onDraw() : onChange(undefined))}
      />
      {bbox && <p class="muted">In the map's coordinates: {bbox.join(", ")}</p>}
      {rect && <WindowFields rect={rect} onChange={onChange} />}
    </Section>
  );
}
