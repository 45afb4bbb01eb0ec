// Bundles the page into the `guildhall` crate, which embeds it. The result is committed, so cargo alone can build.

import { fileURLToPath } from "node:url";
import { build } from "esbuild";

const here = fileURLToPath(new URL(".", import.meta.url));

/** Each file of the bundle, with the path where it belongs. */
export async function bundle(write: boolean) {
  const { outputFiles = [] } = await build({
    absWorkingDir: here,
    entryPoints: ["src/app.ts", "src/app.css", "src/index.html", "src/icon.svg"],
    loader: { ".html": "copy", ".svg": "copy" },
    outdir: "../crates/guildhall/web",
    bundle: true,
    minify: true,
    lineLimit: 200,
    format: "esm",
    target: "es2022",
    write,
  });
  return outputFiles;
}

if (process.argv[1] === fileURLToPath(import.meta.url)) await bundle(true);
