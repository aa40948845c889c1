// A map, with the form of a census on one side and its result on the other.
import type { Coordinate } from "ol/coordinate";
import type { ComponentChildren } from "preact";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { get, inConventionOf, jobPath, session, type Catalogue } from "../api/client";
import { withLegendOf } from "../api/saved_legends";
import type { CensusRequest, Rect, RegionFile } from "../api/types";
import { AreaEditor } from "../form/area_editor";
import { ClassEditor } from "../form/class_editor";
import { drawnIn, handlesOf, NO_REGIONS, placeOf } from "../form/drawn_place";
import { fitsInLink, formInLink, jobWithRegions, paramsOf } from "../form/link";
import { MetricPicker } from "../form/metric_picker";
import { depthOf, Outputs, PatchRules } from "../form/options";
import { OtherOptions } from "../form/other_options";
import { ChangeStarter, YearSlider } from "../form/other_years";
import { RegionEditor } from "../form/region_editor";
import { useForm, type FormSource } from "../form/use_form";
import { Sketches, WhatIfEditor, withSketch } from "../form/what_if";
import { questionInLink, WindowMapEditor } from "../form/window_map_editor";
import { Groups } from "../map/classes";
import { Handles, Pen, type Form } from "../map/drawing";
import { MapView } from "../map/map_view";
import { PartVeils, WindowFrame } from "../map/overlays";
import { Plane } from "../map/plane";
import { InSight, RegionOutlines } from "../map/region_layers";
import { named, shapesOf } from "../map/regions";
import { roughCircles } from "../regions/points";
import { LiveResults } from "../result/live_results";
import { ReadingLayers, useReading, type Reading } from "../result/reading";
import { useLiveCensus } from "../result/use_live_census";
import { setPlace, useParams } from "../route";
import { seriesOf } from "../series";
import { Awaiting, FormChange, Notice, Problem } from "../ui/notice";
import { LeftOut, listMaps } from "./map_list";
import { useAction } from "../ui/use_action";
import { useFollowing } from "../ui/use_following";
import { useLoad } from "../ui/use_load";

/** The polygons that a request holds or names. */
function useRegionFile(request: CensusRequest): RegionFile | undefined {
  const { regions } = request;
  const job = jobWithRegions(request);
  const name = typeof regions === "string" ? regions : "";
  const path = job ? `${jobPath(job)}/regions` : `/v1/regions/${encodeURIComponent(name)}`;
  const saved = useLoad(name, async () => (name ? get<RegionFile>(path) : undefined));
  return typeof regions === "string" ? saved.value : regions;
}

/** The last job that had the form's file of polygons, with the same names and radii. */
function useJobWithPolygons(request: CensusRequest, currentJob?: string) {
  const { regions, region_field, radii } = request;
  const known = useMemo((): { id?: string } => ({}), [regions, region_field, radii]);
  if (!fitsInLink(request, "regions")) known.id = currentJob ?? known.id;
  return known.id;
}

/** A picked cell, and the name of a square, mean another place on another grid. */
function usePicksOfOneGrid(plane: Plane, { grid }: CensusRequest, reading: Reading) {
  const last = useRef(plane);
  useEffect(() => {
    if (!plane.hasGridOf(last.current)) grid ? reading.pickRegion() : reading.setPick(undefined);
    last.current = plane;
  }, [plane]);
}

/** A square is named by its row and column, so on another grid the same name is another place. */
function useSquareOfOneGrid({ grid, grid_origin, window, bbox }: CensusRequest, reading: Reading) {
  const squares = JSON.stringify(grid === undefined ? null : [grid, grid_origin, window, bbox]);
  const last = useRef(squares);
  useEffect(() => {
    if (squares !== last.current && last.current !== "null") reading.pickRegion();
    last.current = squares;
  }, [squares]);
}

/** The cluster says what is wrong with any other. */
const ifDrawable = (rect?: Rect) => (rect && rect[2] > 0 && rect[3] > 0 ? rect : undefined);

/** What the pen in the reader's hand will make. A planting has a class. */
type Tool = { form: Form; isSketch?: boolean; code?: number; problem?: string };

interface WorkbenchProps extends FormSource {
  catalogue: Catalogue;
  /** Whether the slider shows a year whose map has not come yet. */
  isBehind: boolean;
  /** They come first in the form. */
  children: ComponentChildren;
}

