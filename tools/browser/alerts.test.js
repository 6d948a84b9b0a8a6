// The outbreak of `ops/cli/tests/commands/outbreaks.rs`.

import assert from "node:assert/strict";

import { browse, inspect, link, see } from "./browser.js";

browse("an alert leads to its cohort's results", async (page) => {
  await page.goto(link);
  await page.getByRole("link", { name: "Alerts" }).click();
  await see(page.getByRole("row", { name: /NG/ }), "firing");
  assert.deepEqual(await page.locator("tbody th").allInnerTexts(), ["NG"]);
  await inspect(page, "alerts");
  await page.getByRole("link", { name: "NG", exact: true }).click();
  assert.equal(await page.getByLabel("region", { exact: true }).inputValue(), "NG");
});
