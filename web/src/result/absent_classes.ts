// A landscape without forest has 0% forest. JSON leaves such rows out, and every table needs them.
import type { Catalogue } from "../api/client";
import type { Census, Result, Subject } from "../api/types";

function hasData({ classes, landscape }: Census): boolean {
  return !!classes && (classes.length > 0 || !!landscape.background_cells);
}

/** What `census` has of a class that it lacks, in the metrics of `example`. Without data, that is unknown. */
export function noneIn(
  census: Census,
  example: Subject,
  catalogue: Catalogue,
): Subject | undefined {
  if (!hasData(census)) return undefined;
  const metrics = Object.entries(example.metrics).map(([name, value]) => [
    name,
    value !== null && catalogue.get(name)?.is_amount ? 0 : null,
  ]);
  return { patches: 0, cells: 0, metrics: Object.fromEntries(metrics) };
}

/** Each region that has data gets the classes of all the others. */
export function withAbsentClasses(result: Result): Result {
  const regions = result.regions?.filter(hasData) ?? [];
  const names = new Map(
    regions.flatMap(({ classes }) => classes.map((each) => [each.class, each.name])),
  );
  const absent = [...names]
    .sort(([a], [b]) => a - b)
    .map(([code, name]) => ({
      ...result.run.absent_class!,
      class: code,
      name,
      histogram: [],
      largest_patches: [],
    }));
  for (const region of regions) {
    const present = new Map(region.classes.map((each) => [each.class, each]));
    region.classes = absent.map((none) => present.get(none.class) ?? none);
  }
  return result;
}
