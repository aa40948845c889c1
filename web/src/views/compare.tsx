import type View from "ol/View";
import type { ComponentChildren } from "preact";
import { useMemo, useState } from "preact/hooks";
import { inConventionOf, type Catalogue } from "../api/client";
import type { Census, Job, Result } from "../api/types";
import type { Groups } from "../map/classes";
import { MapView, viewOf } from "../map/map_view";
import { WindowFrame } from "../map/overlays";
import type { Plane } from "../map/plane";
import { RegionOutlines } from "../map/region_layers";
import { RequestChips } from "../result/job_text";
import { Meaning, metricOptions, metricsIn } from "../result/metric_table";
import { pairingOf, pairsOf, type Pairing } from "../result/class_pairs";
import { LETTERS, PairBars, PairTable } from "../result/pairs";
import { useRegionShapes } from "../result/region_report";
import { ClassLabel } from "../result/report";
import { useJob, usePlaneOf } from "../result/use_job";
import { href, param, useParams } from "../route";
import { CopyLink, Menu, Section } from "../ui/controls";
import { capital } from "../ui/format";
import { Awaiting, Notice } from "../ui/notice";
import { useLoad } from "../ui/use_load";

const MAX_REGIONS_IN_MENU = 5000;

interface Side {
  job: Job;
  result: Result;
  plane?: Plane;
  groups: Groups;
}

function SideMap({
  side: { job, result, plane, groups },
  region,
  letter,
  view,
  children,
}: {
  side: Side;
  region?: string;
  letter: string;
  view?: View;
  children: ComponentChildren;
}) {
  const shapes = useRegionShapes(job, result, plane).value;
  const outlines = useMemo(
    () => shapes?.filter((each) => each.get("name") === region),
    [shapes, region],
  );
  return (
    <div class="card side">
      <h2>
        <span class={`letter ${letter}`}>{letter}</span>{" "}
        <a href={href("jobs", job.id)}>{job.raster}</a> <RequestChips job={job} />
        {children}
      </h2>
      {plane && (
        <MapView plane={plane} groups={groups} start={job.request.window} view={view}>
          {job.request.window && <WindowFrame rect={job.request.window} />}
          {outlines && <RegionOutlines shapes={outlines} />}
        </MapView>
      )}
    </div>
  );
}

