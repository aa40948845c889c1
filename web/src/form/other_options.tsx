// A job from another client may have options for which the form has no field. They stay in force,
// so the reader must see them and be able to remove them.
import { Section } from "../ui/controls";
import { needsRadius, type EditorProps } from "./options";
import { sketchesIn } from "./what_if";

const WITH_A_FIELD = new Set(
  `kind reclass group legend window bbox regions region_field grid connectivity count_boundary
   edge_depth gap metrics patches labels`.split(/\s+/),
);

export function OtherOptions({ request, change }: EditorProps) {
  // A file of points has a field for its radii.
  const hasField = (name: string) =>
    WITH_A_FIELD.has(name) ||
    sketchesIn(request, name).length > 0 ||
    (name === "radius" && needsRadius(request)) ||
    (name === "radii" && typeof request.regions === "object");
  const others = Object.entries(request).filter(
    ([name, value]) => value !== undefined && !hasField(name),
  );
  if (others.length === 0) return null;
  return (
    <Section title="Other options">
      {others.map(([name, value]) => (
        <p class="heading">
          <span title={JSON.stringify(value)}>
            <code>{name}</code> {JSON.stringify(value).replaceAll('"', "").slice(0, 30)}
          </span>
          <button
            class="plain"
            aria-label={`Remove ${name}`}
            onClick={() => change({ [name]: undefined })}
          >
            Remove
          </button>
        </p>
      ))}
    </Section>
  );
}
