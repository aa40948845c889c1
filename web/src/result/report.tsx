// One landscape's result.
import { useState } from "preact/hooks";
import type { Catalogue } from "../api/client";
import type { Census, Patch } from "../api/types";
import { HEADLINE_METRICS, MetricList } from "../form/metric_picker";
import type { Group, Groups } from "../map/classes";
import { Figures, Menu, Section, Swatch } from "../ui/controls";
import { capital, count, number } from "../ui/format";
import { Notice } from "../ui/notice";
import { ClassBars, SizeDistribution } from "./charts";
import { firstColumns, Meaning, metricOptions, metricsIn, MetricTable } from "./metric_table";

interface ReportProps {
  census: Census;
  catalogue: Catalogue;
  groups: Groups;
  cellHectares?: number;
  /** The class and the cell that the reader has picked. */
  focus?: number;
  cell?: number[];
  onFocus: (code?: number) => void;
  onPatch: (patch: Patch) => void;
}

export function ClassLabel({ group }: { group: Group }) {
  return (
    <span class="class-label" title={`${group.name} (${group.code})`}>
      <Swatch colour={group.colour} />
      {group.name}
    </span>
  );
}

function Headline({ census, catalogue }: ReportProps) {
  const { metrics } = census.landscape;
  const shown = HEADLINE_METRICS.filter((name) => typeof metrics[name] === "number").map((name) =>
    catalogue.get(name)!,
  );
  return (
    <Figures
      items={shown.map(({ name, title, unit }) => [capital(title), number(metrics[name]), unit])}
    />
  );
}

function ByClass({ census, catalogue, groups, focus, onFocus }: ReportProps) {
  const metrics = metricsIn(census.classes, catalogue);
  // The reader's choices outlast a result, and the next one may have other metrics.
  const [chosen, setColumns] = useState<string[]>();
  const columns = chosen?.filter((name) => metrics.has(name)) ?? firstColumns(metrics);
  const [wanted, setCharted] = useState("np");
  const charted = metrics.has(wanted) ? wanted : [...metrics.keys()][0];
  if (metrics.size === 0) return null;
  const columnMenu = (
    <details class="menu">
      <summary class="button">Columns</summary>
      <MetricList catalogue={metrics} chosen={columns} onChange={setColumns} />
    </details>
  );
  return (
    <>
      <Section title="Classes" tools={columnMenu}>
        <MetricTable
          title="Class"
          columns={columns.map((name) => metrics.get(name)!)}
          rows={census.classes.map((each) => ({
            key: each.class,
            label: <ClassLabel group={groups.of(each.class)} />,
            values: each.metrics,
          }))}
          total={census.landscape}
          selected={focus}
          onSelect={onFocus}
          onSort={setCharted}
        />
      </Section>
      <Section
        title="Class by class"
        tools={
          <Menu
            label="Metric of the bars"
            value={charted}
            options={metricOptions(metrics)}
            onChange={setCharted}
          />
        }
      >
        <Meaning metric={metrics.get(charted)!} />
        <ClassBars census={census} groups={groups} focus={focus} metric={metrics.get(charted)!} />
      </Section>
    </>
  );
}

function LargestPatches({ census, groups, focus, cell, onPatch }: ReportProps) {
  const subject = census.classes.find((each) => each.class === focus) ?? census.landscape;
  return (
    <Section title="Largest patches" tools={<span class="muted">Click one to fly to it</span>}>
      <ol class="largest">
        {subject.largest_patches?.map((patch) => (
          <li>
            <button
              aria-pressed={patch.col === cell?.[0] && patch.row === cell[1]}
              onClick={() => onPatch(patch)}
            >
              <ClassLabel group={groups.of(patch.class)} />
              <span class="link">
                {patch.area_ha === null
                  ? count(patch.cells, "cell")
                  : `${number(patch.area_ha)} ha`}
              </span>
            </button>
          </li>
        ))}
      </ol>
    </Section>
  );
}

function WholeLandscape({ census: { landscape }, catalogue }: ReportProps) {
  return (
    <Section title="The landscape as a whole">
      <details>
        <summary>Each metric, with its meaning</summary>
        <table class="glossary">
          {[...metricsIn([landscape], catalogue).values()].map((metric) => (
            <tr>
              <th scope="row">
                {capital(metric.title)}
                <Meaning metric={metric} />
              </th>
              <td class="number">
                {number(landscape.metrics[metric.name])} <small>{metric.unit}</small>
              </td>
            </tr>
          ))}
        </table>
      </details>
    </Section>
  );
}

export function Report(props: ReportProps) {
  if (props.census.classes.length === 0) {
    return (
      <Notice kind="empty" title="There are no patches here">
        Every cell is no-data or was left out. Choose another area, or keep more classes.
      </Notice>
    );
  }
  return (
    <>
      <Headline {...props} />
      <ByClass {...props} />
      {props.census.landscape.histogram && <SizeDistribution {...props} />}
      {props.census.landscape.largest_patches && <LargestPatches {...props} />}
      <WholeLandscape {...props} />
    </>
  );
}
