// A metric of the place in sight, over all the years of a series.
import * as Plot from "@observablehq/plot";
import { useMemo, useState } from "preact/hooks";
import type { Catalogue } from "../api/client";
import { checkSameInputs, keyOfInputs } from "../api/named_inputs";
import { queryEach } from "../api/query";
import type { Census, CensusRequest, ClassResult, Layers, Metric, Subject } from "../api/types";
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
import { keyOf } from "./use_live_census";

/** A class in one year. Without a code, it is the whole landscape. */
interface Point extends Year {
  code?: number;
  name?: string;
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
  // The names of a job's groups go by the codes too, so they settle nothing.
  const isNamedIn = (layer: Layers["layers"][number], code: number) =>
    (layer.regions ?? [layer as Census]).some(({ classes }) =>
      classes.some((each) => each.class === code && each.name),
    );
  const unlike = (run.unlike_classes ?? []).filter(
    (code) => run.job?.group || !layers.every((layer) => isNamedIn(layer, code)),
  );
  const groups = groupsIn(run.job ?? {});
  const inYear = (i: number, each: ClassResult): ClassResult => {
    if (!unlike.includes(each.class)) return each;
    const rules = (run.maps[i].map ?? run.map)?.import_rules ?? "no rules";
    return {
      ...each,
      name: `${groups[each.class - 1]?.name ?? `Class ${each.class}`}, imported with ${rules}`,
    };
  };
  const censuses = counted.map((census, i) => ({
    ...census,
    classes: census.classes.map((each) => inYear(i, each)),
  }));
  const classes = censuses.flatMap((census) => census.classes);
  // A code that two years name differently is two classes, and neither is known in the other's years.
  const areOne = (a: ClassResult, b: ClassResult) =>
    a.class === b.class && (!a.name || !b.name || a.name.toLowerCase() === b.name.toLowerCase());
  const lines: ClassResult[] = [];
  for (const each of [...classes.filter(({ name }) => name), ...classes])
    if (!lines.some((line) => areOne(line, each))) lines.push(each);
  // Nor is a class known in a year that has its name under another code.
  const has = (census: Census, code: number) => census.classes.some((each) => each.class === code);
  const hasMoved = (line: ClassResult, census: Census) =>
    !!line.name &&
    census.classes.some(
      (other) =>
        other.name?.toLowerCase() === line.name?.toLowerCase() &&
        censuses.some((each) => has(each, line.class) && !has(each, other.class)),
    );
  return censuses.flatMap((census, i) => [
    { ...years[i], subject: census.landscape },
    ...lines.map((line) => {
      const own = census.classes.find((each) => each.class === line.class);
      const isKnown = areOne(own ?? inYear(i, line), line) && (own || !hasMoved(line, census));
      const subject = isKnown ? (own ?? noneIn(census, line, catalogue)) : undefined;
      return { ...years[i], code: line.class, name: line.name, subject };
    }),
  ]);
}

function warningsAboutNames(points: Point[], unlike: number[] = []): string[] {
  const lines = points.filter(({ year }) => year === points[0].year);
  return lines.flatMap(({ code, name }) => {
    const first = lines.find((each) => each.code === code)!.name;
    const remedy = unlike.includes(code!)
      ? "Import all years with the same rules."
      : "If they are one class, choose one --legend for all years.";
    return first === name ? [] : `Class ${code} is “${first}”, and in others “${name}”. ${remedy}`;
  });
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
  const colour = ({ code }: Point) =>
    code === undefined ? "currentColor" : reading.groups.of(code).colour;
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
  return <Chart label={`${capital(metric.title)} over the years`} options={options} />;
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
      warnings: new Set([...warnings, ...warningsAboutNames(points, all.run.unlike_classes)]),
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
