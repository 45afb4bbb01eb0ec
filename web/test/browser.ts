import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, type BrowserContext, chromium } from "playwright-core";

const NAMES = { CHROMIUM: ["chromium", "chromium-browser", "google-chrome"], FIREFOX: ["firefox-esr", "firefox"] };

/** The browser that the variable names, or else the one on `PATH`. */
export function findBrowser(variable: keyof typeof NAMES): string {
  const onPath = (process.env.PATH ?? "")
    .split(delimiter)
    .flatMap((directory) => NAMES[variable].map((name) => join(directory, name)));
  const found = process.env[variable] ?? onPath.find((path) => existsSync(path));
  if (!found)
    throw new Error(`the page's tests need ${NAMES[variable][0]}: install it, or set ${variable} to its path`);
  return found;
}

const options = () => ({ executablePath: findBrowser("CHROMIUM"), args: ["--disable-gpu", "--disable-quic"] });

export function launch(): Promise<Browser> {
  return chromium.launch(options());
}

/** A browser that keeps its storage in `directory`, and ends when it is closed. */
export function launchIn(directory: string): Promise<BrowserContext> {
  return chromium.launchPersistentContext(directory, options());
}
