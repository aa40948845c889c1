// Starts a job that makes a map in a moving window, of the classes and the area that the form has.
import { useState } from "preact/hooks";
import type { Catalogue } from "../api/client";
import { CHOICES, type DensityRequest, type FocalRequest } from "../api/requests";
import type { Job } from "../api/types";
import { parseJson } from "../json";
import type { Groups } from "../map/classes";
import type { Plane } from "../map/plane";
import { param, useParams, withParams } from "../route";
import { Check, Entry, Menu, Section, Segments, Swatch } from "../ui/controls";
import { capital } from "../ui/format";
import { JobStarter, type FormProps } from "./job_starter";
import { linkToFormOf } from "./link";

type Question = DensityRequest | FocalRequest;

const FIRST_QUESTIONS = {
  density: { kind: "density", forest: [], side: 27, density: true },
  focal: { kind: "focal", metric: "shdi", side: 51 },
} satisfies Record<string, Question>;

// The page has no fields for what these need.
const NOT_OFFERED = ["rpr", "cwed", "teci"];

const OWN_OPTIONS = ["kind", "forest", "side", "density", "metric", "of_class", "stride", "focal"];

/** Undefined unless the job is a moving window, and the form can show all that it asked. */
export function linkToWindowMapOf(job: Job): string | undefined {
  const { metric = "", radius, measure = "fad", side } = job.request as Record<string, string>;
  const fits = side && !radius && measure === "fad" && !NOT_OFFERED.includes(metric);
  if (!(job.kind in FIRST_QUESTIONS) || job.layers || !fits) return undefined;
  const options = Object.entries({ ...job.request, kind: job.kind, measure: undefined });
  const [question, request] = [true, false].map((isOwn) =>
    Object.fromEntries(options.filter(([name]) => OWN_OPTIONS.includes(name) === isOwn)),
  );
  return withParams(linkToFormOf({ ...job, request }), { moving: JSON.stringify(question) });
}

export function questionInLink(): Question | undefined {
  const text = param("moving");
  return text ? parseJson(text) : undefined;
}

interface FieldsProps<Asked> {
  asked: Asked;
  onChange: (asked: Asked) => void;
  groups: Groups;
}

function NumberField(props: { label: string; value?: number; onChange: (value: number) => void }) {
  return (
    <label class="field">
      {props.label}
      <Entry
        type="number"
        min={1}
        value={props.value ?? 1}
        onEnter={(text) => props.onChange(Number(text))}
      />
    </label>
  );
}

function DensityFields({ asked, onChange, groups }: FieldsProps<DensityRequest>) {
  const mark = (code: number, isForest: boolean) => {
    const others = asked.forest.filter((each) => each !== code);
    onChange({ ...asked, forest: isForest ? [...others, code] : others });
  };
  return (
    <div class="forest-classes" role="group" aria-label="The classes that are forest">
      <p class="meaning">These count as forest:</p>
      {groups.all.map(({ code, name, colour }) => (
        <Check checked={asked.forest.includes(code)} onChange={(checked) => mark(code, checked)}>
          <span class="class-label">
            <Swatch colour={colour} />
            {name}
          </span>
        </Check>
      ))}
    </div>
  );
}

function FocalFields({
  asked,
  onChange,
  groups,
  catalogue,
}: FieldsProps<FocalRequest> & { catalogue: Catalogue }) {
  const metricsOf = (code?: number) =>
    CHOICES.focal.metric.filter(
      (name) =>
        !NOT_OFFERED.includes(name) &&
        catalogue.get(name)!.level.includes(code === undefined ? "landscape" : "class"),
    );
  const setClass = (code?: number) => {
    const usual = code === undefined ? "shdi" : "pland";
    const metric = metricsOf(code).includes(asked.metric) ? asked.metric : usual;
    onChange({ ...asked, of_class: code, metric });
  };
  return (
    <>
      <Menu<number | undefined>
        label="Whose metric"
        value={asked.of_class}
        options={[
          [undefined, "All classes together"],
          ...groups.all.map(({ code, name }): [number, string] => [code, name]),
        ]}
        onChange={setClass}
      />
      <Menu
        label="Metric to map"
        value={asked.metric}
        options={metricsOf(asked.of_class).map((name) => [
          name,
          `${capital(catalogue.get(name)!.title)} (${name})`,
        ])}
        onChange={(metric) => onChange({ ...asked, metric })}
      />
      <NumberField
        label="Stride: a window at every so many cells"
        value={asked.stride}
        onChange={(stride) => onChange({ ...asked, stride })}
      />
    </>
  );
}

interface WindowMapEditorProps extends FormProps {
  plane: Plane;
  groups: Groups;
  catalogue: Catalogue;
  first?: Question;
}

/** Requires: a new `key` whenever the classes get other codes. */
export function WindowMapEditor({
  plane,
  request,
  missing,
  groups,
  catalogue,
  first,
}: WindowMapEditorProps) {
  const [asked, setAsked] = useState(first);
  useParams({ moving: asked && JSON.stringify(asked) });

  const lacksForest = asked?.kind === "density" && asked.forest.length === 0;
  return (
    <Section title="A map in a moving window">
      <Segments<Question["kind"] | undefined>
        label="Kind of map"
        value={asked?.kind}
        options={[
          ["density", "Forest density"],
          ["focal", "Any metric"],
        ]}
        onChange={(kind) => setAsked(kind === asked?.kind ? undefined : FIRST_QUESTIONS[kind!])}
      />
      {asked?.kind === "density" && <DensityFields {...{ asked, groups }} onChange={setAsked} />}
      {asked?.kind === "focal" && (
        <FocalFields {...{ asked, groups, catalogue }} onChange={setAsked} />
      )}
      {asked && (
        <>
          <NumberField
            label="The window's side, an odd number of cells"
            value={asked.side}
            onChange={(side) => setAsked({ ...asked, side })}
          />
          <JobStarter
            maps={[plane.map]}
            {...{ asked, request }}
            missing={lacksForest ? "Mark the forest's classes first" : missing}
          >
            Make the map
          </JobStarter>
        </>
      )}
    </Section>
  );
}
