// The rollout of `ops/cli/tests/commands/rollouts.rs`, as an engineer of its team sees it.

import { browse, inspect, link, see } from "./browser.js";

const GUARD = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.2) COUNTIF(warnings_seen > 0) / COUNT(*) AS warned FROM check_ins";

browse("a better model is promoted, and the next is started, widened and rolled back", async (page) => {
  page.on("dialog", (dialog) => dialog.accept());
  const press = (name) => page.getByRole("button", { name, exact: true }).click();
  await page.goto(link);
  await page.getByRole("link", { name: "Rollouts" }).click();
  await see(page, "Start one");
  await inspect(page, "rollouts");
  await page.getByRole("link", { name: "trial" }).click();
  await see(page, "Model 2 is better");
  await see(page.getByRole("row", { name: /^missed/ }).first(), "better");
  await see(page.getByRole("row", { name: /^overruled/ }).first(), /−[\d.]+ points \(−/);
  await inspect(page, "verdict");
  await press("Promote");
  await see(page, "Its model was promoted");

  await page.getByRole("link", { name: "Rollouts" }).click();
  await page.getByLabel("Name").fill("next one");
  await page.getByLabel("Model version").fill("2");
  await page.getByText("Guards").click();
  await page.getByLabel("Guard 1").fill(GUARD);
  await page.getByLabel("higher is better").fill("warned");
  await press("Start");
  await see(page, "That model is not a candidate");
  await page.getByLabel("Model version").fill("3");
  await press("Start");
  await see(page, "A guard. Higher is better.");
  await see(page, "Promote without a better verdict");
  await press("Widen to 10%");
  await see(page, "Model 3 on 10% of phones");
  await press("Roll back");
  await see(page, "It was rolled back");
});
