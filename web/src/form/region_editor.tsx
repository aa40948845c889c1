import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { get } from "../api/client";
import type { CensusRequest, Rect, RegionFile } from "../api/types";
import type { Plane } from "../map/plane";
import { holdsPoints, namingFields, type Layer } from "../regions/layer";
import { checkOnTheMap, radiiIn } from "../regions/points";
import { readLayers, REGION_FILES } from "../regions/read_layers";
import { Entry, Menu, Section, Segments } from "../ui/controls";
import { FileChooser, useDrop } from "../ui/file_drop";
import { count } from "../ui/format";
import { Refused } from "../ui/notice";
import type { useAction } from "../ui/use_action";
import { useLoad } from "../ui/use_load";
import { NO_REGIONS } from "./drawn_place";
import { jobWithRegions } from "./link";
import { distanceIn, type EditorProps } from "./options";

/** A file that the reader has dropped, and what they have chosen in it. */
interface Dropped {
  layers: Layer[];
  layer: Layer;
  field: string;
  radii: string;
}

function regionsOf({ layer: { file }, field, radii }: Dropped, plane: Plane): CensusRequest {
  if (!holdsPoints(file)) return { regions: file, region_field: field };
  checkOnTheMap(file, plane);
  return { regions: file, region_field: field, radii: radiiIn(radii) };
}

const startingAt = (layer: Layer) => ({ layer, field: namingFields(layer.file)[0] });

function NameField(props: { file: RegionFile; field: string; onChange: (field: string) => void }) {
  const fields = useMemo(() => namingFields(props.file), [props.file]);
  return (
    <label class="field">
      Named by
      <Menu
        label="Named by"
        value={props.field}
        options={fields.map((field) => [field, field])}
        onChange={props.onChange}
      />
    </label>
  );
}

function RadiiField({ text, onEnter }: { text: string; onEnter: (text: string) => void }) {
  return (
    <label class="field">
      Radii
      <Entry value={text} onEnter={onEnter} />
    </label>
  );
}

function FileChoices({ dropped, use }: { dropped: Dropped; use: (next: Dropped) => void }) {
  const { layers, layer } = dropped;
  return (
    <>
      {layers.length > 1 && (
        <label class="field">
          Layer
          <Menu
            label="Layer"
            value={layer}
            options={layers.map((each) => [each, each.name])}
            onChange={(next) => use({ ...dropped, ...startingAt(next) })}
          />
        </label>
      )}
      <NameField
        file={layer.file}
        field={dropped.field}
        onChange={(field) => use({ ...dropped, field })}
      />
      {holdsPoints(layer.file) && (
        <RadiiField text={dropped.radii} onEnter={(radii) => use({ ...dropped, radii })} />
      )}
    </>
  );
}

function SavedSets({ request, change }: EditorProps) {
  const { value } = useLoad("", () => get<{ regions: { name: string }[] }>("/v1/regions"));
  if (!value?.regions.length) return null;
  return (
    <label class="field">
      Or a saved set
      <Menu
        label="Saved set"
        value={
          typeof request.regions === "string" && !jobWithRegions(request)
            ? request.regions
            : undefined
        }
        options={[
          [undefined, "None"],
          ...value.regions.map(({ name }): [string, string] => [name, name]),
        ]}
        onChange={(regions) => change({ regions })}
      />
    </label>
  );
}

function GridSide({ request, change }: EditorProps) {
  const set = (text: string) => change({ grid: distanceIn(text) });
  return (
    <label class="field">
      A square's side: 500 (cells), 300m or 5km
      <Entry size={7} value={request.grid ?? ""} onEnter={set} />
    </label>
  );
}

interface RegionEditorProps extends EditorProps {
  plane: Plane;
  /** The polygons that the request holds or names. */
  file?: RegionFile;
  /** Whether a drawn place stands in for the regions. */
  isReplaced: boolean;
  /** While it has an error, the request's regions are not those that the reader has asked for. */
  reading: ReturnType<typeof useAction>;
}

/** A round number that gives some ten squares across. */
function gridSideFor([, , cols, rows]: Rect): number {
  return Number(Math.ceil(Math.max(cols, rows) / 10).toPrecision(1));
}

const modeOf = ({ grid, regions }: CensusRequest) => (grid ? "grid" : regions ? "file" : "none");

export function RegionEditor(props: RegionEditorProps) {
  const { request, change, plane, file, isReplaced, reading } = props;
  const [mode, setMode] = useState<string>(modeOf(request));
  const [dropped, setDropped] = useState<Dropped>();
  const accepted = useRef<Dropped>();
  const goBack = () =>
    reading.run(async () => {
      setMode(modeOf(request));
      setDropped(request.regions ? accepted.current : undefined);
    });
  useEffect(() => void (isReplaced && goBack()), [isReplaced]);
  const isOfAJob = !!jobWithRegions(request);
  const apply = async (next: Dropped) => {
    setMode("file");
    setDropped(next);
    change({ ...NO_REGIONS, ...regionsOf(next, plane) });
    accepted.current = next;
  };
  const take = (files: File[]) =>
    reading.run(async () => {
      const layers = await readLayers(files);
      await apply({ layers, ...startingAt(layers[0]), radii: dropped?.radii ?? "500m, 1km" });
    });
  useDrop(take);
  useEffect(() => {
    if (file && !request.region_field) change({ region_field: namingFields(file)[0] });
  }, [file]);
  const replace = (fields: CensusRequest) =>
    reading.run(async () => {
      setDropped((accepted.current = undefined));
      change({ ...NO_REGIONS, ...fields });
    });
  const choose = (next: string) => {
    setMode(next);
    if (next !== mode)
      replace(next === "grid" ? { grid: gridSideFor(request.window ?? plane.whole) } : {});
  };
  return (
    <Section
      title="Regions"
      tools={
        <span class="muted">
          {file ? count(file.features.length, "feature") : "Each is its own landscape"}
        </span>
      }
    >
      <Segments
        label="Regions"
        value={mode}
        options={[
          ["none", "None"],
          ["file", "Polygons or points"],
          ["grid", "Grid"],
        ]}
        onChange={choose}
      />
      {mode === "grid" && <GridSide request={request} change={change} />}
      {mode === "file" && (
        <>
          <FileChooser accept={REGION_FILES} multiple onChosen={take}>
            {reading.busy
              ? "Reading the file"
              : "Drop a GeoPackage, zipped shapefile, GeoJSON or CSV file"}
          </FileChooser>
          <SavedSets request={request} change={replace} />
        </>
      )}
      {dropped && <FileChoices dropped={dropped} use={(next) => reading.run(() => apply(next))} />}
      {isOfAJob && <p class="muted">These are the regions of an earlier job.</p>}
      {file && !dropped && !isOfAJob && (
        <NameField
          file={file}
          field={request.region_field ?? "name"}
          onChange={(region_field) => change({ region_field })}
        />
      )}
      {!dropped && typeof request.regions === "object" && request.radii && (
        <RadiiField
          text={request.radii.join(", ")}
          onEnter={(text) => reading.run(async () => change({ radii: radiiIn(text) }))}
        />
      )}
      <Refused error={reading.error}>
        <button onClick={goBack}>Go back to the form as it was</button>
      </Refused>
    </Section>
  );
}
