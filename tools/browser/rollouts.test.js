// The rollout of `ops/cli/tests/commands/rollouts.rs`, as a publisher sees it.

import { browse, inspect, link, see } from "./browser.js";

browse("a better model is promoted, and the next is started, widened and rolled back", async (page) => {
  page.on("dialog", (dialog) => dialog.accept());
  /** @param {string} name */
  const press = (name) => page.getByRole("button", { name }).click();
  await page.goto(link);
  await page.getByRole("link", { name: "Rollouts" }).click();
  await see(page, "Start one");
  await inspect(page, "rollouts");
  await page.getByRole("link", { name: "trial" }).click();
  await see(page, "Model 2 is better");
  await inspect(page, "verdict");
  await press("Promote");
  await see(page, "Its model was promoted");

  await page.getByRole("link", { name: "Rollouts" }).click();
  await page.getByLabel("Name").fill("next one");
  await page.getByLabel("Model version").fill("2");
  await press("Start");
  await see(page, "That model is not a candidate");
  await page.getByLabel("Model version").fill("3");
  await press("Start");
  await press("Widen to 10%");
  await see(page, "Model 3 on 10% of phones");
  await press("Roll back");
  await see(page, "It was rolled back");
});
