import type { CensusRequest } from "../api/types";
import { Check, Entry, Section, Segments } from "../ui/controls";

export interface EditorProps {
  request: CensusRequest;
  change: (fields: CensusRequest) => void;
}

export function PatchRules({ request, change }: EditorProps) {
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
        Core areas: the depth of the edge, in cells
        <Entry
          type="number"
          min={1}
          max={100}
          placeholder="none"
          value={request.edge_depth ?? ""}
          onEnter={(text) => change({ edge_depth: Number(text) || undefined })}
        />
      </label>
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
