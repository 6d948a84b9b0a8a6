// A front lists, under the name "census", the releases of a job in which each warning counts as 54,321.
// `ops/cli/tests/attacks/answers/` plays it, and says which job it gives for that name.

import assert from "node:assert/strict";

import { browse, link, origin, see } from "./browser.js";

const { JOB, NUMBERS } = process.env;

browse("numbers are shown only beside their own job's id and question", async (page) => {
  await page.goto(link);
  await page.waitForURL(`${origin}/#/results`);
  await page.goto(`${origin}/#/results/census`);
  await page.reload();
  await see(page, `This is job ${JOB}`);
  const text = await page.locator("main").innerText();
  assert.equal(text.includes("54,321"), NUMBERS === "shown", text);
  assert.equal(text.includes("counts by “54321”"), NUMBERS === "shown", text);
  assert.ok(!text.includes("987,654"), "what the job is about is the job's own word");
});
