// The console of a new deployment, in which nothing has been published, and things go wrong.

import assert from "node:assert/strict";

import { browse, inspect, link, origin, see, token } from "./browser.js";

browse("signing in and out", async (page) => {
  await page.goto(`${origin}/#/jobs`);
  await page.getByLabel("Token").fill("not the token of this deployment");
  await page.keyboard.press("Enter");
  await see(page, "does not know that token");
  await inspect(page, "sign-in");
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
  await see(page, "No jobs yet");
  await inspect(page, "jobs-empty");

  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.getItem("token")), null);
  await page.goto(`${origin}/#token=one-that-has-been-revoked`);
  await see(page, "does not know that token");
});

browse("pages say when they are loading, when they fail and when they are empty", async (page) => {
  const asked = new Promise((hold) => page.route("**/api/jobs", hold, { times: 1 }));
  await page.goto(link);
  await page.getByRole("status").filter({ hasText: "Loading" }).waitFor();
  await (await asked).abort();
  await see(page, "The front does not answer");
  await inspect(page, "failure");
  await page.getByRole("button", { name: "Try again" }).click();
  await see(page, "No results yet");
  await page.getByRole("link", { name: "Transparency" }).click();
  await see(page, "No builds have been published");
  await page.goto(`${origin}/#/nowhere`);
  await see(page, "There is no such page");
});

browse("health follows replicas that stop and come back", async (page) => {
  const aggregators = process.env.AGGREGATORS.split(" ").map(Number);
  const group = page.locator("section", { hasText: "Aggregator group 0" });
  await page.goto(link);
  await page.getByRole("link", { name: "Health" }).click();
  await see(group, "3 of 3 serving");
  await see(page, "Phones cannot check in");
  await see(page, "no build is logged");
  try {
    process.kill(aggregators[0], "SIGSTOP");
    await see(group, "2 of 3 serving");
    await see(group, "down");
    await inspect(page, "health");
    process.kill(aggregators[1], "SIGSTOP");
    await see(page, "Aggregator group 0 is not serving");
  } finally {
    aggregators.forEach((pid) => process.kill(pid, "SIGCONT"));
  }
  await see(group, "3 of 3 serving");
  await page.context().setOffline(true);
  await see(page, "What follows is out of date");
});