function Workbench(props: WorkbenchProps) {
  const { plane, catalogue, maps, years, isBehind } = props;
  const { request, change, lost, versions, missing: lacking, notices } = useForm(props);
  const readingRegions = useAction();
  const missing = lacking ?? (readingRegions.error && "Mend the regions first");
  const file = useRegionFile(request);
  const shapes = useMemo(() => {
    const own = file && named(file, request.region_field);
    const polygons = own && request.radii ? roughCircles(own, request.radii, plane) : own;
    return polygons && shapesOf(polygons, plane);
  }, [file, request.region_field, request.radii, plane.projection.getCode()]);
  const live = useLiveCensus(plane, missing ? undefined : request);
  const reading = useReading(catalogue, plane, live.shown?.asked, live.shown?.result, shapes);
  usePicksOfOneGrid(plane, request, reading);
  useSquareOfOneGrid(request, reading);
  const regroup = (fields: CensusRequest) => {
    change(fields);
    reading.setCode(undefined);
    reading.measure.setCode(undefined);
  };
  const current = live.current ? live.shown?.asked : undefined;
  // Only the cluster turns a bbox into cells.
  const typed = request.bbox ? current?.request.window : request.window;
  const window = ifDrawable(typed);

  const [isHeld, setHeld] = useState(false);
  const params = paramsOf(request, lost, useJobWithPolygons(request, current?.id));
  useParams(isHeld ? {} : { ...params, ...versions }); // Browsers limit how often an address changes.

  const [tool, setTool] = useState<Tool>();
  const isDrawn = !!drawnIn(request);
  const setArea = (place: CensusRequest) => {
    setTool(undefined);
    change({ ...(isDrawn && NO_REGIONS), ...place });
  };
  const onDrawn = ({ form, isSketch, code }: Tool, points: Coordinate[]) => {
    setTool(undefined);
    if (isSketch) return change(withSketch(request, points, plane, code));
    const place = placeOf(form, points, plane);
    if (form === "window" && !place.window)
      return setTool({ form, problem: "That window holds no cell of the map" });
    setArea(place);
  };
  const groups = new Groups(plane, request);
  const codes = groups.all.map(({ code }) => code).join();
  const [linked] = useState(() => ({ codes, question: questionInLink() }));
  if (codes !== linked.codes) linked.question = undefined;
  return (
    <div class="workbench">
      <div class="panel scrolling form">
        <h1>{plane.map.name}</h1>
        {props.children}
        {notices}
        {!live.shown &&
          plane.layout.warnings.map((warning) => <Notice kind="warning">{warning}</Notice>)}
        <AreaEditor
          {...{ plane, request }}
          rect={typed}
          drawing={tool?.isSketch ? undefined : tool?.form}
          onDraw={(form) => setTool({ form })}
          onChange={(rect) => setArea({ window: rect, bbox: undefined })}
        />
        <ClassEditor {...{ plane, years, request, change, regroup }} />
        <RegionEditor
          {...{ change, plane }}
          {...(isDrawn ? { request: {} } : { request, file })}
          isReplaced={isDrawn}
          reading={readingRegions}
        />
        <WhatIfEditor
          {...{ plane, request, change }}
          onDraw={(code) =>
            setTool({ form: code === undefined ? "line" : "polygon", isSketch: true, code })
          }
        />
        <PatchRules {...{ request, change, catalogue }} />
        <MetricPicker
          catalogue={inConventionOf(request, catalogue)}
          withCores={!!depthOf(request, catalogue)}
          names={request.metrics}
          onChange={(metrics) => change({ metrics })}
        />
        {!session.canOnlyQuery && <Outputs request={request} change={change} />}
        <OtherOptions request={request} change={change} />
        {!session.canOnlyQuery && (
          <>
            <ChangeStarter map={plane.map} {...{ maps, years, request, missing }} />
            <WindowMapEditor
              key={codes}
              first={linked.question}
              {...{ plane, request, missing, groups, catalogue }}
            />
          </>
        )}
      </div>
      <MapView
        key={plane.projection.getCode()}
        {...{ plane, groups }}
        focus={reading.code}
        start={ifDrawable(request.window)}
        inLink
      >
        <Sketches {...{ request, groups }} />
        {live.job?.parts && <PartVeils parts={live.job.parts} />}
        {window && <WindowFrame rect={window} />}
        {shapes && (isDrawn || !live.current) && <RegionOutlines shapes={shapes} />}
        {shapes && !isDrawn && !reading.region && <InSight key={shapes} shapes={shapes} />}
        {tool ? (
          <Pen
            key={tool}
            form={tool.form}
            problem={tool.problem}
            onDrawn={(points) => onDrawn(tool, points)}
            onCancel={() => setTool(undefined)}
          />
        ) : (
          <>
            <ReadingLayers
              {...{ reading, groups }}
              request={withLegendOf(current?.asRun, { ...request, window })}
            />
            <Handles handles={handlesOf(request, window, plane, change)} onHeld={setHeld} />
          </>
        )}
      </MapView>
      <FormChange.Provider value={change}>
        <LiveResults {...{ live, request, reading, years, missing, isHeld, isBehind }} />
      </FormChange.Provider>
    </div>
  );
}

export function CensusView({ name: firstName, catalogue }: { name: string; catalogue: Catalogue }) {
  const [name, setName] = useState(firstName);
  const { last: plane, error: mapError } = useFollowing(name, () => Plane.open(name));
  useEffect(() => plane && setPlace("maps", plane.map.name), [plane]);
  const { value, error } = useLoad("", () => Promise.all([formInLink(firstName), listMaps()]));
  if (!value || !plane) return <Awaiting error={error ?? mapError} />;
  const [first, list] = value;
  const { maps } = list;
  const years = seriesOf(name, maps);
  return (
    <Workbench {...{ plane, first, catalogue, maps, years }} isBehind={plane.map.name !== name}>
      {years && <YearSlider {...{ years, name }} onChange={setName} />}
      <Problem error={mapError} />
      <LeftOut list={list} />
    </Workbench>
  );
}
