// The result of a change job, as tables.
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Catalogue } from "../api/client";
import type { Result } from "../api/types";
import type { Groups } from "../map/classes";
import { Menu, Section, Segments } from "../ui/controls";
import { csvField } from "../ui/csv";
import { capital, number } from "../ui/format";
import { Notice } from "../ui/notice";
import { Meaning, metricOptions } from "./metric_table";
import { ClassLabel } from "./report";

type Value = number | null;

interface Change {
  transitions: { from: Value; to: Value; cells: number; area_ha: Value }[];
  differences: { class: Value; metric: string; before: Value; after: Value; difference: Value }[];
  legend: { class: number; name: string | null; colour: string | null }[];
  regions?: { region: string; transitions: Change["transitions"] }[];
  fates?: { class: number; fate: string; patches: number }[];
}

interface PartProps {
  change: Change;
  /** `otherwise` is what null stands for. */
  label: (code: Value, otherwise?: string) => ComponentChildren;
}

const FATES = ["lost", "split", "new", "merged"];

const signed = (value: Value) =>
  value ? `${value > 0 ? "+" : "−"}${number(Math.abs(value))}` : number(value);

interface GridProps {
  head: ComponentChildren[];
  rows: ComponentChildren[][];
  /** How many columns come before those of numbers. */
  labels?: number;
}

function Grid({ head, rows, labels = 1 }: GridProps) {
  const classOf = (column: number) => (column < labels ? "" : "number");
  return (
    <div class="table">
      <table>
        <thead>
          <tr>
            {head.map((text, i) => (
              <th class={classOf(i)}>{text}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map(([label, ...cells]) => (
            <tr>
              <th scope="row">{label}</th>
              {cells.map((text, i) => (
                <td class={classOf(i + 1)}>{text}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

const MAX_ROWS = 1000;

function ByRegion({ change: { regions = [] }, label }: PartProps) {
  const rows = regions.flatMap(({ region, transitions }) =>
    transitions.map((each) => ({ region, ...each })),
  );
  return (
    <Section title="Transitions by region">
      <Grid
        head={["Region", "From", "To", "Cells", "Hectares"]}
        labels={3}
        rows={rows
          .slice(0, MAX_ROWS)
          .map(({ region, from, to, cells, area_ha }) => [
            region,
            label(from, "No data"),
            label(to, "No data"),
            number(cells),
            number(area_ha),
          ])}
      />
      {rows.length > MAX_ROWS && (
        <p class="muted">
          The first {number(MAX_ROWS)} of {number(rows.length)} rows; download the result for all.
        </p>
      )}
    </Section>
  );
}

function Matrix({ change: { transitions, legend }, label }: PartProps) {
  const isMeasured = transitions[0].area_ha !== null;
  const [unit, setUnit] = useState<"area_ha" | "cells">(isMeasured ? "area_ha" : "cells");
  const amounts = new Map(transitions.map((each) => [`${each.from} ${each.to}`, each[unit]]));
  const codes: Value[] = legend.map((each) => each.class);
  if (transitions.some(({ from, to }) => from === null || to === null)) codes.push(null);
  const cell = (from: Value, to: Value) => (
    <span class={from === to ? "muted" : ""}>{number(amounts.get(`${from} ${to}`))}</span>
  );
  const units = isMeasured && (
    <Segments
      label="Unit"
      value={unit}
      options={[
        ["area_ha", "Hectares"],
        ["cells", "Cells"],
      ]}
      onChange={setUnit}
    />
  );
  return (
    <Section title="Transitions" tools={units}>
      <p class="meaning">Each row is a class before, and each column a class after.</p>
      <Grid
        head={["From", ...codes.map((code) => label(code, "No data"))]}
        rows={codes.map((from) => [label(from, "No data"), ...codes.map((to) => cell(from, to))])}
      />
    </Section>
  );
}

function Differences({ change, label, catalogue }: PartProps & { catalogue: Catalogue }) {
  const metrics = new Map(change.differences.map(({ metric }) => [metric, catalogue.get(metric)!]));
  const [name, setName] = useState(metrics.has("np") ? "np" : [...metrics.keys()][0]);
  if (!name) return null;
  const menu = (
    <Menu label="Metric" value={name} options={metricOptions(metrics)} onChange={setName} />
  );
  return (
    <Section title="Differences" tools={menu}>
      <Meaning metric={metrics.get(name)!} />
      <Grid
        head={["Class", "Before", "After", "Difference"]}
        rows={change.differences
          .filter((each) => each.metric === name)
          .map((each) => [
            label(each.class, "The landscape"),
            number(each.before),
            number(each.after),
            signed(each.difference),
          ])}
      />
    </Section>
  );
}

function Fates({ change: { fates, legend }, label }: PartProps) {
  if (!fates) return null;
  const patches = new Map(fates.map((each) => [`${each.class} ${each.fate}`, each.patches]));
  return (
    <Section title="Patches' fates">
      <p class="meaning">
        Lost and split count patches of the map before. New and merged count those of the map after.
      </p>
      <Grid
        head={["Class", ...FATES.map(capital)]}
        rows={legend.map((each) => [
          label(each.class),
          ...FATES.map((fate) => number(patches.get(`${each.class} ${fate}`))),
        ])}
      />
    </Section>
  );
}

/** As `--format csv` prints it. */
export function transitionsTable(result: Result): Blob {
  const { regions, transitions } = result as unknown as Change;
  const lines = (rows: Change["transitions"], start = "") =>
    rows.map(
      ({ from, to, cells, area_ha }) =>
        `${start}${[from, to, cells, area_ha].map((value) => value ?? "NA")}\n`,
    );
  return new Blob([
    `${regions ? "region," : ""}from,to,cells,area_ha\n`,
    ...(regions?.flatMap((each) => lines(each.transitions, `${csvField(each.region)},`)) ??
      lines(transitions)),
  ]);
}

export function ChangeResult(props: { result: Result; catalogue: Catalogue; groups: Groups }) {
  const change = props.result as unknown as Change;
  // The groups are those of the map before, which may lack a class of the map after.
  const legend = new Map(change.legend.map((each) => [each.class, each]));
  const label = (code: Value, otherwise = "") => {
    if (code === null) return otherwise;
    const [group, own] = [props.groups.of(code), legend.get(code)];
    const style = { name: own?.name ?? group.name, colour: own?.colour ?? group.colour };
    return <ClassLabel group={{ ...group, ...style }} />;
  };
  return (
    <>
      {props.result.warnings.map((warning) => (
        <Notice kind="warning">{warning}</Notice>
      ))}
      {change.regions ? (
        <ByRegion change={change} label={label} />
      ) : (
        <>
          <Matrix change={change} label={label} />
          <Differences change={change} label={label} catalogue={props.catalogue} />
          <Fates change={change} label={label} />
        </>
      )}
    </>
  );
}
