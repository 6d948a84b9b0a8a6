// The deployment of `ops/cli/tests/commands/console_statements.rs`.

import assert from "node:assert/strict";

import { api, browse, link, see } from "./browser.js";

async function visit(page, name) {
  if (page.url() === "about:blank") await page.goto(link).then(() => page.locator("main h1").waitFor());
  await page.getByRole("navigation").getByRole("link", { name }).click();
  await page.getByRole("heading", { name, level: 1 }).waitFor();
}

browse("a candidate is in use, and health makes no claim for the relays", async (page) => {
  await visit(page, "Transparency");
  await see(page.getByRole("row", { name: /Version 2/ }), "in use on 50% of phones");
  await visit(page, "Health");
  await see(page, "Phones also need the relays and the issuer");
  assert.doesNotMatch(await page.locator(".banner").innerText(), /can check in/);
});

browse("a job that was amended before it began has a page", async (page) => {
  await visit(page, "Jobs");
  await see(page.getByRole("row", { name: /^plain/ }).last(), "amended before it began");
  const jobs = await api("jobs");
  for (const [name, words] of [
    ["led-in", "This is job"],
    ["plain", "amended before it began"],
  ]) {
    await page.evaluate((id) => location.assign(`#/results/${id}`), jobs.find((job) => job.name === name).id);
    await page.getByRole("heading", { name, level: 1 }).waitFor();
    await see(page, words);
  }
});

browse("an alert opens its own number, length of release and model", async (page) => {
  const { start } = (await api("jobs/warned")).summary.slots;
  const alert = { job: "warned", watch: { of: "some" }, dimensions: ["model_version"], labels: [{ integer: 3 }], slots: { start, end: start + 24 }, ended: null, text: "warned: so" };
  await page.route("**/api/alerts", (route) => route.fulfill({ json: [{ job: "warned", until: start, has_baseline: true, unwatched: [], alerts: [alert] }] }));
  await visit(page, "Alerts");
  await page.getByRole("link", { name: "3", exact: true }).click();
  const chosen = await Promise.all(["Show", "Releases", "Model", "Beside"].map((name) => page.getByLabel(name, { exact: true }).inputValue()));
  assert.deepEqual(chosen, ["some", "24", "3", ""]);
});

browse("typing a region's code chooses that region, though the page is drawn again after each letter", async (page) => {
  await visit(page, "Jobs");
  await page.getByRole("link", { name: "regions", exact: true }).click();
  const list = page.getByLabel("region", { exact: true });
  await list.focus();
  const before = await list.elementHandle();
  await page.keyboard.press("M");
  await page.waitForFunction(() => location.hash.includes("where.region=M") && !document.querySelector("[aria-busy=true]"));
  // The browser keeps the letters in the list itself, for a second that a busy machine may not have.
  assert.ok(await before.evaluate((element) => element === document.activeElement));
});

browse("a name that has had a rollout is not taken without a word", async (page) => {
  await visit(page, "Rollouts");
  await page.getByLabel("Name").fill("trial");
  await page.getByLabel("Model version").fill("2");
  let asked;
  page.once("dialog", (dialog) => {
    asked = dialog.message();
    return dialog.dismiss();
  });
  await page.getByRole("button", { name: "Start" }).click();
  assert.match(asked, /earlier rollout of that name/);
});
