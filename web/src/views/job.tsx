import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Catalogue } from "../api/client";
import { withLegendOf } from "../api/saved_legends";
import type { Job, Result } from "../api/types";
import { inTermsOf } from "../form/drawn_place";
import { linkToFormOf } from "../form/link";
import { Sketches } from "../form/what_if";
import { linkToWindowMapOf } from "../form/window_map_editor";
import { JobRaster, strideOf } from "../map/job_raster";
import { MapView, useSurface } from "../map/map_view";
import { Legend, PartVeils, WindowFrame } from "../map/overlays";
import { InSight, RegionOutlines } from "../map/region_layers";
import { AnalysisResult, hasOwnMap } from "../result/analysis";
import { ChangeResult } from "../result/change";
import { DensityResult } from "../result/density";
import { Downloads } from "../result/downloads";
import { JobSummary, mapNames, Pending, RequestChips, StateBadge } from "../result/job_text";
import { Findings, ReadingLayers, useReading, type Reading } from "../result/reading";
import { useRegionShapes } from "../result/region_report";
import { mapsOf, useJob, usePlaneOf } from "../result/use_job";
import { href, param, useParams } from "../route";
import { CopyLink, Menu } from "../ui/controls";
import { Awaiting, Problem } from "../ui/notice";

/** A table of regions holds the metrics in place of the result. */
const hasFindings = (job?: Job) => job?.kind === "census" && !job.request.region_table;

function Title({ job, result }: { job: Job; result?: Result }) {
  const form = hasFindings(job) && !job.layers ? linkToFormOf(job) : linkToWindowMapOf(job);
  return (
    <div class="job-title">
      <div class="heading">
        <h1>
          {mapNames(job)} <StateBadge job={job} />
        </h1>
        <span class="actions">
          <CopyLink />
          {form && (
            <a class="button" href={form}>
              Change and run again
            </a>
          )}
          {job.kind === "census" && !job.layers && result?.regions && (
            <a class="button" href={href("jobs", job.id, job.id)}>
              Compare two regions
            </a>
          )}
          {job.kind === "import" && job.state === "done" && (
            <a class="button primary" href={href("maps", job.raster)}>
              Take a census
            </a>
          )}
        </span>
      </div>
      <RequestChips job={job} />
      <JobSummary job={job} result={result} />
    </div>
  );
}

function AnalysisLayers(props: { job: Job; result?: Result; children: ComponentChildren }) {
  const { job, result, children } = props;
  const shapes = useRegionShapes(job, result, useSurface().plane).value;
  return (
    <>
      {result && hasOwnMap(job) ? <JobRaster job={job} result={result} /> : children}
      {shapes && <RegionOutlines shapes={shapes} />}
    </>
  );
}

interface JobMapProps {
  job: Job;
  result?: Result;
  reading: Reading;
  error?: Error;
}

function JobMap({ job, result, reading, error }: JobMapProps) {
  const { plane, groups, shapes } = reading;
  if (!plane) {
    return (
      <div class="map">
        <Problem error={error} title="This job's map cannot be shown" />
      </div>
    );
  }
  const { window } = job.request;
  // With a stride, a job's parts are rectangles of its own raster.
  const parts = strideOf(job) === 1 ? job.parts : undefined;
  return (
    <MapView plane={plane} groups={groups} focus={reading.code} start={window} inLink>
      <Sketches request={job.request} groups={groups} />
      {job.state === "pending" && (
        <PartVeils parts={parts ?? [{ rect: window ?? plane.whole, done: job.progress ?? 0 }]} />
      )}
      {window && <WindowFrame rect={window} />}
      {shapes.value && !reading.region && <InSight shapes={shapes.value} />}
      {!["census", "import"].includes(job.kind) ? (
        <AnalysisLayers job={job} result={result}>
          <Legend groups={groups} focus={reading.code} onFocus={reading.setCode} />
        </AnalysisLayers>
      ) : (
        <ReadingLayers
          reading={reading}
          request={withLegendOf(job.asRun, job.request)}
          groups={groups}
        >
          <Legend groups={groups} focus={reading.code} onFocus={reading.setCode} />
        </ReadingLayers>
      )}
    </MapView>
  );
}

export function JobView({ id, catalogue }: { id: string; catalogue: Catalogue }) {
  const [layer, setLayer] = useState(param("layer"));
  useParams({ layer });
  const { job, result, all, map, error } = useJob(id, layer);
  const { plane, error: mapError } = usePlaneOf(job && { ...job, ...map });
  const reading = useReading(catalogue, plane, job, hasFindings(job) ? result : undefined);
  if (!job) return <Awaiting error={error} />;
  return (
    <div class="split">
      <div class="panel scrolling">
        <Title job={job} result={result} />
        {job.layers && map && (
          <Menu
            label="The map to show"
            value={map.raster}
            options={mapsOf(job).map(({ raster }) => [raster, raster])}
            onChange={setLayer}
          />
        )}
        <Problem error={error} />
        {job.state === "pending" && <Pending job={job} />}
        {job.reason && (
          <Problem
            error={new Error(inTermsOf(job.request, job.reason))}
            title="This job has no result"
          />
        )}
        {result && job.kind !== "import" && (
          <>
            {hasFindings(job) ? (
              <Findings reading={reading} />
            ) : job.kind === "density" ? (
              <DensityResult result={result} />
            ) : job.kind === "change" ? (
              <ChangeResult result={result} catalogue={reading.catalogue} groups={reading.groups} />
            ) : (
              <AnalysisResult result={result} />
            )}
            <Downloads asked={{ ...job, ...map }} result={result} all={all} />
          </>
        )}
      </div>
      <JobMap key={map?.version} job={job} result={result} reading={reading} error={mapError} />
    </div>
  );
}
