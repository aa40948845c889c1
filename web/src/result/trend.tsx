// A metric of the place in sight, over all the years of a series.
import * as Plot from "@observablehq/plot";
import { useMemo, useState } from "preact/hooks";
import type { Catalogue } from "../api/client";
import { checkSameInputs, keyOfInputs } from "../api/named_inputs";
import { queryEach } from "../api/query";
import type {
  Census,
  CensusRequest,
  ClassResult,
  Layers,
  Metric,
  Run,
  Subject,
} from "../api/types";
import { inTermsOf } from "../form/drawn_place";
import { requestFor } from "../form/request";
import { atTheSamePlace } from "../form/same_place";
import { Plane } from "../map/plane";
import { groupsIn } from "../map/rules";
import { param, useParams } from "../route";
import type { Year } from "../series";
import { Chart } from "../ui/chart";
import { Menu, Section, Segments } from "../ui/controls";
import { csvField } from "../ui/csv";
import { capital, number } from "../ui/format";
import { Notice, Problem } from "../ui/notice";
import { useFollowing } from "../ui/use_following";
import { noneIn } from "./absent_classes";
import { metricAxis } from "./charts";
import { save } from "./downloads";
import { metricOptions, metricsIn } from "./metric_table";
import type { Reading } from "./reading";
import { ClassLabel } from "./report";
import { keyOf } from "./use_live_census";

/** A class in one year. Without a code, it is the whole landscape. */
interface Point extends Year {
  code?: number;
  name?: string;
  colour?: string;
  subject?: Subject;
}

/** For the picked region alone. */
function narrowed(request: CensusRequest, { region, shapes }: Reading): CensusRequest | undefined {
  if (!request.regions && !request.grid) return request;
  if (!region) return undefined;
  if (request.regions) {
    // A buffer is named by its point and its radius.
    return {
      ...request,
      region: request.radii ? region.region.replace(/ \S+$/, "") : region.region,
    };
  }
  const square = shapes.value?.find((shape) => shape.get("name") === region.region);
  return square && { ...request, ...WITHOUT_A_GRID, window: square.get("rect") };
}

const WITHOUT_A_GRID = { grid: undefined, grid_origin: undefined, bbox: undefined };

/** Each class has a point in each year, so that no line passes over a year without it. */
function pointsOf(
  { layers, run }: Layers,
  years: Year[],
  catalogue: Catalogue,
  region?: string,
): Point[] {
  const counted = layers.map((layer): Census => {
    if (!layer.regions) return layer;
    return layer.regions.find((each) => each.region === region) ?? layer.regions[0];
  });
  const unlike = run.unlike_classes ?? [];
  const groups = groupsIn(run.job ?? {});
  const rules = run.maps.map((own) => {
    const { map, scheme } = { ...run, ...own };
    const leftOut = scheme?.left_out?.map((code) => `${code}=nodata`) ?? [];
    return [map?.import_rules ?? [], leftOut].flat().join() || "no rules";
  });
  // An unlike class has a line for each name and each import, and none in a year that lacks it.
  const inYear = (each: ClassResult, i: number): ClassResult => {
    if (!unlike.includes(each.class) || new Set(rules).size === 1) return each;
    const name = groups[each.class - 1]?.name ?? each.name ?? `Class ${each.class}`;
    return { ...each, name: `${name}, imported with ${rules[i]}` };
  };
  const byYear = counted.map(({ classes }, i) => classes.map((each) => inYear(each, i)));
  const areOne = (a: ClassResult, b: ClassResult) =>
    a.class === b.class && (!unlike.includes(a.class) || a.name === b.name);
  const lines: ClassResult[] = [];
  for (const each of [...byYear.flat().filter(({ name }) => name), ...byYear.flat()])
    if (!lines.some((line) => areOne(line, each))) lines.push(each);
  return counted.flatMap((census, i) => [
    { ...years[i], subject: census.landscape },
    ...lines.map((line) => {
      const own = byYear[i].find((each) => areOne(each, line));
      const subject = unlike.includes(line.class) ? own : (own ?? noneIn(census, line, catalogue));
      return { ...years[i], code: line.class, name: line.name, colour: line.colour, subject };
    }),
  ]);
}

function warningsAboutClasses(points: Point[], { unlike_classes, why_unlike = [] }: Run): string[] {
  return why_unlike.filter((_, i) => points.some(({ code }) => code === unlike_classes![i]));
}

function tidyTable(points: Point[]): Blob {
  const rows = points.flatMap(({ map, year, code, name = "", subject }) => {
    const which = code === undefined ? "landscape,NA,NA" : `class,${code},${csvField(name)}`;
    return Object.entries(subject?.metrics ?? {}).map(
      ([metric, value]) => `${map.name},${year},${which},${metric},${value ?? "NA"}\n`,
    );
  });
  return new Blob(["layer,year,level,class,name,metric,value\n", ...rows]);
}

