// What the console's tests share. `ops/cli/tests/commands/console.rs` starts a cluster and then runs them.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { test } from "node:test";

import axe from "axe-core";
import { chromium } from "playwright-core";

export const PATIENCE_MS = 120_000;
const PHONE = { width: 375, height: 740 };
const DESK = { width: 1200, height: 800 };

/** The link that `tally` printed. */
export const link = process.env.LINK;
export const [origin, token] = link?.split("/#token=") ?? [];

export const api = async (path) =>
  (await fetch(`${origin}/api/${path}`, { headers: { Authorization: `Bearer ${token}` } })).json();

export function launch() {
  const onPath = process.env.PATH.split(delimiter)
    .map((folder) => join(folder, "chromium"))
    .find(existsSync);
  return chromium.launch({ executablePath: process.env.CHROMIUM ?? onPath, args: ["--disable-gpu"] });
}

/** A test in a new browser. It also fails if the page throws, or tries to reach any other server than `provider`. */
export function browse(name, steps, provider) {
  test(name, async () => {
    const browser = await launch();
    try {
      const [page, faults] = [await browser.newPage({ viewport: DESK, ignoreHTTPSErrors: Boolean(provider) }), []];
      page.setDefaultTimeout(PATIENCE_MS);
      page.on("pageerror", (error) => faults.push(error.stack));
      const isAllowed = (url) => [origin, provider].includes(new URL(url).origin) || page.url().startsWith(provider);
      page.on("request", (request) => isAllowed(request.url()) || faults.push(request.url()));
      page.on("console", (message) => /Content Security Policy/.test(message.text()) && faults.push(message.text()));
      await steps(page).finally(() => assert.deepEqual(faults, []));
    } finally {
      await browser.close();
    }
  });
}

export const see = (within, words) => within.getByText(words).filter({ visible: true }).first().waitFor();

export const tally = (...words) => execFileSync(process.env.TALLY, words, { encoding: "utf8" });

/** Shows the results of `job`. */
export async function open(page, job, choices = {}) {
  if (page.url() === "about:blank") await page.goto(link).then(() => page.locator("main h1").waitFor());
  const before = await page.locator("main h1").elementHandle();
  await page.goto(`${origin}/#/results/${job}?${new URLSearchParams(choices)}`);
  await before.waitForElementState("hidden");
  await page.locator(".chart svg").waitFor();
}

/** How far across the chart each of its points is, and each of those that its line goes through. */
export const joinedPoints = (page) =>
  page.locator(".chart svg").evaluate((plot) => [
    [...plot.querySelectorAll(".point circle")].map((it) => Math.round(it.getAttribute("cx"))),
    [...plot.querySelectorAll(".joined path")].flatMap((it) => (it.getAttribute("d") ?? "").match(/(?<=[ML])[\d.]+/g) ?? []).map(Math.round),
  ]);

/** Presses Tab until `control` has the keyboard. */
export async function tabTo(page, control) {
  await control.waitFor();
  for (let presses = 0; presses < 60; presses += 1) {
    if (await control.evaluate((element) => element === document.activeElement)) return;
    await page.keyboard.press("Tab");
  }
  assert.fail(`the keyboard cannot reach ${control}`);
}

/** On a desk and on a phone, light and dark: the page fits, and breaks no rule of accessibility that axe knows. */
export async function inspect(page, name) {
  await page.evaluate(axe.source);
  for (const [screen, size, colorScheme] of [
    ["phone", PHONE, "dark"],
    ["desk", DESK, "light"],
  ]) {
    await page.setViewportSize(size);
    await page.emulateMedia({ colorScheme });
    // A chart is drawn again in the frame after its size changes.
    await page.evaluate(() => new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done))));
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}-${screen}.png`), fullPage: true });
    assert.equal(
      await page.evaluate(() => document.documentElement.scrollWidth),
      size.width,
      `${name} is too wide for a ${screen}`,
    );
    const { violations } = await page.evaluate(() => window.axe.run());
    assert.deepEqual(
      violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${name} on a ${screen}, ${id}: ${html}`)),
      [],
    );
  }
}
