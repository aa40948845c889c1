// From one map to its other dates: a slider for a series, and a job that compares two.
import { useState } from "preact/hooks";
import { post } from "../api/client";
import type { CensusRequest, Job, MapEntry } from "../api/types";
import { withoutFiles } from "../api/query";
import { href } from "../route";
import type { Year } from "../series";
import { Menu, Section } from "../ui/controls";
import { Problem } from "../ui/notice";
import { useAction } from "../ui/use_action";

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

interface ChangeStarterProps {
  map: MapEntry;
  maps: MapEntry[];
  request: CensusRequest;
}

export function ChangeStarter({ map, maps, request }: ChangeStarterProps) {
  const others = maps.filter(
    ({ name, size }) => name !== map.name && size.join() === map.size.join(),
  );
  const [chosen, setChosen] = useState<MapEntry>();
  const action = useAction();
  if (others.length === 0) return null;
  const before = others.find((each) => each === chosen) ?? others[0];
  const start = async () => {
    const raster = [before.name, map.name];
    const job = await post<Job>("/v1/jobs", { ...withoutFiles(request), kind: "change", raster });
    location.hash = href("jobs", job.id);
  };
  return (
    <Section title="Since an earlier map">
      <p class="actions">
        <Menu
          label="Earlier date"
          value={before}
          options={others.map((each) => [each, each.name])}
          onChange={setChosen}
        />
        <button disabled={action.busy} onClick={() => action.run(start)}>
          Find what changed
        </button>
      </p>
      <Problem error={action.error} />
    </Section>
  );
}
