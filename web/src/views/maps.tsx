import { get } from "../api/client";
import type { MapEntry } from "../api/types";
import { MapAdder } from "../form/map_adder";
import { Groups } from "../map/classes";
import { fetchPicture, paint, paletteOf } from "../map/pictures";
import { Plane } from "../map/plane";
import { href } from "../route";
import { brief, count, moment, number } from "../ui/format";
import { Awaiting, Notice, Problem } from "../ui/notice";
import { useLoad } from "../ui/use_load";

async function portraitOf(map: MapEntry) {
  const plane = await Plane.open(map.name);
  const picture = await fetchPicture(plane, plane.layout.top_level, 0, 0);
  return { plane, image: paint(picture, paletteOf(new Groups(plane))) };
}

function MapCard({ map }: { map: MapEntry }) {
  const { value } = useLoad(map.version, () => portraitOf(map));
  const [width, height] = map.size.map((side) =>
    Math.ceil(side / 2 ** (value?.plane.layout.top_level ?? 0)),
  );
  const draw = (canvas: HTMLCanvasElement | null) =>
    canvas?.getContext("2d")!.putImageData(value!.image, 0, 0);
  return (
    <a class="map-card" href={href("maps", map.name)}>
      <div class="portrait">{value && <canvas width={width} height={height} ref={draw} />}</div>
      <h2>{map.name}</h2>
      <p>
        {number(map.size[0])} × {number(map.size[1])} cells
        {map.cell_size_m ? ` of ${brief(map.cell_size_m[0])} m` : ""}
        {value && `, ${count(value.plane.layout.classes.length, "class", "classes")}`}
      </p>
      <p class="muted">
        {map.owner}, {moment(map.imported)}
      </p>
      <p class="muted" title="How much of the map the workers hold ready. Jobs work either way.">
        {map.warm < 1 ? `${Math.round(100 * map.warm)}% warm: jobs take longer` : "Warm"}
      </p>
    </a>
  );
}

export function MapsView() {
  const { value, error } = useLoad(
    "",
    () => get<{ maps: MapEntry[] }>("/v1/maps"),
    () => 3000,
  );
  if (!value) return <Awaiting error={error} />;
  return (
    <div class="page">
      <h1>Maps</h1>
      <Problem error={error} />
      <MapAdder taken={value.maps.map(({ name }) => name)} />
      {value.maps.length === 0 && (
        <Notice kind="empty" title="There are no maps yet">
          Add one above, and then explore it and take a census.
        </Notice>
      )}
      <div class="map-cards">
        {value.maps.map((map) => (
          <MapCard key={map.name} map={map} />
        ))}
      </div>
    </div>
  );
}
