// The job of `ops/cli/tests/commands/subtotals.rs`.

import assert from "node:assert/strict";

import { browse, inspect, link, see } from "./browser.js";

browse("grouping sets are shown with their total, and what they leave of it", async (page) => {
  await page.goto(link);
  await see(page.locator(".answer"), "at least 18");
  const names = await page.locator(".result tbody th").allInnerTexts();
  const counts = await page.locator('.result td[data-column="n"] strong').allInnerTexts();
  assert.deepEqual(Object.fromEntries(names.map((name, at) => [name, Number(counts[at].replace("at least ", ""))])), {
    "(all) · (all)": 18,
    "(all) · (rest)": 2,
    "(all) · IN": 12,
    "(all) · BR": 4,
    "(rest) · (all)": 0,
    "group · (all)": 12,
    "contact · (all)": 6,
  });
  await inspect(page, "subtotals");
  await page.getByLabel("region", { exact: true }).selectOption("IN");
  await see(page.locator(".answer"), "at least 12");
});
