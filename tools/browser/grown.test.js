// The jobs of `ops/cli/tests/commands/console_results.rs`, whose latest releases are from after the schema gained a platform.

import assert from "node:assert/strict";

import { browse, open } from "./browser.js";

browse("the page marks the sums that lack the schema's new values, and no others", async (page) => {
  for (const [job, choices, isMarked] of [["rates", {}, true], ["rates", { "where.platform": "ios" }, false], ["rollup", {}, false], ["top", {}, false]]) {
    await open(page, job, choices);
    assert.equal((await page.locator(".legend").textContent()).includes("outgrown"), isMarked, job);
  }
});
