// What helps the reader to find their place: coasts and borders, and the operator's tile server.
import Feature from "ol/Feature";
import { fromExtent } from "ol/geom/Polygon";
import type BaseLayer from "ol/layer/Base";
import TileLayer from "ol/layer/Tile";
import VectorLayer from "ol/layer/Vector";
import { addCoordinateTransforms, fromLonLat, toLonLat } from "ol/proj";
import VectorSource from "ol/source/Vector";
import XYZ from "ol/source/XYZ";
import { useEffect, useState } from "preact/hooks";
import { getPageSettings } from "../api/client";
import { useLoad } from "../ui/use_load";
import { useSurface } from "./map_view";
import type { Plane } from "./plane";
import { largerFirst } from "./region_layers";

// Natural Earth is right to a kilometre or so. Closer than this, its lines would contradict the map.
const LEAST_METRES_PER_PIXEL = 250;

const colourOf = (name: string) => getComputedStyle(document.body).getPropertyValue(name).trim();

function atlasLayers(features: Feature[], plane: Plane): BaseLayer[] {
  const source = new VectorSource({ features });
  const land = { "fill-color": colourOf("--land"), "stroke-color": colourOf("--border") };
  const lines = {
    "stroke-color": "rgba(20, 35, 28, 0.55)",
    "text-value": ["get", "name"],
    "text-overflow": true,
    "text-font": "12px Inter, sans-serif",
    "text-fill-color": colourOf("--muted"),
    "text-stroke-color": colourOf("--paper"),
    "text-stroke-width": 3,
  };
  const frame = [new Feature(fromExtent(plane.extentOf(plane.whole)))];
  const minResolution = LEAST_METRES_PER_PIXEL / plane.cellMetres;
  return [
    new VectorLayer({ source, style: land, zIndex: -2, background: colourOf("--sea") }),
    new VectorLayer({
      source,
      style: lines,
      declutter: true,
      renderOrder: largerFirst,
      minResolution,
    }),
    new VectorLayer({
      source: new VectorSource({ features: frame }),
      style: { "stroke-color": colourOf("--ink") },
      minResolution,
    }),
  ];
}

function tileLayer(url: string, plane: Plane): BaseLayer[] {
  const place = plane.placerFrom();
  if (!place) return [];
  addCoordinateTransforms(
    plane.projection,
    "EPSG:3857",
    (point) => fromLonLat(plane.lonLatAt(point) ?? [NaN, NaN]),
    (point) => {
      const [lon, lat] = toLonLat(point);
      return place([plane.nearestTurn(lon), lat]);
    },
  );
  // Public tile servers ask who is calling. They learn our host's name, and not the page's address.
  const source = new XYZ({ url, maxZoom: 19, referrerPolicy: "origin" });
  return [new TileLayer({ source, zIndex: -1 })];
}

function useLayers(layers: BaseLayer[] = []) {
  const { map } = useSurface();
  useEffect(() => {
    // They go just above the cells, so whatever the reader has picked lies on top.
    for (const layer of [...layers].reverse()) map.getLayers().insertAt(1, layer);
    return () => layers.forEach((layer) => map.removeLayer(layer));
  }, [layers[0]]);
}

export function Background({ cells }: { cells: BaseLayer }) {
  const { map, plane } = useSurface();
  const [opacity, setOpacity] = useState(1);
  useEffect(() => cells.setOpacity(opacity), [opacity]);
  // The atlas is several megabytes, so it waits until the map itself is drawn.
  const atlas = useLoad("", async () => {
    await new Promise((drawn) => map.once("rendercomplete", drawn));
    const countries = await (await import("./atlas")).countriesAround(plane);
    return countries.length > 0 ? atlasLayers(countries, plane) : [];
  });
  const tiles = useLoad("", async () => {
    const { basemap_url, basemap_attribution } = await getPageSettings();
    return { layers: basemap_url ? tileLayer(basemap_url, plane) : [], basemap_attribution };
  });
  useLayers(atlas.value);
  useLayers(tiles.value?.layers);
  if (!tiles.value?.layers.length) return null;
  return (
    <label class="basemap">
      <input
        type="range"
        aria-label="Opacity of the map"
        title="Fade the map, to see the background"
        {...{ min: 0, max: 1, step: 0.05, value: opacity }}
        onInput={(event) => setOpacity(event.currentTarget.valueAsNumber)}
      />
      {tiles.value.basemap_attribution}
    </label>
  );
}
