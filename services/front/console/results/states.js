// Every reason for a number to be missing, and how it looks. Each look differs in pattern and words, not only colour.

import { h } from "../dom.js";
import { number } from "../words.js";

/** See `bounds.rs`. */
const NEARLY_EVEN = 0.9;

const STATES = {
  released: ["released", "released", ""],
  withheld: ["withheld", "withheld", "Too few phones to release. The count is unknown, not zero."],
  unknown: ["withheld", "unknown", "Too few to measure: the noise hides whether there were any."],
  no_estimate: ["withheld", "no estimate", "Nothing shows how many phones these counts are from."],
  open: ["pending", "pending", "Its window has not closed. It comes out about an hour after the window ends."],
  pending: ["pending", "pending", "Its window has closed, and the aggregators are at work on it, or it lacks endorsers that this front demands."],
  lost: [
    "lost",
    "lost",
    "Some of its uploads were lost. It will never be released, rather than released short.",
  ],
  not_collected: ["absent", "not collected", "Phones were not offered the job in these hours."],
  retired: ["absent", "not collected", "The job was retired before phones answered it in these hours."],
  other_job: ["absent", "another job’s", "Another job had this name then, with another question or other bounds. The CSV has it."],
  unaffordable: ["lost", "unaffordable", "Entries outside the job’s schedule have used up its share of the budget."],
  too_large: ["lost", "too large", "It had more uploads than a job with so many cohorts has room for."],
  unattested: ["lost", "refused", "Its budget was spent on numbers that no endorsed build produced, so they are not shown."],
};

/** What a number that is shown may lack. Each is given the release, and says in how many hours. */
const MARKS = {
  partial: [
    ({ report }) => report.hours_missed,
    "In those hours phones were not offered the job, or declined it. The counts lack them, and are not scaled up.",
  ],
  "after an outage": [
    (release) => caveats(release, "after_outage").length > 0 && Math.round(Math.abs(release.report.coverage.extra_hours)),
    "Uploads were missing or late the day before, so each check-in holds about that much more or less time than usual.",
  ],
  short: [
    ({ slots, length }) => length > slots.end - slots.start && slots.end - slots.start,
    "The job or its term ended, so this release covers fewer hours than the others.",
  ],
};

/** The mark of a sum over a dimension that lacks some of the schema's values. */
export const OUTGROWN = {
  name: "outgrown",
  words: "outgrown",
  meaning: "The schema has values that this job does not list. Rows that have them are in none of its cohorts, nor in a sum of cohorts.",
};

/** The mark of a cohort in which so many uploads were over even the wide caps. */
export const beyondBounds = (uploads) => ({
  name: "beyond bounds",
  words: `beyond bounds, ${number(uploads)}\u00a0uploads`,
  meaning: "Some phones had more events than even the wide cap holds, so the counts are lower bounds.",
});

/** Why the counts may be too low, by the kind of caveat. These hold for weeks on end, so the chart has no stripes for them. */
export const TOO_LOW = {
  bounded: "What a phone saw beyond this job’s bounds is left out, and nothing measures how much. So its counts are lower bounds.",
  older_sdks: "Phones with version 0.1 of the SDK skip this job, and it is not known that 99% of phones can answer. So its counts are lower bounds.",
  may_hold_back:
    "This job asked for less noise than the worst case needs, so phones that have used up its budget hold their answers back. In a wave that can be a third of them or more, and no interval covers it.",
  shared_limit:
    "Other jobs could have brought the phones with most events to their limit for all jobs together. Those hold back from this job too.",
};

/** The mark of a job whose bounds were set for a narrower column than the schema now has. See `caveats.rs`. */
const widened = ({ column, from, to }) => ({
  name: `${column} outgrown`,
  words: `${column} outgrown`,
  meaning: `This job was made when ${column} ran from ${number(from)} to ${number(to)}, and the schema has since widened it. Its sums, averages and percentiles of ${column} may cut the newer values. Replace the job.`,
});

/** The marks of a release that is out. Each has a `name`, `words` that add any number of hours, and a `meaning`. */
export const marksOf = (release) => [
  ...Object.entries(MARKS)
    .map(([name, [hours, meaning]]) => ({ name, hours: hours(release), meaning }))
    .filter(({ hours }) => hours > 0)
    .map((mark) => ({ ...mark, words: `${mark.name}, ${mark.hours}\u00a0h` })),
  ...caveats(release, "outgrown").map(widened),
];

/** The release's caveats of one kind. */
export const caveats = ({ report }, kind) => (report.caveats ?? []).filter((it) => it.kind === kind);

/** What the front says of the measure at this place in `row`. */
export const boundOf = (row, at) => ({
  atLeast: Boolean(row.measures_at_least?.includes(at)),
  bound: row.measures_of_lower_bounds?.includes(at) && "of_lower_bounds",
});

export const markChip = ({ meaning }, words) => h("span", { class: "chip marked", title: meaning }, words);

export function describe(state) {
  const [look, name, meaning] = STATES[state] ?? ["lost", state, "It will never be released."];
  return { look, name, meaning };
}

export function chip(state) {
  const { look, name, meaning } = describe(state);
  return h("span", { class: `chip ${look}`, title: meaning }, name);
}

/** A released total's value and its interval, in words. A plus on a count, or a star on another number, says that it leaves out withheld cohorts. */
export function figures({ value, low, high, margin, withheld, isRate, atLeast, bound }) {
  const before = (atLeast && "at least ") || (bound === "at_most" && "at most ") || "";
  const after = bound === "of_lower_bounds" ? ", of lower bounds" : "";
  if (margin !== undefined) {
    const isEven = Math.min(value - low, high - value) + 1 >= NEARLY_EVEN * margin;
    return [before + number(value) + (withheld > 0 ? "+" : ""), isEven ? `± ${number(margin)}` : `(${number(low)}\u00a0to\u00a0${number(high)})`];
  }
  const scale = isRate ? 100 : 1;
  // Enough decimals to give the interval's width two digits. See `width` in `output.rs`.
  const width = Math.min(high - low, Math.max(2 * Math.min(value - low, high - value), Math.abs(value)) || Infinity);
  const decimals = Math.max(0, Math.min(isRate ? 3 : 6, 1 - Math.floor(Math.log10(scale * width || 10))));
  const words = (it) => (scale * it).toFixed(decimals).replace("-", "−") + (isRate ? "%" : "");
  return [before + words(value) + (withheld > 0 ? "*" : ""), `(${words(low)}\u00a0to\u00a0${words(high)})${after}`];
}

export function inWords(total) {
  const marks = (total.marks ?? []).map(({ words }) => `[${words}]`);
  return [...(total.state === "released" ? figures(total) : [describe(total.state).name]), ...marks].join(" ");
}
