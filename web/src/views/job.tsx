import { useMemo, useState } from "preact/hooks";
import { jobPath, send, type Catalogue } from "../api/client";
import type { Job, Result } from "../api/types";
import { MapView } from "../map/map_view";
import { Legend, PartVeils, PatchPin, WindowFrame } from "../map/overlays";
import { Choropleth, InSight, RegionOutlines } from "../map/region_layers";
import { Downloads } from "../result/downloads";
import { RequestChips, StateBadge } from "../result/job_text";
import { RegionTable, useRegionMeasure, useRegionShapes } from "../result/region_report";
import { Report, type Focus } from "../result/report";
import { useJob, usePlaneOf } from "../result/use_job";
import { href } from "../route";
import { count, duration, moment } from "../ui/format";
import { Awaiting, Notice, Problem } from "../ui/notice";
import { useAction } from "../ui/use_action";

function Title({ job, result }: { job: Job; result?: Result }) {
  return (
    <div class="job-title">
      <div class="heading">
        <h1>
          {job.raster} <StateBadge job={job} />
        </h1>
        {job.kind === "census" && (
          <a class="button" href={href("maps", job.raster, job.id)}>
            Change and run again
          </a>
        )}
        {job.kind === "import" && job.state === "done" && (
          <a class="button primary" href={href("maps", job.raster)}>
            Take a census
          </a>
        )}
      </div>
      <RequestChips job={job} />
      <p class="muted">
        {job.user}, {moment(job.submitted)} ·{" "}
        <a href={href("cluster", job.id)} title="See its timeline">
          {result ? `computed in ${duration(result.run.seconds)}` : "timeline"}
        </a>
        {result?.digest && (
          <>
            {" "}
            · digest <code>{result.digest}</code>
          </>
        )}
      </p>
    </div>
  );
}

function Pending({ job }: { job: Job }) {
  const action = useAction();
  const finished = job.parts?.filter((part) => part.done === 1).length;
  const running = job.parts?.length
    ? `${finished} of ${count(job.parts.length, "part")} finished`
    : "Running";
  return (
    <section>
      <div class="heading">
        <h2>{job.queue_position ? "Waiting for its turn" : running}</h2>
        <button
          disabled={action.busy}
          onClick={() => action.run(() => send(`${jobPath(job.id)}/cancel`, { method: "POST" }))}
        >
          Cancel
        </button>
      </div>
      <progress value={job.progress ?? 0} />
      {job.waiting_for && <Notice kind="warning">{job.waiting_for}</Notice>}
      <p class="meaning">
        The job is safely recorded. You can close this page and come back to its address.
      </p>
      <Problem error={action.error} />
    </section>
  );
}

/** What the reader has picked, which the panel and the map both show. */
function useReading(id: string, catalogue: Catalogue) {
  const { job, result, error } = useJob(id);
  const { plane, groups, error: mapError } = usePlaneOf(job);
  const shapes = useRegionShapes(job, result, plane);
  const measure = useRegionMeasure(result?.regions, catalogue);
  const [focus, setFocus] = useState<Focus>({});
  const [region, setRegion] = useState<string>();
  const pickRegion = (name?: string) => {
    setRegion(name);
    setFocus({});
  };
  return {
    job,
    result,
    error: error ?? shapes.error,
    plane,
    groups,
    mapError,
    shapes: shapes.value,
    measure,
    focus,
    setFocus,
    region,
    pickRegion,
  };
}

type Reading = ReturnType<typeof useReading>;

function Findings({
  reading,
  result,
  catalogue,
}: {
  reading: Reading;
  result: Result;
  catalogue: Catalogue;
}) {
  const { groups, plane, region, pickRegion, focus, setFocus } = reading;
  const census = result.regions ? result.regions.find((each) => each.region === region) : result;
  return (
    <>
      {result.warnings.map((warning) => (
        <Notice kind="warning">{warning}</Notice>
      ))}
      {result.regions && !census && (
        <RegionTable measure={reading.measure} groups={groups} onPick={pickRegion} />
      )}
      {result.regions && census && (
        <div class="heading region-title">
          <h2>Region {region}</h2>
          <button onClick={() => pickRegion(undefined)}>Back to all regions</button>
        </div>
      )}
      {census && (
        <Report
          census={census}
          catalogue={catalogue}
          groups={groups}
          cellHectares={plane?.cellHectares}
          focus={focus}
          onFocus={setFocus}
        />
      )}
    </>
  );
}

function JobMap({ job, reading }: { job: Job; reading: Reading }) {
  const { plane, groups, shapes, measure, focus, region } = reading;
  const outlines = useMemo(
    () => shapes?.filter((shape) => region === undefined || shape.get("name") === region),
    [shapes, region],
  );
  if (!plane) {
    return (
      <div class="map">
        <Problem error={reading.mapError} title="This job's map cannot be shown" />
      </div>
    );
  }
  const { window } = job.request;
  const coloured = region === undefined && shapes;
  return (
    <MapView plane={plane} groups={groups} focus={focus.code} start={window}>
      {job.state === "pending" && (
        <PartVeils
          parts={job.parts ?? [{ rect: window ?? plane.whole, done: job.progress ?? 0 }]}
        />
      )}
      {window && <WindowFrame rect={window} />}
      {outlines && <InSight shapes={outlines} />}
      {outlines && !coloured && <RegionOutlines shapes={outlines} />}
      {focus.patch && <PatchPin patch={focus.patch} />}
      {coloured ? (
        <Choropleth
          shapes={coloured}
          title={measure.title}
          values={measure.values}
          onPick={reading.pickRegion}
        />
      ) : (
        <Legend groups={groups} focus={focus.code} onFocus={(code) => reading.setFocus({ code })} />
      )}
    </MapView>
  );
}

export function JobView({ id, catalogue }: { id: string; catalogue: Catalogue }) {
  const reading = useReading(id, catalogue);
  const { job, result, error } = reading;
  if (!job) return <Awaiting error={error} />;
  return (
    <div class="split">
      <div class="panel scrolling">
        <Title job={job} result={result} />
        <Problem error={error} />
        {job.state === "pending" && <Pending job={job} />}
        {job.reason && <Problem error={new Error(job.reason)} title="This job has no result" />}
        {result && job.kind === "census" && (
          <>
            <Findings reading={reading} result={result} catalogue={catalogue} />
            <Downloads job={job} result={result} />
          </>
        )}
      </div>
      <JobMap job={job} reading={reading} />
    </div>
  );
}