/** The second pairing is for a reader who confirms that the maps follow one scheme. */
function Comparison({
  sides,
  all,
  pairings,
}: {
  sides: Side[];
  all: Catalogue;
  pairings: Pairing[];
}) {
  const [a, b] = sides;
  const [ours, theirs] = sides.map(({ job }) => inConventionOf(job.request, all));
  const catalogue = new Map(
    [...ours].filter(([name, { unit }]) => unit === theirs.get(name)!.unit),
  );
  const ofOneJob = a.job.id === b.job.id ? a.result.regions : undefined;
  const [picked, setPicked] = useState(
    ["a", "b"].map((side, i) => param(side) ?? ofOneJob?.[i]?.region),
  );
  // A side follows the other, until it is given a region of its own.
  const regions = sides.map(({ result }, i) => {
    const name = picked[i] ?? picked[1 - i];
    return result.regions?.find(({ region }) => region === name) ?? result.regions?.[0];
  });
  const censuses = sides.map(({ result }, i) => regions[i] ?? (result as Census));
  const shared = useMemo(
    () => (a.plane && a.job.version === b.job.version ? viewOf(a.plane) : undefined),
    [],
  );
  const metrics = metricsIn(
    censuses.flatMap((census) => census.classes),
    catalogue,
  );
  const [wanted, setName] = useState(param("metric"));
  const [codes, setCodes] = useState(param("codes"));
  useParams({ a: picked[0], b: picked[1], metric: wanted, codes });
  const name = metrics.get(wanted ?? "np")?.name ?? [...metrics.keys()][0];
  const counted = sides.map((side, i) => ({ ...side, census: censuses[i] }));
  const isConfirmed = codes === "same";
  const pairs = pairsOf(counted, all, pairings.at(isConfirmed ? -1 : 0)!);
  const mustAsk =
    pairings.length > 1 && censuses.some(({ classes }) => classes.some(({ name }) => !name));
  const landscapes = censuses.map((census) => census.landscape);
  return (
    <div class="page wide">
      <div class="heading">
        <h1>Two jobs side by side</h1>
        {censuses[0].digest === censuses[1].digest && (
          <span class="muted">Their digests agree: they found the same patches.</span>
        )}
        <CopyLink />
      </div>
      {catalogue.size < all.size && (
        <Notice kind="warning">
          These jobs follow different conventions, so metrics whose units differ are left out.
        </Notice>
      )}
      {mustAsk && (
        <Notice kind="warning">
          <p>A map is gone, so nothing tells whether a code means the same in both jobs.</p>
          <button onClick={() => setCodes(isConfirmed ? undefined : "same")}>
            {isConfirmed ? "Keep the codes apart" : "Pair equal codes"}
          </button>
        </Notice>
      )}
      <div class="halves">
        {sides.map((side, i) => (
          <SideMap side={side} region={regions[i]?.region} letter={LETTERS[i]} view={shared}>
            {side.result.regions && (
              <Menu
                label={`Region of ${LETTERS[i]}`}
                value={regions[i]!.region}
                options={side.result.regions
                  .slice(0, MAX_REGIONS_IN_MENU)
                  .map(({ region }) => [region, region])}
                onChange={(next) => setPicked(picked.map((old, j) => (j === i ? next : old)))}
              />
            )}
          </SideMap>
        ))}
        {name && (
          <Section
            title="Class by class"
            tools={
              <Menu
                label="Metric"
                value={name}
                options={metricOptions(metrics)}
                onChange={setName}
              />
            }
          >
            <Meaning metric={metrics.get(name)!} />
            <PairBars pairs={pairs} metric={metrics.get(name)!} />
            <PairTable
              title="Class"
              rows={pairs.map(({ group, subjects }) => ({
                label: <ClassLabel group={group} />,
                values: subjects.map((each) => each?.metrics[name]),
              }))}
            />
          </Section>
        )}
        <Section title="The landscape as a whole">
          <PairTable
            title="Metric"
            rows={[...metricsIn(landscapes, catalogue).values()].map((metric) => ({
              label: (
                <span title={metric.definition}>
                  {capital(metric.title)} <small>{metric.unit}</small>
                </span>
              ),
              values: landscapes.map((each) => each.metrics[metric.name]),
            }))}
          />
        </Section>
      </div>
    </div>
  );
}

function useSide(id: string): { side?: Side; error?: Error } {
  const { job, result, error } = useJob(id);
  const { plane, groups, error: mapError } = usePlaneOf(job);
  if (
    job?.state === "failed" ||
    (job && (job.kind !== "census" || job.layers || job.request.region_table))
  ) {
    return { error: new Error(`The job ${id} has no census to compare; choose another.`) };
  }
  return job && result && (plane || mapError)
    ? { side: { job, result, plane, groups } }
    : { error };
}

export function CompareView({ ids, catalogue }: { ids: string[]; catalogue: Catalogue }) {
  const [a, b] = [useSide(ids[0]), useSide(ids[1])];
  const sides = a.side && b.side && [a.side, b.side];
  const { value: pairings, error } = useLoad(sides ? ids.join() : "", async () => {
    if (!sides) return undefined;
    const usual = await pairingOf(sides, false);
    return usual.is_scheme_unknown ? [usual, await pairingOf(sides, true)] : [usual];
  });
  if (!sides || !pairings) return <Awaiting error={a.error ?? b.error ?? error} />;
  return <Comparison key={ids.join()} sides={sides} all={catalogue} pairings={pairings} />;
}
