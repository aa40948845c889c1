// The text in files of regions, decoded as the command line decodes it.

/** UTF-8 if it is that. The fallback may give wrong letters, but it keeps different names apart. */
export function decodeUnlabelled(bytes: Uint8Array): string {
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return new TextDecoder("windows-1252").decode(bytes);
  }
}

export async function textOfFile(file: File): Promise<string> {
  return decodeUnlabelled(new Uint8Array(await file.arrayBuffer()));
}

// By the "language driver" in a .dbf file's header. Browsers know none of DOS's but 866.
const LANGUAGES_OF_CODE_PAGE: Record<string, number[]> = {
  1250: [200],
  1251: [201],
  1252: [3, 87, 88, 89],
  1253: [203],
  1254: [202],
  1257: [204],
  866: [38, 101],
  874: [80, 124],
  932: [19, 123],
  936: [77, 122],
  949: [78, 121],
  950: [79, 120],
};

const NAMES_OF_CODE_PAGES: Record<string, string> = {
  866: "ibm866",
  932: "shift_jis",
  936: "gbk",
  949: "euc-kr",
  950: "big5",
  65001: "utf-8",
};

function labelOf(cpg: string, language: number): string {
  const pages = Object.entries(LANGUAGES_OF_CODE_PAGE);
  const stated = cpg || pages.find(([, languages]) => languages.includes(language))?.[0] || "";
  if (/^8859/.test(stated)) return stated.replace(/^8859-?/, "iso-8859-");
  const page = /^(?:ANSI |CP)?(\d+)$/i.exec(stated)?.[1];
  return page ? (NAMES_OF_CODE_PAGES[page] ?? `windows-${page}`) : stated;
}

/** For the fields of a .dbf file, given the text of its .cpg and its language byte. */
export function decoderOfTable(cpg: string, language: number): (bytes: Uint8Array) => string {
  const label = labelOf(cpg, language);
  if ((!cpg && language === 0) || /^utf-?8$/i.test(label)) return decodeUnlabelled;
  try {
    const decoder = new TextDecoder(label);
    return (bytes) => decoder.decode(bytes);
  } catch {
    return (bytes) => {
      if (bytes.every((byte) => byte < 128)) return decodeUnlabelled(bytes);
      throw new Error("its text is in an encoding that the browser does not know");
    };
  }
}
