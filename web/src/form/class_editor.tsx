import type { Layout, Reclass } from "../api/types";
import { Groups } from "../map/classes";
import { Menu, Section, Swatch } from "../ui/controls";

/** A reclass is applied once, so those that had joined `code` must follow it. */
function moved(reclass: Reclass, code: number, to: number | null): Reclass {
  const next: Reclass = { ...reclass, [code]: to };
  for (const [from, target] of Object.entries(reclass)) {
    if (target === code && !(code in reclass)) next[from] = to ?? Number(from);
  }
  return Object.fromEntries(
    Object.entries(next).filter(([from, target]) => Number(from) !== target),
  );
}

interface ClassEditorProps {
  layout: Layout;
  reclass: Reclass;
  onChange: (reclass: Reclass) => void;
}

export function ClassEditor({ layout, reclass, onChange }: ClassEditorProps) {
  const own = new Groups(layout);
  const groups = new Groups(layout, { reclass });
  const choices = (code: number): [number | null, string][] => [
    [code, "Keep"],
    [null, "Leave out"],
    ...groups.all
      .filter((group) => group.code !== code)
      .map((group): [number, string] => [group.code, `Join ${own.of(group.code).name}`]),
  ];
  const reset = Object.keys(reclass).length > 0 && (
    <button type="button" class="plain" onClick={() => onChange({})}>
      Reset
    </button>
  );
  return (
    <Section title="Classes" tools={reset}>
      <ul class="class-editor">
        {own.all.map(({ code, name }, i) => (
          <li class={code in reclass ? "changed" : ""}>
            <Swatch colour={groups.ofClass[i]?.colour ?? "transparent"} />
            <span class="name" title={name}>
              {name} <small>{name !== `Class ${code}` && code}</small>
            </span>
            <Menu
              label={name}
              value={code in reclass ? reclass[code] : code}
              options={choices(code)}
              onChange={(to) => onChange(moved(reclass, code, to))}
            />
          </li>
        ))}
      </ul>
    </Section>
  );
}
