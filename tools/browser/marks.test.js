// A front says that phones held back 77% of their answers to the job "census".
// `ops/cli/tests/attacks/answers/` plays it, and says what the page must show in place of that share.

import assert from "node:assert/strict";

import { browse, link, origin, see } from "./browser.js";

browse("what phones held back is not the front's word", async (page) => {
  await page.goto(link);
  await page.waitForURL(`${origin}/#/results`);
  await page.goto(`${origin}/#/results/census`);
  await page.reload();
  await see(page, process.env.SHOWN);
  const text = await page.locator("main").innerText();
  assert.ok(text.includes("It is from") && !/77(\.0)?%/.test(text), text);
});
