import { useState } from "preact/hooks";
import type { Catalogue } from "../api/client";
import { Check, Section, Segments } from "../ui/controls";
import { capital } from "../ui/format";

export const HEADLINE_METRICS = ["np", "area_mn", "ed", "lpi"];

/** A job may name a whole set, such as "medians", in place of its members. */
function spelledOut(names: string[], catalogue: Catalogue): string[] {
  return [...catalogue.values()]
    .filter(({ name, sets }) => [name, ...sets].some((each) => names.includes(each)))
    .map(({ name }) => name);
}

interface MetricListProps {
  catalogue: Catalogue;
  chosen: string[];
  onChange: (names: string[]) => void;
}

export function MetricList({ catalogue, chosen, onChange }: MetricListProps) {
  return (
    <div class="metric-list">
      {[...catalogue.values()].map(({ name, title, definition }) => (
        <Check
          checked={chosen.includes(name)}
          hint={definition}
          onChange={(on) =>
            onChange(on ? [...chosen, name] : chosen.filter((each) => each !== name))
          }
        >
          {capital(title)} <small>{name}</small>
        </Check>
      ))}
    </div>
  );
}

interface MetricPickerProps {
  catalogue: Catalogue;
  withCores: boolean;
  names?: string[];
  onChange: (names?: string[]) => void;
}

const PRESETS = { standard: undefined, all: ["all"], chosen: HEADLINE_METRICS };

export function MetricPicker({ catalogue: all, withCores, names, onChange }: MetricPickerProps) {
  const catalogue = new Map([...all].filter(([, metric]) => withCores || !metric.needs_cores));
  const [mode, setMode] = useState<keyof typeof PRESETS>(
    !names ? "standard" : names.join() === "all" ? "all" : "chosen",
  );
  const chosen = spelledOut(names ?? ["default"], catalogue);
  const choose = (next: keyof typeof PRESETS) => {
    setMode(next);
    onChange(PRESETS[next]);
  };
  return (
    <Section
      title="Metrics"
      tools={
        <span class="muted">
          {chosen.length} of {catalogue.size}
        </span>
      }
    >
      <Segments
        label="Metrics"
        value={mode}
        options={[
          ["standard", "Standard"],
          ["all", "With medians"],
          ["chosen", "Choose"],
        ]}
        onChange={choose}
      />
      {mode === "chosen" && (
        <MetricList catalogue={catalogue} chosen={chosen} onChange={onChange} />
      )}
    </Section>
  );
}
