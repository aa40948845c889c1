// Maps whose names differ only in a year.
import type { MapEntry } from "./api/types";

export interface Year {
  year: number;
  map: MapEntry;
}

/** Each year in the map's name, and the name with a star in its place. */
function yearsIn({ name }: MapEntry) {
  return [...name.matchAll(/\d+/g)]
    .filter(([digits]) => /^(1[6-9]|2[0-2])\d\d$/.test(digits))
    .map(({ 0: year, index }) => ({
      year,
      name: `${name.slice(0, index)}*${name.slice(index + 4)}`,
    }));
}

/** By a name such as "brazil_*". Each has at least two years, the earliest first. A map joins the longest. */
export function seriesIn(maps: MapEntry[]): Map<string, Year[]> {
  const found = new Map<string, Year[]>();
  const counts = new Map<string, number>();
  for (const { name } of maps.flatMap(yearsIn)) counts.set(name, (counts.get(name) ?? 0) + 1);
  for (const map of maps) {
    const { name, year } =
      yearsIn(map)
        .filter(({ name }) => counts.get(name)! > 1)
        .sort((a, b) => counts.get(a.name)! - counts.get(b.name)!)
        .at(-1) ?? {};
    if (name) found.set(name, [...(found.get(name) ?? []), { year: Number(year), map }]);
  }
  for (const years of found.values()) years.sort((a, b) => a.year - b.year);
  return new Map([...found].filter(([, years]) => years.length > 1));
}

export function seriesOf(name: string, maps: MapEntry[]): Year[] | undefined {
  return [...seriesIn(maps).values()].find((years) => years.some(({ map }) => map.name === name));
}

/** For a link: each year, with the start of its map's version. */
export function versionsOf(years: Year[]): string[] {
  return years.map(({ year, map }) => `${year}.${map.version.slice(0, 6)}`);
}
