// The jobs of `ops/cli/tests/commands/console_results.rs`. The page opens on the later of each one's two releases.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { setTimeout } from "node:timers/promises";

import { PATIENCE_MS, api, browse, inspect, open, origin, see, tally } from "./browser.js";

const { TALLY, TALLY_DIR, PATH } = process.env;
const rowOf = (page, name) => page.getByRole("row").filter({ has: page.getByRole("rowheader", { name }) });

browse("equal models are not shown as different because one has more cohorts, or another mix of them", async (page) => {
  for (const [choices, unit] of [[{}, "%"], [{ count: "percent" }, ""]]) {
    await open(page, "rates", choices);
    await see(rowOf(page, /^android$/), new RegExp(`^[+−]?0${unit} .*over the 2 cohorts that both have, within noise`));
    await see(rowOf(page, /^android$/), `33${unit}*`);
    await see(rowOf(page, /^ios$/).locator("strong"), `+20${unit}`);
  }
  await inspect(page, "rates");
  await open(page, "rates", { count: "hourly" });
  await see(rowOf(page, /^ios$/), "unknown");
  await see(page, "These are worked out from counts");
});

browse("every heading and control says what the numbers below it are", async (page) => {
  await open(page, "rates");
  await page.getByLabel("Show").selectOption({ label: "n per 1,000 check-ins" });
  await see(page.getByRole("heading", { name: /in each release/ }), "n per 1,000 check-ins");
  await see(page, "check-ins of the whole fleet");

  await open(page, "top", { count: "n_per_1000", "where.region": "ID" });
  assert.deepEqual(await page.locator(".breakdown tbody th").allInnerTexts(), ["ID"]);
  await see(page, "whatever is chosen above");

  await open(page, "rollup");
  const opening = await page.getByLabel("Show").inputValue();
  for (const [count, title] of [["n", /^n in each release$/i], [opening, /per 1,000 check-ins$/]]) {
    await page.getByLabel("Show").selectOption(count);
    await page.getByRole("heading", { name: title }).waitFor();
  }
});

browse("a page that is open says that its job is retired, and the job still has its last release to come", async (page) => {
  await open(page, "top");
  await page.getByText("As a table").click();
  await page.getByLabel("Show").focus();
  tally("job", "retire", "top");
  await see(page, "It is retired.");
  assert.equal(await page.locator("details[open] table").count(), 1);
  // The public record is made afresh only now and then.
  const signal = AbortSignal.timeout(PATIENCE_MS);
  while (!(await api("transparency")).jobs.some(({ summary }) => summary.state === "retired")) await setTimeout(200, null, { signal });
  await page.goto(`${origin}/#/jobs`);
  await see(rowOf(page, /^top/), /^in \d|^any moment now/);
});

browse("the command that Transparency gives passes an honest log", async (page) => {
  await page.goto(origin);
  const command = await page.getByText("tally audit --url").innerText();
  execFileSync("sh", ["-c", command], { cwd: `${TALLY_DIR}/public`, env: { PATH: `${dirname(TALLY)}:${PATH}` } });
});

browse("once the schema has grown, the page marks the sums and the jobs that lack its values, and no others", async (page) => {
  const isMarked = async (job, choices) => {
    await open(page, job, choices);
    return (await page.locator(".legend").textContent()).includes("outgrown");
  };
  assert.equal(await isMarked("rates"), false);
  await open(page, "scores");
  for (const words of ["phones whose app lacks them are left out", "cuts the newer values"]) await see(page, words);

  const file = `${dirname(TALLY_DIR)}/grown.toml`;
  await writeFile(file, tally("schema", "show").replace('"android", "ios"', '"android", "ios", "web"').replace("from = 5\n", "from = 4\n"));
  tally("schema", "apply", file);
  assert.equal(await isMarked("rates"), true);
  for (const [job, choices] of [["rates", { "where.platform": "ios" }], ["rollup"], ["top"]]) assert.equal(await isMarked(job, choices), false, job);
  await open(page, "scores");
  await see(page.locator(".legend"), "score outgrown");
  await see(page, "made when score ran from 5 to 9");
});
