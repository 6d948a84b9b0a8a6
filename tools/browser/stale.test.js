// Pages that are left open while somebody else changes what they show. See `ops/cli/tests/commands/deciding.rs`.

import assert from "node:assert/strict";

import { api, browse, link, open, origin, see, token } from "./browser.js";

const sql = (epsilon, what) => `SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = ${epsilon}) ${what}`;
const AIM = sql(0.2, "COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings");
const FORCE = "Promote without a better verdict";

async function send(path, body = null) {
  const answer = await fetch(`${origin}/api/${path}`, { method: "POST", headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body) });
  assert.ok(answer.ok, await answer.text());
}

const start = (name, model) => send("rollouts", { name, sql: AIM, model, percent: 1 });

async function showRollout(page, name) {
  await page.goto("about:blank");
  await page.goto(link).then(() => page.locator("main h1").waitFor());
  await page.goto(`${origin}/#/rollouts/${name}`);
  await see(page, "Verdict");
}

/** A page can learn nothing while its dialog is open, so that is when the other person acts. */
async function pressAround(page, name, meanwhile) {
  page.once("dialog", (dialog) => meanwhile().then(() => dialog.accept()));
  const answered = page.waitForResponse((it) => it.request().method() === "POST" && !it.url().includes("sql/plan"));
  await page.getByRole("button", { name, exact: true }).click();
  assert.equal((await answered).status(), 409, name);
  await see(page, "Nothing was done");
}

browse("a rollout's page changes nothing once the rollout has moved on, and then shows how it stands", async (page) => {
  await start("next", 2);
  await showRollout(page, "next");
  await pressAround(page, FORCE, () => send("rollouts/next/back"));
  await see(page, "It was rolled back");
  await see(page, "Model 2 on 1% of phones: called off");

  await start("next", 2);
  await see(page, "It starts at midnight");
  await pressAround(page, FORCE, () => send("rollouts/next/back").then(() => start("next", 3)));
  await see(page, "Model 3 on 1% of phones");
  await pressAround(page, "Widen to 10%", () => send("rollouts/next/stages", { percent: 50 }));
  await see(page, "Model 3 on 50% of phones");
  await pressAround(page, "Roll back", () => send("rollouts/next/back").then(() => start("next", 4)));
  const { state, stages } = await api("rollouts/next");
  assert.deepEqual([state, stages.map(({ model }) => model)], ["scheduled", [4]]);

  await send("rollouts/next/back");
  await start("again", 4);
  await send("rollouts/again/promote", { force: true });
  await showRollout(page, "next");
  assert.equal(await page.locator(".lead").textContent(), "It was rolled back.");
});

browse("a job is neither retired nor amended once somebody else has amended it", async (page) => {
  const asking = (epsilon) => sql(epsilon, "COUNT(*) AS n FROM check_ins");
  const amend = (epsilon) => send("sql/jobs", { name: "phones", sql: asking(epsilon), amend: true });
  await send("sql/jobs", { name: "phones", sql: asking("0.1, start = '2030-01-01'") });
  // The newest job of the name is then not the one to be amended.
  await send("sql/jobs", { name: "phones", sql: asking("0.1, start = '2030-03-01'") });
  await send(`jobs/${(await api("jobs/phones")).newest}/retire`);
  await page.goto(link).then(() => page.locator("main h1").waitFor());
  await page.goto(`${origin}/#/new`);
  await page.getByLabel("Name").fill("phones");
  await page.getByLabel("Log it as").selectOption("amend");
  await page.getByLabel("SQL").fill(asking(0.2));
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Create job" }).click();
  await see(page, "is in the public ledger");
  await page.getByRole("link", { name: "New job" }).click();
  await page.getByLabel("Name").fill("phones");
  await page.getByLabel("Log it as").selectOption("amend");
  await page.getByLabel("SQL").fill(asking(0.25));
  await pressAround(page, "Create job", () => amend(0.3));

  await open(page, "phones");
  page.once("dialog", (dialog) => amend(0.4).then(() => dialog.accept()));
  const answered = page.waitForResponse((it) => it.url().includes("/retire"));
  await page.getByRole("button", { name: "Retire" }).click();
  assert.equal((await answered).status(), 409);
  assert.equal((await api("jobs/phones")).summary.state, "scheduled");
});
