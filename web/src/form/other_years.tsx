// From one map to its other dates: a slider for a series, and a job that compares two.
import { useState } from "preact/hooks";
import type { MapEntry } from "../api/types";
import type { Year } from "../series";
import { Menu, Section } from "../ui/controls";
import { JobStarter, type FormProps } from "./job_starter";

export function YearSlider({
  years,
  name,
  onChange,
}: {
  years: Year[];
  name: string;
  onChange: (name: string) => void;
}) {
  const index = years.findIndex(({ map }) => map.name === name);
  return (
    <p class="field year">
      <input
        type="range"
        aria-label="Year"
        aria-valuetext={String(years[index].year)}
        {...{ min: 0, max: years.length - 1, value: index }}
        onInput={(event) => onChange(years[event.currentTarget.valueAsNumber].map.name)}
      />
      <b>{years[index].year}</b>
    </p>
  );
}

interface ChangeStarterProps extends FormProps {
  map: MapEntry;
  maps: MapEntry[];
  years?: Year[];
}

/** Only a series says which map is earlier. Of any other, the reader must say so. */
export function ChangeStarter({ map, maps, years = [], request, missing }: ChangeStarterProps) {
  const series = years.map((each) => each.map);
  const place = series.findIndex(({ name }) => name === map.name);
  const others = maps.filter(
    (each) =>
      each.name !== map.name &&
      each.size.join() === map.size.join() &&
      !series.slice(place).includes(each),
  );
  const [chosen, setChosen] = useState<MapEntry>();
  if (others.length === 0) return null;
  const before = [...series, chosen].filter((each) => each && others.includes(each)).at(-1);
  const options = others.map((each): [MapEntry | undefined, string] => [each, each.name]);
  return (
    <Section title="Since an earlier map">
      <p class="actions">
        <Menu
          label="Earlier date"
          value={before}
          options={before ? options : [[undefined, "None"], ...options]}
          onChange={setChosen}
        />
      </p>
      <JobStarter
        maps={before ? [before, map] : []}
        asked={{ kind: "change" }}
        request={request}
        missing={missing ?? (before ? undefined : "Choose the earlier map first")}
      >
        Find what changed
      </JobStarter>
    </Section>
  );
}
