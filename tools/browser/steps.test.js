// Eleven phones, of which seven go on scanning links. `ops/cli/tests/commands/steps.rs` plays them.

import { browse, inspect, link, origin, see } from "./browser.js";

browse("a job that counts phones or their steps says so, beside its numbers", async (page) => {
  await page.goto(link);
  await see(page, /in each release/);
  await page.goto(`${origin}/#/results/later`);
  await see(page, "(1) warnings where action is trusted, then (2) links scanned");
  await page.goto(`${origin}/#/results/actives`);
  await see(page, "Counts phones with links scanned, once in each release, every 2 days.");
  await see(page, "A phone takes each step once in a release");
  await inspect(page, "distinct-phones");
});
