// The two weeks of `ops/cli/tests/commands/periods.rs`.

import { browse, inspect, open, see } from "./browser.js";

browse("a job is added up by week and by month, with the marks of those sums", async (page) => {
  await open(page, "daily", { count: "n" });
  const sums = page.locator(".periods");
  await page.getByLabel("Add up").selectOption("week");
  await see(sums.getByRole("row", { name: /^31 Dec/ }), /at least 3 /);
  await see(sums.getByRole("row", { name: /^7 Jan/ }), /at least 6 /);
  await see(sums, "Not a whole week");
  await inspect(page, "periods");
  await page.getByLabel("Add up").selectOption("month");
  await see(sums, /at least 9 /);
});
