// The job of `ops/cli/tests/commands/clauses.rs`.

import assert from "node:assert/strict";

import { browse, inspect, link, see } from "./browser.js";

browse("a release is shown as its job's clauses ask", async (page) => {
  await page.goto(link);
  await see(page, "leaves out 2 more rows");
  assert.deepEqual(await page.locator(".result tbody th").allInnerTexts(), ["contact", "group"]);
  await see(page.getByRole("row", { name: /group/ }), "−22");
  await page.getByText("As a table").click();
  await see(page.locator("details"), "−41");
  await inspect(page, "clauses");
});
