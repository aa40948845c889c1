// A legend is at first only part of the request. The map's owner can then save it with the map.
import { useState } from "preact/hooks";
import { get, newKey, send } from "../api/client";
import type { Caller, Layout, Legend } from "../api/types";
import { Groups, legendOf, stylesOf } from "../map/classes";
import { Plane } from "../map/plane";
import type { Year } from "../series";
import { Entry, Menu, Section } from "../ui/controls";
import { Problem } from "../ui/notice";
import { useAction } from "../ui/use_action";
import { useLoad } from "../ui/use_load";
import type { EditorProps } from "./options";

interface LegendProps extends EditorProps {
  plane: Plane;
}

function useSaving({ map }: Plane) {
  const { value: me } = useLoad("", () => get<Caller>("/v1/me"));
  const save = async (legend: Legend) => {
    const path = `/v1/maps/${map.name}/legend?if_revision=${map.revision}`;
    const body = JSON.stringify({ legend });
    const answer = await send(path, { method: "PUT", headers: newKey(), body });
    Object.assign(map, await answer.json(), { legend });
  };
  return { ...useAction(), save, allowed: me?.role === "admin" || me?.user === map.owner };
}

/** For a map that has only numbers, which fit a known product. */
export function LegendOffer({ plane, request, change }: LegendProps) {
  const saving = useSaving(plane);
  const fitting = plane.layout.legends.filter(({ fits }) => fits);
  const unnamed = stylesOf(plane, request).every(({ name }) => !name);
  const use = (legend: string) =>
    saving.run(async () => {
      change({ legend });
      if (saving.allowed) await saving.save(legend);
    });
  return (
    <>
      {unnamed && fitting.length > 0 && (
        <p class="offer">
          These numbers fit a known product. Name the classes as in
          {fitting.map(({ name, title }) => (
            <button onClick={() => use(name)}>{title}</button>
          ))}
        </p>
      )}
      <Problem error={saving.error} title="The legend was not saved" />
    </>
  );
}

type Style = { name?: string; colour?: string; background?: boolean };

/** The browser's copy of the layout may be that of another release, which knew other codes. */
async function productsFor({ map }: Plane): Promise<Layout["legends"]> {
  const answer = await send(`/v1/maps/${map.name}/${map.version}/layout`, { cache: "reload" });
  return (await answer.json()).legends;
}

/** An entry for each class, which leaves out the same cells. The maps' own names stay theirs. */
function writtenOut(legend: Legend, planes: Plane[], products: Layout["legends"]) {
  const entries: Record<string, Style> = {};
  for (const plane of planes) {
    for (const each of plane.layout.classes) entries[each.class] ??= {};
    for (const [code, style] of Object.entries(legendOf(plane, { legend }) ?? {}))
      entries[code] = typeof style === "string" ? { name: style } : style;
  }
  for (const code of products.find(({ name }) => name === legend)?.no_data ?? [])
    entries[code] = { ...entries[code], name: "No data" };
  return entries;
}

/** An edited legend takes the place of each year's saved one, so it must say what they all do. */
function savedWithAny(planes: Plane[], products: Layout["legends"]) {
  const entries: Record<string, Style> = {};
  const meaningOf = ({ name, background }: Style = {}) => (background ? "background" : name);
  for (const plane of planes) {
    const own = writtenOut(plane.map.legend ?? {}, [plane], products);
    for (const [code, style] of Object.entries(own)) {
      const [was, is] = [entries[code], style].map(meaningOf);
      if (was && is && was !== is) {
        throw new Error(
          `Class ${code} is “${was}” in one year's legend and “${is}” in another's; choose one under From first.`,
        );
      }
      entries[code] = was && !is ? entries[code] : { ...entries[code], ...style };
    }
  }
  return entries;
}

export function LegendEditor({
  plane,
  request,
  change,
  onClose,
  years = [],
}: LegendProps & { years?: Year[]; onClose: () => void }) {
  // A layout has a product's names only for its own map's classes.
  const series = useLoad("", async () => ({
    planes: await Promise.all(years.map(({ map }) => Plane.open(map.name))),
    products: await productsFor(plane),
  }));
  const saving = useSaving(plane);
  const legend = request.legend ?? plane.map.legend ?? {};
  const styles = stylesOf(plane, request);
  const own = new Groups(plane, { legend });
  const [conflict, setConflict] = useState<Error>();
  const edit = (code: number, style: Style) => {
    const { planes, products } = series.value!;
    const all = [...planes.filter(({ map }) => map.name !== plane.map.name), plane];
    try {
      const entries = request.legend
        ? writtenOut(legend, all, products)
        : savedWithAny(all, products);
      change({ legend: { ...entries, [code]: { ...entries[code], ...style } } });
    } catch (error) {
      setConflict(error as Error);
    }
  };
  const save = () =>
    saving.run(async () => {
      await saving.save(legend);
      onClose();
    });
  const isEdited = typeof legend === "object" && Object.keys(legend).length > 0;
  return (
    <Section title="Legend">
      <label class="field">
        From
        <Menu
          label="Start from"
          value={typeof legend === "string" ? legend : isEdited ? "edited" : ""}
          options={[
            ...(isEdited ? [["edited", "Edited by hand"] as [string, string]] : []),
            ["", "The file's own"],
            ...plane.layout.legends.map(({ name, title }): [string, string] => [name, title]),
          ]}
          onChange={(name) => change({ legend: name || {} })}
        />
      </label>
      <ul class="class-editor">
        {series.value &&
          styles.map(({ class: code, name }) => (
            <li>
              <Entry
                type="color"
                aria-label={`Colour of class ${code}`}
                value={own.of(code).colour}
                onEnter={(colour) => edit(code, { colour })}
              />
              <small class="code">{code}</small>
              <Entry
                class="name"
                aria-label={`Name of class ${code}`}
                placeholder={`Class ${code}`}
                value={name}
                onEnter={(text) => edit(code, { name: text })}
              />
            </li>
          ))}
      </ul>
      <Problem error={series.error ?? (request.legend ? undefined : conflict)} />
      <Problem error={saving.error} title="The legend was not saved" />
      <p class="actions">
        {saving.allowed && (
          <button class="primary" disabled={saving.busy} onClick={save}>
            Save with the map
          </button>
        )}
        <button title="Your jobs and your link keep this legend" onClick={onClose}>
          Use it only here
        </button>
      </p>
    </Section>
  );
}
