import { useMemo, useState } from "preact/hooks";
import { get, jobPath, submit, type Catalogue } from "../api/client";
import type { CensusRequest, Job, Rect, RegionFile } from "../api/types";
import { ClassEditor } from "../form/class_editor";
import { MetricPicker } from "../form/metric_picker";
import { Outputs, PatchRules } from "../form/options";
import { RegionEditor } from "../form/region_editor";
import { AreaEditor } from "../form/area_editor";
import { Groups } from "../map/classes";
import { MapView } from "../map/map_view";
import { WindowFrame, WindowPen } from "../map/overlays";
import { InSight, RegionOutlines } from "../map/region_layers";
import { shapesOf } from "../map/regions";
import { Plane } from "../map/plane";
import { href } from "../route";
import { Awaiting, Notice, Problem } from "../ui/notice";
import { useAction } from "../ui/use_action";
import { useLoad } from "../ui/use_load";

function SubmitButton({ name, request }: { name: string; request: CensusRequest }) {
  const action = useAction();
  const run = () =>
    action.run(async () => (location.hash = href("jobs", (await submit(name, request)).id)));
  const noMetrics = request.metrics?.length === 0;
  return (
    <footer>
      <Problem error={action.error} title="The job was refused" />
      <button class="primary" disabled={action.busy || noMetrics} onClick={run}>
        {noMetrics ? "Choose a metric first" : "Run the census"}
      </button>
    </footer>
  );
}

/** The polygons that a request holds or names. */
function useRegionFile({ regions }: CensusRequest): RegionFile | undefined {
  const name = typeof regions === "string" ? regions : "";
  const saved = useLoad(name, async () =>
    name ? get<RegionFile>(`/v1/regions/${name}`) : undefined,
  );
  return typeof regions === "string" ? saved.value : regions;
}

/** A round number that gives some ten squares across. */
function gridSideFor([, , cols, rows]: Rect): number {
  return Number(Math.ceil(Math.max(cols, rows) / 10).toPrecision(1));
}

function Form({
  plane,
  first,
  catalogue,
}: {
  plane: Plane;
  first: CensusRequest;
  catalogue: Catalogue;
}) {
  const [request, setRequest] = useState(first);
  const [drawing, setDrawing] = useState(false);
  const change = (fields: CensusRequest) => setRequest((old) => ({ ...old, ...fields }));
  const setWindow = (window?: Rect) => {
    setDrawing(false);
    change({ window });
  };
  const file = useRegionFile(request);
  const shapes = useMemo(() => file && shapesOf(file, plane), [file]);
  return (
    <div class="split narrow">
      <div class="panel">
        <div class="scrolling">
          <h1>{plane.map.name}</h1>
          {plane.layout.warnings.map((warning) => (
            <Notice kind="warning">{warning}</Notice>
          ))}
          <AreaEditor
            plane={plane}
            rect={request.window}
            drawing={drawing}
            onDraw={() => setDrawing(true)}
            onChange={setWindow}
          />
          <RegionEditor
            request={request}
            change={change}
            file={file}
            firstGridSide={gridSideFor(request.window ?? plane.whole)}
          />
          <ClassEditor
            layout={plane.layout}
            reclass={request.reclass ?? {}}
            onChange={(reclass) => change({ reclass })}
          />
          <PatchRules request={request} change={change} />
          <MetricPicker
            catalogue={catalogue}
            withCores={!!request.edge_depth}
            names={request.metrics}
            onChange={(metrics) => change({ metrics })}
          />
          <Outputs request={request} change={change} />
        </div>
        <SubmitButton name={plane.map.name} request={request} />
      </div>
      <MapView
        plane={plane}
        groups={new Groups(plane.layout, request.reclass)}
        start={first.window}
      >
        {request.window && !drawing && <WindowFrame rect={request.window} />}
        {drawing && <WindowPen onDrawn={setWindow} />}
        {shapes && <RegionOutlines shapes={shapes} />}
        {shapes && <InSight shapes={shapes} />}
        {file && !shapes && (
          <div class="hint">These regions cannot be previewed, but you can run the census</div>
        )}
      </MapView>
    </div>
  );
}

/** A job's record lacks the polygons that came with it. Its result has them, if it has one. */
async function requestOf(id: string): Promise<CensusRequest> {
  const { request } = await get<Job>(jobPath(id));
  if (!request.region_field || request.regions) return request;
  const regions = await get<RegionFile>(`${jobPath(id)}/regions`).catch(() => undefined);
  return { ...request, regions, region_field: regions && "name" };
}

interface NewCensusProps {
  name: string;
  /** The job whose request the form starts from. */
  likeJob?: string;
  catalogue: Catalogue;
}

export function NewCensusView({ name, likeJob, catalogue }: NewCensusProps) {
  const { value, error } = useLoad(name, () =>
    Promise.all([Plane.open(name), likeJob ? requestOf(likeJob) : {}]),
  );
  if (!value) return <Awaiting error={error} />;
  return <Form plane={value[0]} first={value[1]} catalogue={catalogue} />;
}
