// The jobs of `ops/cli/tests/commands/twenty.rs`, each with one release.

import assert from "node:assert/strict";

import { browse, open, see } from "./browser.js";

const textOf = (page, selector) => page.locator(selector).allTextContents().then(String);

browse("the page shows rates per phone, percentiles without their classes, and what is beside a domain", async (page) => {
  await open(page, "15-banner-experiment");
  await see(page, "blocked (per phone) by arm");
  await see(page, "each phone counts once a day");
  assert.match(await textOf(page, "main table"), /control6[67]/);

  await open(page, "08-latency-percentiles", { count: "p95" });
  await see(page, "p95 (per phone) by device tier");
  assert.doesNotMatch(await textOf(page, "main select, main label, main h1, main h2"), /\bclass\b/i);

  await open(page, "05-top-domains-by-region", { by: "region", "where.link_domain": "parcel-fee.co.uk", count: "warnings" });
  assert.match(await textOf(page, "main table"), /BR(at least )?24 /);
});