function TrendChart({
  points,
  metric,
  reading,
}: {
  points: Point[];
  metric: Metric;
  reading: Reading;
}) {
  const value = (point: Point) => point.subject?.metrics[metric.name] ?? NaN;
  // The map's legend has only the classes of the shown year, so the chart names the others.
  const isOnTheMap = (code: number) => reading.groups.ofClass.some((each) => each?.code === code);
  const colour = ({ code, colour: own }: Point) =>
    code === undefined
      ? "currentColor"
      : (!isOnTheMap(code) && own) || reading.groups.of(code).colour;
  const absent = points.filter(
    ({ map, code }) => map === points[0].map && code !== undefined && !isOnTheMap(code),
  );
  const title = (point: Point) =>
    `${point.name ?? "Whole landscape"}, ${point.year}: ${number(value(point))}`;
  const years = [...new Set(points.map(({ year }) => year))];
  const shown = points.filter(({ map }) => map.name === reading.plane?.map.name).slice(0, 1);
  const options: Plot.PlotOptions = {
    height: 230,
    marginTop: 28,
    marginLeft: 20 + 7 * Math.max(5, ...points.map((point) => number(value(point)).length)),
    x: { label: null, tickFormat: "d", ticks: years.length <= 8 ? years : 8 },
    y: { ...metricAxis(metric), labelAnchor: "top", nice: true, tickFormat: undefined },
    color: { type: "identity" },
    marks: [
      Plot.ruleX(shown, { x: "year", strokeOpacity: 0.3 }),
      Plot.line(points, {
        x: "year",
        y: value,
        z: ({ code, name }) => `${code} ${name}`,
        stroke: colour,
        strokeWidth: 2,
      }),
      Plot.dot(points, { x: "year", y: value, fill: colour, r: 2.5, title }),
    ],
  };
  return (
    <>
      <Chart label={`${capital(metric.title)} over the years`} options={options} />
      {absent.length > 0 && (
        <p class="actions" aria-label="Only in other years">
          <span class="muted">Only in other years:</span>
          {absent.map((each) => (
            <ClassLabel group={{ code: each.code!, name: each.name!, colour: colour(each) }} />
          ))}
        </p>
      )}
    </>
  );
}

function Lines({ points, reading }: { points: Point[]; reading: Reading }) {
  const [wanted, setMetric] = useState(param("trend"));
  const [level, setLevel] = useState(param("trend_of"));
  useParams({ trend: wanted, trend_of: level });
  const focus = points.some(({ code }) => code === reading.code) ? reading.code : undefined;
  const drawn = points.filter(({ code }) =>
    level ? code === undefined : code !== undefined && (focus ?? code) === code,
  );
  const metrics = metricsIn(
    drawn.flatMap(({ subject }) => subject ?? []),
    reading.catalogue,
  );
  const metric = metrics.get(wanted ?? "pland") ?? metrics.get("np") ?? [...metrics.values()].at(0);
  return (
    <>
      <p class="actions">
        {metric && (
          <Menu
            label="Metric of the years"
            value={metric.name}
            options={metricOptions(metrics)}
            onChange={setMetric}
          />
        )}
        <Segments
          label="Level of the years"
          value={level}
          options={[
            [undefined, "Classes"],
            ["landscape", "Landscape"],
          ]}
          onChange={setLevel}
        />
        <button onClick={() => save("years.csv", tidyTable(points))}>Years (CSV)</button>
      </p>
      {metric && <TrendChart points={drawn} {...{ metric, reading }} />}
    </>
  );
}

export function Trend({
  years,
  request,
  reading,
}: {
  years: Year[];
  request: CensusRequest;
  reading: Reading;
}) {
  const sent = narrowed(requestFor("query", request).request, reading);
  const region = reading.region?.region;
  const plane = reading.plane!;
  const maps = years.map(({ map }) => map);
  const known = useMemo((): { planes?: Plane[] } => ({}), []);
  const key = sent
    ? keyOf(sent) + region + plane.projection.getCode() + keyOfInputs(reading.job)
    : "";
  const { value, last, error } = useFollowing(key, async (signal) => {
    if (!sent) return undefined;
    known.planes ??= await Promise.all(maps.map((map) => Plane.of(map)));
    const placed = atTheSamePlace(sent, plane, known.planes);
    if (!placed) {
      throw new Error(
        "The years have different coordinate systems, and this area cannot be carried over; choose the whole map.",
      );
    }
    const all = await queryEach(maps, placed, signal);
    await checkSameInputs(sent, reading.job, all.run.inputs);
    const points = pointsOf(all, years, reading.catalogue, region);
    // Unlike a region, a window knows nothing of what lies beyond it. Here one stands in for the other.
    if (request.grid || (placed.regions && !sent.regions))
      for (const { subject } of points) delete subject?.metrics.mesh_cbc;
    const warnings = all.layers
      .flatMap((layer) => [layer, ...(layer.regions ?? [])])
      .flatMap((each) => each.warnings ?? [])
      .map((each) => inTermsOf(placed, each));
    const isWhole = !placed.window && !placed.bbox && !placed.regions;
    if (isWhole && !known.planes.every((each) => each.hasGridOf(plane)))
      warnings.push(
        "The map has another grid, so it may cover other land. Draw an area to follow one place.",
      );
    return {
      points,
      warnings: new Set([...warnings, ...warningsAboutClasses(points, all.run)]),
    };
  });
  const named = (point: Point) =>
    point.code === undefined
      ? point
      : { ...point, name: point.name ?? reading.groups.of(point.code).name };
  const warnings = [...(value?.warnings ?? [])].filter(
    (each) => !reading.result?.warnings.includes(each),
  );
  return (
    <Section title="Over the years">
      <Problem error={error} />
      {!sent && <p class="meaning">Pick a region to see its years.</p>}
      {warnings.map((warning) => (
        <Notice kind="warning">{`In some years: ${warning}`}</Notice>
      ))}
      {sent && !last && !error && <p class="loading">Counting…</p>}
      {sent && last && !error && (
        <div class={value ? "trend" : "trend outdated"} inert={!value}>
          <Lines points={last.points.map(named)} reading={reading} />
        </div>
      )}
    </Section>
  );
}
