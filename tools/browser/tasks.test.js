// Ordinary tasks, on the five days of `ops/cli/tests/commands/outbreaks.rs`. The last retires its job.

import assert from "node:assert/strict";

import { PATIENCE_MS, api, browse, inspect, link, origin, see } from "./browser.js";

const region = (page) => page.getByLabel("region", { exact: true });
const ROOM = /% of a phone’s budget for all jobs is free\. Another job can have ε \d/;
const SQL = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.004) COUNT(*) AS uploads FROM check_ins";

/** Has the page's next look for releases find one, and waits until it has drawn them again. */
async function releaseArrives(page, number) {
  const [jobs, old] = [await api("jobs"), await page.locator(".answer").elementHandle()];
  await page.route("**/api/jobs", (route) => route.fulfill({ json: jobs.map((job) => ({ ...job, releases_charged: number })) }));
  await page.waitForFunction((element) => !element.isConnected, old);
}

browse("results lead with the answer, and add up by week", async (page) => {
  await page.goto(link);
  await region(page).selectOption("NG");
  await see(page.locator("section").first(), /^100(\.0+)?%$/);
  await page.getByLabel("Show").selectOption("uploads");
  await page.getByLabel("Add up").selectOption("week");
  await see(page.locator(".periods").getByRole("row", { name: /31 Dec to 6 Jan Not the whole week/ }), "at least 50 ± 0");
  await inspect(page, "weeks");
});

browse("controls outlast a redraw, and the page recovers from being offline", async (page) => {
  await page.goto(link);
  const list = await region(page).elementHandle();
  await list.focus();
  await list.selectOption("NG");
  await see(page.locator(".answer"), /^100(\.0+)?%$/);
  await releaseArrives(page, 1000);
  assert.ok(await list.evaluate((element) => element === document.activeElement && element.value === "NG"));
  await page.getByText("As a table").click();
  await releaseArrives(page, 1001);
  assert.equal(await page.locator("details[open] > summary:focus").innerText(), "As a table");

  await page.context().setOffline(true);
  await region(page).selectOption("IN");
  await see(page, "What follows is out of date");
  await page.context().setOffline(false);
  await page.getByText("What follows is out of date").waitFor({ state: "detached" });
  await see(page.locator(".answer"), /^0(\.0+)?%$/);
});

browse("a value is typed into a list although its first letter redraws the page", async (page) => {
  await page.goto(link);
  const [keys, first] = [await page.context().newCDPSession(page), await page.locator(".answer").elementHandle()];
  // The browser goes by the keys' own times, however long the redraw takes.
  const type = (text, timestamp) => keys.send("Input.dispatchKeyEvent", { type: "char", text, timestamp });
  const now = Date.now() / 1000 - 1;
  await region(page).focus();
  await type("U", now);
  await page.waitForFunction((element) => !element.isConnected, first);
  await type("S", now + 0.3);
  assert.equal(await region(page).inputValue(), "US");
});

browse("the menu of jobs closes, and a link opens signed in in a new tab", async (page) => {
  await page.goto(link);
  for (const dismiss of [() => page.keyboard.press("Escape"), () => page.locator("h1").click()]) {
    await page.getByText("Other jobs", { exact: true }).click();
    await page.locator(".menu[open]").waitFor();
    await dismiss();
    await page.locator(".menu:not([open])").waitFor();
  }
  for (const how of [{ modifiers: ["Control"] }, { button: "middle" }]) {
    const [tab] = await Promise.all([
      page.context().waitForEvent("page", { timeout: PATIENCE_MS }),
      page.getByRole("link", { name: "Jobs", exact: true }).click(how),
    ]);
    assert.equal(await tab.locator("main h1").innerText({ timeout: PATIENCE_MS }), "Jobs");
    await tab.close();
  }
});

browse("a job is retired, and keeps its own page when its name is used again", async (page) => {
  const { id } = (await api("jobs")).find(({ name }) => name === "outbreaks");
  page.on("dialog", (dialog) => dialog.accept());
  await page.goto(link);
  await page.getByRole("button", { name: "Retire outbreaks" }).click();
  await see(page, "“outbreaks” is retired");

  await page.getByRole("link", { name: "New job" }).click();
  await page.getByLabel("SQL").waitFor();
  await see(page, ROOM);
  for (const [field, wrong, advice, right] of [
    ["Warned each day, %", "150", "at most 100%", "2"],
    ["Phones in the fleet", "-5", "from 1 to a trillion", "1000000"],
    ["Name", "..", "than dots and spaces", "outbreaks"],
  ]) {
    await page.getByLabel(field).fill(wrong);
    await see(page, advice);
    await page.getByLabel(field).fill(right);
  }
  await page.getByLabel("SQL").fill(SQL);
  await page.getByRole("button", { name: "Create job" }).click();
  await see(page.getByRole("row", { name: /scheduled/ }), "0 spent, 0.004 left");
  await see(page, ROOM);
  await inspect(page, "jobs-retired");
  await page.getByRole("row", { name: /retired/ }).getByRole("link").click();
  await see(page, `This is job ${id}`);
  await see(page, "This job is retired");
  await page.goto(`${origin}/#/jobs`);
  await see(page, "0.004 left");
  await page.getByRole("button", { name: "Retire outbreaks" }).click();
  await see(page, "“outbreaks” is retired");
  await page.getByRole("row", { name: /0 spent of 0\.004/ }).getByRole("link").click();
  await see(page.locator(".notice"), "The job was retired before phones answered it");
  assert.doesNotMatch(await page.locator("main").innerText(), /pending|Expect it/);
  await page.goto(`${origin}/#/results/${id.slice(0, 12)}`);
  await see(page, `This is job ${id}`);
});
