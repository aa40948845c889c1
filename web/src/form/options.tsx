import type { Catalogue } from "../api/client";
import type { CensusRequest } from "../api/types";
import { Check, Entry, Section, Segments } from "../ui/controls";

export interface EditorProps {
  request: CensusRequest;
  change: (fields: CensusRequest) => void;
}

/** The API takes cells as a number, and a length as text. */
export function distanceIn(text: string): number | string {
  return /^\d+$/.test(text) ? Number(text) : text;
}

export function needsRadius({ metrics = [] }: CensusRequest): boolean {
  return metrics.some((name) => /^(prox_|simi_|connect$)/.test(name));
}

/** A link or a job may name a metric of cores and no depth. The cluster then takes one cell. */
export function depthOf({ edge_depth, metrics = [] }: CensusRequest, catalogue: Catalogue) {
  return edge_depth ?? (metrics.some((name) => catalogue.get(name)?.needs_cores) ? 1 : undefined);
}

export function PatchRules({ request, change, catalogue }: EditorProps & { catalogue: Catalogue }) {
  const setDepth = (text: string) => {
    const edge_depth = distanceIn(text) || undefined;
    const metrics = request.metrics?.filter((name) => !catalogue.get(name)?.needs_cores);
    change(edge_depth ? { edge_depth } : { edge_depth, metrics });
  };
  return (
    <Section title="Patches">
      <Segments<4 | 8>
        label="Connectivity"
        value={request.connectivity ?? 8}
        options={[
          [8, "8-way: corners join"],
          [4, "4-way: sides only"],
        ]}
        onChange={(connectivity) => change({ connectivity })}
      />
      <Check
        checked={!!request.count_boundary}
        onChange={(count_boundary) => change({ count_boundary })}
      >
        Count the landscape's boundary as edge
      </Check>
      <label class="field">
        Core areas: the edge's depth, as 3 (cells) or 100m
        <Entry
          size={7}
          placeholder="none"
          value={depthOf(request, catalogue) ?? ""}
          onEnter={setDepth}
        />
      </label>
      <label class="field">
        Join patches across gaps of up to, as 10 (cells) or 500m
        <Entry
          size={7}
          placeholder="none"
          value={request.gap ?? ""}
          onEnter={(text) => change({ gap: distanceIn(text) || undefined })}
        />
      </label>
      {needsRadius(request) && (
        <label class="field">
          Search radius, as 10 (cells) or 500m
          <Entry
            size={7}
            value={request.radius ?? ""}
            onEnter={(text) => change({ radius: distanceIn(text) || undefined })}
          />
        </label>
      )}
    </Section>
  );
}

export function Outputs({ request, change }: EditorProps) {
  return (
    <Section title="For download">
      <Check checked={!!request.patches} onChange={(patches) => change({ patches })}>
        Keep a table of every patch
      </Check>
      <Check
        checked={!!request.labels}
        onChange={(keep) => change({ labels: keep ? "id" : undefined })}
      >
        Keep a map with each cell's patch
      </Check>
    </Section>
  );
}
