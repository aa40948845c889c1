import type { Result } from "../api/types";
import { Figures, Section } from "../ui/controls";
import { count, number } from "../ui/format";
import { Notice } from "../ui/notice";
import { Table } from "./analysis";

const MOST_REGIONS = 500;

interface Summary {
  region?: string;
  landscape: { metrics: Record<string, number | null> };
  density_classes: Record<string, string | number | null>[];
}

function Whole({ landscape: { metrics }, density_classes }: Summary) {
  return (
    <>
      <Figures
        items={[
          ["Forest", number(metrics.forest_ha), "ha"],
          ["Density (FAD)", number(metrics.fad), "%"],
          ["Clustering (FAC)", number(metrics.fac), "%"],
          ["Connectivity (AVCON)", number(metrics.avcon), "%"],
        ]}
      />
      <Section title="Density classes">
        <Table rows={density_classes} />
      </Section>
    </>
  );
}

function ByRegion({ regions }: { regions: Summary[] }) {
  const rows = regions.slice(0, MOST_REGIONS);
  return (
    <Section title="Regions">
      <div class="table">
        <Table rows={rows.map(({ region, landscape }) => ({ region, ...landscape.metrics }))} />
      </div>
      <p class="meaning">
        The five classes are percentages of a region's forest.
        {rows.length < regions.length &&
          ` The downloads have all ${count(regions.length, "region")}.`}
      </p>
    </Section>
  );
}

export function DensityResult({ result }: { result: Result }) {
  const summary = result as unknown as Summary & { regions?: Summary[] };
  return (
    <>
      {result.warnings.map((warning) => (
        <Notice kind="warning">{warning}</Notice>
      ))}
      {summary.regions ? <ByRegion regions={summary.regions} /> : <Whole {...summary} />}
    </>
  );
}
