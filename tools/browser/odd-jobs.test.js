// The jobs of `ops/cli/tests/commands/odd_jobs.rs`, which no compiler makes.

import assert from "node:assert/strict";

import { api, browse, link, origin } from "./browser.js";

browse("no page trips over a job", async (page) => {
  await page.goto(link).then(() => page.locator("main h1").waitFor());
  const garbled = (await api("jobs")).filter(({ name }) => name === "garbled");
  for (const path of ["jobs", "transparency", "rollouts", "budget", ...garbled.map(({ id }) => `results/${id}`)]) {
    const before = await page.locator("main h1").elementHandle();
    await page.goto(`${origin}/#/${path}`);
    await before.waitForElementState("hidden");
    assert.notEqual(await page.locator("main h1").innerText(), "This page could not be loaded", `${path}: ${await page.locator("main").innerText()}`);
  }
});
