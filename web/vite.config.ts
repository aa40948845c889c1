import { readdirSync, readFileSync } from "node:fs";
import { defineConfig, type Plugin } from "vite";

// Only a stylesheet names it, so it is not among the modules.
const FONT = `${process.cwd()}/node_modules/@fontsource-variable/inter`;

// The libraries' licences ask that their notices travel with their code.
const licences: Plugin = {
  name: "licences",
  generateBundle() {
    const folders = [...this.getModuleIds(), FONT].map(
      (id) => /\/.*node_modules\/(@[^/]+\/)?[^/]+/.exec(id)?.[0],
    );
    const notices = [...new Set(folders)]
      .filter((folder) => folder !== undefined)
      .sort()
      .flatMap((folder) =>
        readdirSync(folder)
          .filter((file) => /^licen[sc]e/i.test(file))
          .map(
            (file) =>
              `== ${folder.split("node_modules/").pop()}\n\n${readFileSync(`${folder}/${file}`)}`,
          ),
      );
    this.emitFile({ type: "asset", fileName: "assets/licences.txt", source: notices.join("\n\n") });
  },
};

export default defineConfig({
  plugins: [licences],
  // The content security policy allows nothing inline.
  build: {
    assetsInlineLimit: 0,
    chunkSizeWarningLimit: 1500,
    reportCompressedSize: false,
    // SQLite asks for these only under Node.
    commonjsOptions: { ignore: ["node:fs", "node:crypto"] },
  },
  server: {
    proxy: { "/v1": process.env.PATCHCENSUS_SERVER?.split(",")[0] ?? "http://127.0.0.1:7420" },
  },
});
