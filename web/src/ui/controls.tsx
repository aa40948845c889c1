import type { ComponentChildren, InputHTMLAttributes } from "preact";
import { useState } from "preact/hooks";
import { param } from "../route";

export function Swatch({ colour }: { colour: string }) {
  return <span class="swatch" style={{ background: colour }} />;
}

interface ChoiceProps<T> {
  label: string;
  value: T;
  options: [T, string][];
  onChange: (value: T) => void;
}

/** One of a few, all in sight. */
export function Segments<T>({ label, value, options, onChange }: ChoiceProps<T>) {
  return (
    <div class="segments" role="group" aria-label={label}>
      {options.map(([each, text]) => (
        <button type="button" aria-pressed={each === value} onClick={() => onChange(each)}>
          {text}
        </button>
      ))}
    </div>
  );
}

/** One of many. */
export function Menu<T>({ label, value, options, onChange }: ChoiceProps<T>) {
  return (
    <select
      aria-label={label}
      value={options.findIndex(([each]) => each === value)}
      onChange={(event) => onChange(options[event.currentTarget.selectedIndex][0])}
    >
      {options.map(([, text], i) => (
        <option value={i}>{text}</option>
      ))}
    </select>
  );
}

type EntryProps = Omit<InputHTMLAttributes, "value" | "type" | "role"> & {
  value: string | number;
  type?: "number" | "color";
  onEnter: (text: string) => void;
};

/** A field whose text counts once the reader leaves it or presses Enter. Until then nothing disturbs it. */
export function Entry({ value, onEnter, ...attributes }: EntryProps) {
  const [draft, setDraft] = useState<string>();
  return (
    <input
      {...(attributes as object)}
      value={draft ?? value}
      onInput={(event) => setDraft(event.currentTarget.value)}
      onChange={(event) => {
        setDraft(undefined);
        onEnter(event.currentTarget.value.trim());
      }}
    />
  );
}

interface CheckProps {
  checked: boolean;
  hint?: string;
  onChange: (checked: boolean) => void;
  children: ComponentChildren;
}

export function Check({ checked, hint, onChange, children }: CheckProps) {
  return (
    <label class="check" title={hint}>
      <input
        type="checkbox"
        checked={checked}
        onChange={(event) => onChange(event.currentTarget.checked)}
      />
      <span>{children}</span>
    </label>
  );
}

interface SectionProps {
  title: string;
  tools?: ComponentChildren;
  children: ComponentChildren;
}

export function Section({ title, tools, children }: SectionProps) {
  return (
    <section aria-label={title}>
      <div class="heading">
        <h2>{title}</h2>
        {tools}
      </div>
      {children}
    </section>
  );
}

export function Figures({ items }: { items: [label: string, value: string, unit?: string][] }) {
  return (
    <dl class="figures">
      {items.map(([label, value, unit]) => (
        <div>
          <dt>{label}</dt>
          <dd>
            {value} <small>{unit}</small>
          </dd>
        </div>
      ))}
    </dl>
  );
}

export function CopyLink() {
  const [copied, setCopied] = useState("");
  // A page that is served without TLS may not use the clipboard.
  const copy = async () => {
    const lost = param("lost")?.replaceAll(",", " and ");
    const lack = lost ? `, without the ${lost}` : "";
    try {
      await navigator.clipboard.writeText(location.href);
      setCopied(`Copied${lack}`);
      setTimeout(() => setCopied(""), lost ? 8000 : 2000);
    } catch {
      prompt(`Copy this link${lack}`, location.href);
    }
  };
  return (
    <button title="It restores this view, and all that you have chosen" onClick={copy}>
      {copied || "Copy a link"}
    </button>
  );
}
