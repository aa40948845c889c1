/** As JSON.parse, which would keep only the last of two equal keys. This refuses them. */
export function parseJson(text: string) {
  const value = JSON.parse(text);
  const keys: Set<string>[] = []; // For each object that is open.
  for (const [token, quoted, colon] of text.matchAll(/("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]/g)) {
    if (token === "{") keys.push(new Set());
    if (token === "}") keys.pop();
    if (!colon) continue;
    const known = keys[keys.length - 1];
    const key: string = JSON.parse(quoted);
    if (known.has(key)) throw new Error(`it has the key '${key}' twice in one object`);
    known.add(key);
  }
  return value;
}
