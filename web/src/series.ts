// Maps whose names differ only in a year.
import type { MapEntry } from "./api/types";

export interface Year {
  year: number;
  map: MapEntry;
}

const LAST_YEAR_IN_A_NAME = /^(.*\D)?((?:1[6-9]|2[0-2])\d\d)(\D.*)?$/;

/** By a name such as "brazil_*". Each has at least two years, the earliest first. */
export function seriesIn(maps: MapEntry[]): Map<string, Year[]> {
  const found = new Map<string, Year[]>();
  for (const map of maps) {
    const [, before = "", year, after = ""] = LAST_YEAR_IN_A_NAME.exec(map.name) ?? [];
    const name = `${before}*${after}`;
    if (year) found.set(name, [...(found.get(name) ?? []), { year: Number(year), map }]);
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
