// The operator has forged the only release of each job in JOBS. `ops/cli/tests/attacks/answers/` plays him.

import assert from "node:assert/strict";

import { browse, link, origin, see } from "./browser.js";

browse("a refused release says why, and has no number", async (page) => {
  await page.goto(link);
  await page.waitForURL(`${origin}/#/results`);
  for (const job of process.env.JOBS.split(" ")) {
    await page.goto(`${origin}/#/results/${job}`);
    await page.reload();
    await see(page, "This release is refused");
    await see(page, "numbers that no endorsed build produced");
    assert.equal(await page.locator(".chart .point circle").count(), 0, job);
    assert.doesNotMatch(await page.locator("main").textContent(), /\d ± \d|\d\sto\s[\d,]+\)/, job);
  }
});
