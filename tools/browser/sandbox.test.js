// The console of `tally demo` after its story, while the phones and the clock go on.

import assert from "node:assert/strict";

import { browse, inspect, link, origin, see } from "./browser.js";

const SQL = `SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 3)
  platform,
  COUNT(*) AS warnings,
  COUNTIF(action = 'blocked') / COUNT(*) AS blocked
FROM warnings
GROUP BY platform
`;

browse("a job is tried, created and charted, with no reload", async (page) => {
  await page.goto(link);
  await page.locator(".chart .point circle").first().waitFor();
  await inspect(page, "sandbox");

  await page.goto(`${origin}/#/new`);
  await page.getByLabel("Name").fill("my-question");
  await page.getByLabel("SQL").fill(SQL);
  const trial = page.locator(".trial");
  // A front gives a trial up if the machine is too busy for it.
  do {
    await page.getByRole("button", { name: "Try it" }).click();
    await page.locator('.trial[aria-busy="false"]').waitFor();
  } while (await trial.getByText("too little time").count());
  await see(trial, "from 40,000,000 simulated phones");
  const cells = await trial.getByRole("row").filter({ hasText: "android" }).getByRole("cell").allInnerTexts();
  assert.match(cells[0], /^[\d,]+ (± [\d,]+|\([\d,]+\sto\s[\d,]+\))$/);
  const [released, truth, rate, trueRate] = cells.map((text) => Number.parseFloat(text.replaceAll(",", "")));
  // 40 million phones, 2% warned, 1.5 warnings each, 75% on Android. The schema expects a fifth to be blocked.
  assert.ok(Math.abs(truth / 900_000 - 1) < 0.25 && Math.abs(released / truth - 1) < 0.03, cells);
  assert.ok(Math.abs(trueRate - 20) < 5 && Math.abs(rate - trueRate) < 2, cells);
  await inspect(page, "new-job-tried");
  await page.getByLabel("SQL").fill(`${SQL} `);
  await trial.waitFor({ state: "hidden" });

  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Create job" }).click();
  await page.getByRole("link", { name: "Watch for its results" }).click();
  await see(page, "Blocked in each release");
  const created = Date.now();
  await page.locator(".chart .point circle").first().waitFor();
  console.log(`The first point came after ${(Date.now() - created) / 1000} s.`);
  await page.locator(".chart .point circle").nth(1).waitFor();
  await inspect(page, "sandbox-own-job");
});
