// Every reason for a number to be missing, and how it looks. Each look differs in pattern and words, not only colour.

import { h } from "../dom.js";
import { number } from "../words.js";

const STATES = {
  released: ["released", "released", ""],
  withheld: ["withheld", "withheld", "Too few phones to release. The count is unknown, not zero."],
  open: ["pending", "pending", "Its window has not closed. It comes out about an hour after the window ends."],
  pending: ["pending", "pending", "Its window has closed, and the aggregators are at work on it."],
  lost: [
    "lost",
    "lost",
    "Some of its uploads, or its numbers, were lost. It will never be released, rather than released short.",
  ],
  not_collected: ["absent", "not collected", "Phones were not offered the job in these hours."],
  other_columns: ["absent", "other columns", "Another job had this name then, with other columns. The CSV has it."],
  unaffordable: ["lost", "unaffordable", "Entries outside the job’s schedule have used up its share of the budget."],
  too_large: ["lost", "too large", "It had more uploads than a job with so many cohorts has room for."],
};

export function describe(state) {
  const [look, name, meaning] = STATES[state] ?? ["lost", state, "It will never be released."];
  return { look, name, meaning };
}

export function chip(state) {
  const { look, name, meaning } = describe(state);
  return h("span", { class: `chip ${look}`, title: meaning }, name);
}

/** A total in words. A plus marks one that leaves out withheld cohorts. */
export const inWords = ({ state, value, margin, withheld }) =>
  state === "released" ? `${number(value)}${withheld > 0 ? "+" : ""} ± ${number(margin)}` : describe(state).name;
