import { useState } from "preact/hooks";
import { newKey, send, session } from "../api/client";
import type { MapEntry } from "../api/types";
import { MapAdder } from "../form/map_adder";
import { Groups } from "../map/classes";
import { fetchPicture, paint, paletteOf } from "../map/pictures";
import { Plane } from "../map/plane";
import { href } from "../route";
import { seriesIn } from "../series";
import { Menu } from "../ui/controls";
import { brief, count, moment, number } from "../ui/format";
import { Awaiting, Notice, Problem } from "../ui/notice";
import { LeftOut, listMaps } from "./map_list";
import { useAction } from "../ui/use_action";
import { useLoad } from "../ui/use_load";

async function portraitOf(map: MapEntry) {
  const plane = await Plane.open(map.name);
  const picture = await fetchPicture(plane, plane.layout.top_level, 0, 0);
  return { plane, image: paint(picture, paletteOf(new Groups(plane))) };
}

function Remover({ maps, onRemoved }: { maps: MapEntry[]; onRemoved: () => void }) {
  const action = useAction();
  const remove = async ({ name, revision }: MapEntry) => {
    if (!confirm(`Move the map ${name} to the trash?`)) return;
    await send(`/v1/maps/${name}?if_revision=${revision}`, { method: "DELETE", headers: newKey() });
    onRemoved();
  };
  return (
    <div>
      <Menu
        label="Delete a map"
        value={undefined}
        options={[
          [undefined, "Delete a map…"],
          ...maps.map((map): [MapEntry, string] => [map, map.name]),
        ]}
        onChange={(map) => map && action.run(() => remove(map))}
      />
      <Problem error={action.error} />
    </div>
  );
}

/** A series is shown by its last year. */
function MapCard({ map, title }: { map: MapEntry; title: string }) {
  const { value } = useLoad(map.version, () => portraitOf(map));
  const [width, height] = map.size.map((side) =>
    Math.ceil(side / 2 ** (value?.plane.layout.top_level ?? 0)),
  );
  const draw = (canvas: HTMLCanvasElement | null) =>
    canvas?.getContext("2d")!.putImageData(value!.image, 0, 0);
  return (
    <a class="map-card" href={href("maps", map.name)}>
      <div class="portrait">{value && <canvas width={width} height={height} ref={draw} />}</div>
      <h2>{title}</h2>
      <p>
        {number(map.size[0])} × {number(map.size[1])} cells
        {map.cell_size_m ? ` of ${brief(map.cell_size_m[0])} m` : ""}
        {value && `, ${count(value.plane.layout.classes.length, "class", "classes")}`}
      </p>
      <p class="muted">
        {map.owner && `${map.owner}, `}
        {moment(map.imported)}
      </p>
      <p
        class="muted"
        hidden={session.canOnlyQuery}
        title="How much of the map the workers hold ready. Jobs work either way."
      >
        {map.warm < 1 ? `${Math.round(100 * map.warm)}% warm: jobs take longer` : "Warm"}
      </p>
    </a>
  );
}

function cardsOf(maps: MapEntry[]): [MapEntry, string][] {
  const titles = new Map(maps.map((map) => [map, map.name]));
  for (const [name, years] of seriesIn(maps)) {
    const last = years.pop()!;
    titles.set(last.map, name.replace("*", `${years[0].year}–${last.year}`));
    for (const { map } of years) titles.delete(map);
  }
  return [...titles];
}

export function MapsView() {
  const [removals, setRemovals] = useState(0);
  const { value, error } = useLoad(String(removals), listMaps, () => 3000);
  if (!value) return <Awaiting error={error} />;
  return (
    <div class="page">
      <div class="heading">
        <h1>Maps</h1>
        {value.maps.length > 0 && !session.canOnlyQuery && (
          <Remover maps={value.maps} onRemoved={() => setRemovals(removals + 1)} />
        )}
      </div>
      <Problem error={error} />
      <LeftOut list={value} />
      {!session.canOnlyQuery && <MapAdder taken={value.maps.map(({ name }) => name)} />}
      {value.maps.length === 0 && !value.unconfirmed && (
        <Notice kind="empty" title="There are no maps yet">
          {session.canOnlyQuery
            ? "An admin decides which maps your token may see."
            : "Add one above, and then explore it and take a census."}
        </Notice>
      )}
      <div class="map-cards">
        {cardsOf(value.maps).map(([map, title]) => (
          <MapCard key={map.name} {...{ map, title }} />
        ))}
      </div>
    </div>
  );
}
