// A result with regions: one table of them all, which also colours the map.
import type Feature from "ol/Feature";
import { useMemo, useState } from "preact/hooks";
import { get, jobPath, type Catalogue } from "../api/client";
import type { Asked, RegionFile, RegionResult, Result } from "../api/types";
import type { Groups } from "../map/classes";
import { shapesOf, squaresOf } from "../map/regions";
import type { Plane } from "../map/plane";
import { numbersParam, param, useParams } from "../route";
import { Menu, Section } from "../ui/controls";
import { useLoad } from "../ui/use_load";
import { axisLabel } from "./charts";
import { firstColumns, Meaning, metricOptions, metricsIn, MetricTable } from "./metric_table";

/** A job keeps its polygons. For a query, `own` are those that the page could place by itself. */
export function useRegionShapes(job?: Asked, result?: Result, plane?: Plane, own?: Feature[]) {
  const grid = result?.regions && result.run.grid;
  const squares = useMemo(() => grid && plane && squaresOf(grid, plane), [grid, plane]);
  const id = (result?.regions && !grid && plane && job?.id) || "";
  const kept = useLoad(id, async () =>
    id ? shapesOf(await get<RegionFile>(`${jobPath(id)}/regions`), plane!) : undefined,
  );
  return { ...kept, value: squares ?? kept.value ?? own };
}

/** Which number stands for each region: a metric, of one class or of all together. */
export function useRegionMeasure(
  regions: RegionResult[] | undefined,
  catalogue: Catalogue,
  groups: Groups,
) {
  const [chosen, setCode] = useState(numbersParam("of", 1)?.[0]);
  // A class that no region has would leave the table blank.
  const isThere = useMemo(
    () => regions?.some(({ classes }) => classes.some((each) => each.class === chosen)),
    [regions, chosen],
  );
  const code = isThere === false ? undefined : chosen;
  const [wanted, setMetric] = useState(param("metric"));
  useParams({ metric: wanted, of: code?.toString() });
  const measure = useMemo(() => {
    const subjects = (regions ?? []).map((each) =>
      code === undefined ? each.landscape : each.classes.find((one) => one.class === code),
    );
    const metrics = metricsIn(
      subjects.filter((subject) => subject !== undefined),
      catalogue,
    );
    const metric = metrics.get(wanted ?? "ed") ?? [...metrics.values()].at(0);
    const rows = (regions ?? []).map(({ region }, i) => ({
      key: region,
      label: region,
      values: subjects[i]?.metrics ?? {},
    }));
    const values = new Map(rows.map((row) => [row.key, metric && row.values[metric.name]]));
    return { metrics, metric, rows, values };
  }, [regions, code, wanted]);
  const ofClass = code === undefined ? "" : `${groups.of(code).name}: `;
  const title = measure.metric ? ofClass + axisLabel(measure.metric) : "";
  return { ...measure, title, code, setCode, setMetric };
}

interface RegionTableProps {
  measure: ReturnType<typeof useRegionMeasure>;
  groups: Groups;
  onPick: (name?: string) => void;
}

export function RegionTable({ measure, groups, onPick }: RegionTableProps) {
  const { metrics, metric } = measure;
  const columns = [...new Set([...firstColumns(metrics), ...(metric ? [metric.name] : [])])];
  return (
    <Section
      title="Regions"
      tools={<span class="muted">Click one, here or on the map, for its report</span>}
    >
      <p class="actions">
        {metric && (
          <Menu
            label="Colour the regions by"
            value={metric.name}
            options={metricOptions(metrics)}
            onChange={measure.setMetric}
          />
        )}
        <Menu
          label="Class"
          value={measure.code}
          options={[
            [undefined, "of all classes together"],
            ...groups.all.map(({ code, name }): [number, string] => [code, `of ${name}`]),
          ]}
          onChange={measure.setCode}
        />
      </p>
      {metric && <Meaning metric={metric} />}
      <MetricTable
        title="Region"
        columns={columns.map((name) => metrics.get(name)!)}
        rows={measure.rows}
        onSelect={onPick}
        onSort={measure.setMetric}
      />
    </Section>
  );
}
