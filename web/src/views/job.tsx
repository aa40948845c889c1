import type { Catalogue } from "../api/client";
import type { Job, Result } from "../api/types";
import { MapView } from "../map/map_view";
import { Legend, PartVeils, WindowFrame } from "../map/overlays";
import { InSight } from "../map/region_layers";
import { AnalysisResult } from "../result/analysis";
import { ChangeResult } from "../result/change";
import { Downloads } from "../result/downloads";
import { JobSummary, mapNames, Pending, RequestChips, StateBadge } from "../result/job_text";
import { Findings, ReadingLayers, useReading, type Reading } from "../result/reading";
import { useJob, usePlaneOf } from "../result/use_job";
import { href } from "../route";
import { CopyLink } from "../ui/controls";
import { Awaiting, Problem } from "../ui/notice";
import { linkToFormOf } from "./census";

function Title({ job, result }: { job: Job; result?: Result }) {
  return (
    <div class="job-title">
      <div class="heading">
        <h1>
          {mapNames(job)} <StateBadge job={job} />
        </h1>
        <span class="actions">
          <CopyLink />
          {job.kind === "census" && (
            <a class="button" href={linkToFormOf(job)}>
              Change and run again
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

function JobMap({ job, reading, error }: { job: Job; reading: Reading; error?: Error }) {
  const { plane, groups, shapes } = reading;
  if (!plane) {
    return (
      <div class="map">
        <Problem error={error} title="This job's map cannot be shown" />
      </div>
    );
  }
  const { window } = job.request;
  return (
    <MapView plane={plane} groups={groups} focus={reading.code} start={window} inLink>
      {job.state === "pending" && (
        <PartVeils
          parts={job.parts ?? [{ rect: window ?? plane.whole, done: job.progress ?? 0 }]}
        />
      )}
      {window && <WindowFrame rect={window} />}
      {shapes.value && !reading.region && <InSight shapes={shapes.value} />}
      <ReadingLayers reading={reading} request={job.request} groups={groups}>
        <Legend groups={groups} focus={reading.code} onFocus={reading.setCode} />
      </ReadingLayers>
    </MapView>
  );
}

export function JobView({ id, catalogue }: { id: string; catalogue: Catalogue }) {
  const { job, result, error } = useJob(id);
  const { plane, error: mapError } = usePlaneOf(job);
  const reading = useReading(catalogue, plane, job, job?.kind === "census" ? result : undefined);
  if (!job) return <Awaiting error={error} />;
  return (
    <div class="split">
      <div class="panel scrolling">
        <Title job={job} result={result} />
        <Problem error={error} />
        {job.state === "pending" && <Pending job={job} />}
        {job.reason && <Problem error={new Error(job.reason)} title="This job has no result" />}
        {result && job.kind !== "import" && (
          <>
            {job.kind === "census" ? (
              <Findings reading={reading} />
            ) : job.kind === "change" ? (
              <ChangeResult result={result} catalogue={catalogue} groups={reading.groups} />
            ) : (
              <AnalysisResult result={result} />
            )}
            <Downloads job={job} result={result} />
          </>
        )}
      </div>
      <JobMap job={job} reading={reading} error={mapError} />
    </div>
  );
}
