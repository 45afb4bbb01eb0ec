// Takes the README's picture, of a real session:  npx tsx web/screenshot.ts

import { fileURLToPath } from "node:url";
import { startCluster } from "../clients/typescript/test/cluster.js";
import { launch } from "./test/browser.js";

const GROUP = "Lantern Makers";

const cluster = await startCluster();
const browser = await launch();
try {
  const { as, owner } = cluster;
  const first = await cluster.found(GROUP);
  await owner("settings", GROUP, "--topic", "Paper, bamboo and candles");
  await owner("circle", "create", GROUP, "Festival crew");
  await as("ada", "join", first, "--as", "Ada");
  await as("mei", "join", first, "--as", "Mei 美");
  const { link } = await owner("invite", "create", GROUP, "--with", "Festival crew");

  const page = await browser.newPage({ viewport: { width: 1200, height: 760 }, deviceScaleFactor: 1.5 });
  await page.goto(`${new URL(cluster.web).origin}/#${link}`);
  await page.getByLabel("Your name").fill("Wren");
  await page.getByRole("button", { name: "Join" }).click();
  await page.locator("#check-tail.passed").waitFor();

  await page.locator("#reminder .close").click();
  await as("ada", "send", GROUP, "Welcome, Wren! The lanterns go up at dusk.");
  await as("ada", "send", GROUP, "Bring something warm. It gets cold by the river.");
  const { position } = await as("mei", "send", GROUP, "Sent to the wrong group.");
  await as("mei", "retract", GROUP, String(position));
  await owner("send", GROUP, "I am moving us to a new server. Keep talking.");
  await owner("handoff", GROUP, cluster.frost);
  await as("mei", "send", GROUP, "Did anyone notice? 灯笼 are ready.");
  await page.getByLabel("Message").fill("Not a message lost. I will bring the <candles>.");
  await page.getByLabel("Message").press("Enter");
  await page.locator(".text", { hasText: "<candles>" }).waitFor();
  await owner("send", `${GROUP}/Festival crew`, "Ladders at six.");
  await page.locator(".unread").waitFor();
  await page.screenshot({ path: fileURLToPath(new URL("../docs/web.png", import.meta.url)), animations: "disabled" });
} finally {
  await browser.close();
  await cluster.stop();
}
