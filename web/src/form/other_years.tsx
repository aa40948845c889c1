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
}

export function ChangeStarter({ map, maps, ...form }: ChangeStarterProps) {
  const others = maps.filter(
    ({ name, size }) => name !== map.name && size.join() === map.size.join(),
  );
  const [chosen, setChosen] = useState<MapEntry>();
  if (others.length === 0) return null;
  const before = others.find((each) => each === chosen) ?? others[0];
  return (
    <Section title="Since an earlier map">
      <p class="actions">
        <Menu
          label="Earlier date"
          value={before}
          options={others.map((each) => [each, each.name])}
          onChange={setChosen}
        />
      </p>
      <JobStarter maps={[before, map]} asked={{ kind: "change" }} {...form}>
        Find what changed
      </JobStarter>
    </Section>
  );
}
