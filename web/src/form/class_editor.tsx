import { useState } from "preact/hooks";
import type { CensusRequest } from "../api/types";
import { Groups } from "../map/classes";
import type { Plane } from "../map/plane";
import { groupsIn, targetsOf } from "../map/rules";
import type { Year } from "../series";
import { Entry, Menu, Section, Swatch } from "../ui/controls";
import { LegendEditor, LegendOffer } from "./legend_editor";
import type { EditorProps } from "./options";
import { againstTheRest, movedToClass, movedToGroup, renamed } from "./regroup";

type Choice = [target: number | null, text: string];

interface ClassEditorProps extends EditorProps {
  plane: Plane;
  years?: Year[];
  /** For a change that gives the classes other codes. */
  regroup: (fields: CensusRequest) => void;
}

function GroupNames({ plane, request, change }: ClassEditorProps) {
  return (
    <ul class="class-editor" aria-label="Groups">
      {new Groups(plane, request).all.map(({ code, name, colour }) => (
        <li>
          <Swatch colour={colour} />
          <Entry
            class="name"
            aria-label={`Name of group ${code}`}
            value={name}
            onEnter={(text) => text && change(renamed(request, code, text))}
          />
        </li>
      ))}
    </ul>
  );
}

function ClassList({ plane, request, regroup }: ClassEditorProps) {
  const own = new Groups(plane, { legend: request.legend });
  const groups = new Groups(plane, request);
  const target = targetsOf(request);
  const choices = (code: number): Choice[] =>
    request.group
      ? [
          ...groupsIn(request).map(({ name }, i): Choice => [i + 1, name]),
          [groupsIn(request).length + 1, "A new group"],
          [null, "Leave out"],
        ]
      : [
          [code, "Keep"],
          [null, "Leave out"],
          // It may have joined a class that only other years have.
          ...[...new Set([...groups.all.map((group) => group.code), target(code) ?? code])]
            .filter((other) => other !== code)
            .map((other): Choice => [other, `Join ${own.of(other).name}`]),
        ];
  return (
    <ul class="class-editor">
      {own.all.map(({ code, name }, i) => (
        <li class={!request.group && target(code) !== code ? "changed" : ""}>
          <Swatch colour={groups.ofClass[i]?.colour ?? "transparent"} />
          <span class="name" title={`${name} (${code})`}>
            {name !== `Class ${code}` && <small>{code}</small>} {name}
          </span>
          <Menu
            label={name}
            value={target(code)}
            options={choices(code)}
            onChange={(to) =>
              regroup(
                request.group
                  ? movedToGroup(request, code, to, name)
                  : movedToClass(request, code, to),
              )
            }
          />
          <button
            class="plain"
            title={`${name} against the rest`}
            aria-label={`Set class ${code} against the rest`}
            onClick={() => regroup(againstTheRest(request, code, name))}
          >
            ◐
          </button>
        </li>
      ))}
    </ul>
  );
}

export function ClassEditor(props: ClassEditorProps) {
  const { request, regroup } = props;
  const [editing, setEditing] = useState(false);
  if (editing) return <LegendEditor {...props} onClose={() => setEditing(false)} />;
  const tools = (
    <span class="actions">
      {(request.group || request.reclass) && (
        <button class="plain" onClick={() => regroup({ group: undefined, reclass: undefined })}>
          Reset
        </button>
      )}
      <button class="plain" onClick={() => setEditing(true)}>
        Edit the legend
      </button>
    </span>
  );
  return (
    <Section title="Classes" tools={tools}>
      <LegendOffer {...props} />
      {request.group && <GroupNames {...props} />}
      <ClassList {...props} />
      {!request.group && <p class="muted">◐ sets a class against the rest, as named groups.</p>}
    </Section>
  );
}
