// The rule is that of src/base/csv.h.
const CONTROL = /[\p{Cc}\u2028-\u202e\u2066-\u2069]/gu;
const SIGNED_NUMBER = /^[+-](\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
const BEFORE_FORMULA = /(^|;)(?=['" ]*[=+\-@])/g;

/** Text as a field that is harmless on a terminal and in a spreadsheet. */
export function csvField(text: string): string {
  if (SIGNED_NUMBER.test(text)) return text;
  const field = text
    .replace(CONTROL, (letter) => `\\u${letter.charCodeAt(0).toString(16).padStart(4, "0")}`)
    .replace(BEFORE_FORMULA, (_, before: string) => `${before}'`);
  return /[",]/.test(field) ? `"${field.replaceAll('"', '""')}"` : field;
}
