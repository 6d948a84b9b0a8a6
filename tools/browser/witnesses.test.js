// The deployment of `ops/cli/tests/commands/console_statements.rs`, once two of its four witnesses are down.

import assert from "node:assert/strict";

import { browse, link, origin, see } from "./browser.js";

browse("health blames the witnesses, and not the replicas that wait for them", async (page) => {
  await page.goto(link).then(() => page.locator("main h1").waitFor());
  await page.goto(`${origin}/#/health`);
  await see(page.locator(".banner"), /witness|keeper/);
  assert.doesNotMatch(await page.locator(".banner").innerText(), /replicas are back/);
  assert.equal(await page.locator("section", { hasText: "They belong to other parties" }).locator(".badge.good").count(), 0);
});
