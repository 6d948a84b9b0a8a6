// Every reason for a number to be missing, and how it looks. Each look differs in pattern and words, not only colour.

import { h } from "../dom.js";
import { number } from "../words.js";

/** It drops only the error of floating point. */
const EXACT = new Intl.NumberFormat("en", { maximumSignificantDigits: 13, maximumFractionDigits: 9, roundingPriority: "lessPrecision" });
const MAX_DECIMALS = 9;
/** A number with more is taken not to have been rounded. */
const MAX_ROUNDED_DECIMALS = 4;

const STATES = {
  released: ["released", "released", ""],
  withheld: ["withheld", "withheld", "Too few phones to release. The count is unknown, not zero."],
  unknown: ["withheld", "unknown", "Too few to measure: the noise hides whether there were any."],
  no_estimate: ["withheld", "no estimate", "Nothing shows how many phones or hours these counts are from."],
  open: ["pending", "pending", "Its window has not closed. It comes out about an hour after the window ends."],
  pending: ["pending", "pending", "Its window has closed, and the aggregators are at work on it, or it lacks endorsers that this front demands."],
  lost: [
    "lost",
    "lost",
    "Some of its uploads were lost. It will never be released, rather than released short.",
  ],
  not_collected: ["absent", "not collected", "Phones were not offered the job in these hours."],
  other_job: ["absent", "another job’s", "Another job had this name then, with another question or other bounds. The CSV has it."],
  unaffordable: ["lost", "unaffordable", "Entries outside the job’s schedule have used up its share of the budget."],
  too_large: ["lost", "too large", "It had more uploads than a job with so many cohorts has room for."],
  unattested: ["lost", "refused", "Its budget was spent on numbers that no endorsed build produced, so they are not shown."],
};

/** What a number that is shown may lack. Each is given the release, and says in how many hours. */
const MARKS = {
  missed: [
    ({ report, instalment }) => !instalment && report.hours_missed,
    "In those hours phones were not offered the job, or declined it. The counts lack them, and are not scaled up.",
  ],
  short: [
    ({ slots, isShort }) => isShort && slots.end - slots.start,
    "The job or its term ended, so this release covers fewer hours than the others.",
  ],
};

/** The mark of a sum over a dimension that lacks some of the schema's values. */
export const OUTGROWN = {
  name: "outgrown",
  words: "outgrown",
  meaning: "Some rows may have values that this job does not list. They are in the cohort (other), unless the job or the phone's SDK is from before that.",
};

/** The mark of a rate, an average or a percentile of a day that late phones are still to send. */
export const INCOMPLETE = {
  name: "incomplete",
  words: "incomplete",
  meaning: "It is of the phones that have sent this day so far. Late phones may differ, so the truth may be larger or smaller.",
};

/** The mark of a cohort in which so many uploads were over even the wide caps. */
export const beyondBounds = (uploads) => ({
  name: "beyond bounds",
  isOfRow: true,
  words: `beyond bounds, ${number(uploads)}\u00a0uploads`,
  meaning: "Some phones had more events than even the wide cap holds, so the counts are lower bounds.",
});

/** The mark of a row to which the phones that did not answer would add much. */
const partial = ({ value }) => ({
  name: "partial",
  isOfRow: true,
  words: `${(100 * value).toFixed(1)}%\u00a0answered`,
  meaning: "Its numbers are of the phones that answered. The upper end of a count allows for the others.",
});

/** The marks that a `row` of `report` has by itself. */
export const marksOfRow = ({ answered }, row) =>
  [row.partial && answered && partial(row.answered ?? answered), row.beyond_bounds && beyondBounds(row.beyond_bounds)].filter(Boolean);

/** The mark of a day of events, some of whose instalments are from releases that missed hours. */
const CUT_SHORT = {
  name: "missed",
  words: "missed hours",
  lacksHours: true,
  meaning: "Phones were not offered the job in some of the hours in which they would have sent this day. The counts lack what they had not sent by then.",
};

const CAVEAT_MARKS = { after_outage: "after an outage", unverified: "unverified", uneven_bounds: "uneven bounds", off_midnight: "off midnight" };

/** The marks of a release that is out. Each has a `name`, `words` that add any number of hours, and a `meaning`. */
export const marksOf = (release) => [
  ...Object.entries(MARKS)
    .map(([name, [hours, meaning]]) => ({ name, hours: hours(release), meaning, lacksHours: true }))
    .filter(({ hours }) => hours > 0)
    .map((mark) => ({ ...mark, words: `${mark.name}, ${mark.hours}\u00a0h` })),
  ...(release.instalment && release.report.hours_missed > 0 ? [CUT_SHORT] : []),
  ...caveats(release)
    .filter(({ kind }) => kind === "outgrown" || kind in CAVEAT_MARKS)
    .map(({ kind, column, meaning }) => ({ name: column ? `${column} outgrown` : CAVEAT_MARKS[kind], meaning }))
    .map((mark) => ({ ...mark, words: mark.name })),
];

/** The release's caveats, each with its `meaning`. */
export const caveats = ({ report }) => report.caveats.map((caveat, at) => ({ ...caveat, meaning: report.explanations[at] }));

/** The marks that any of `series` has for its release number `at`. */
export const marksAt = (series, at) => [...new Map(series.flatMap(({ totals }) => totals[at].marks).map((mark) => [mark.words, mark])).values()];

export const markChip = ({ meaning }, words) => h("span", { class: "chip marked", title: meaning }, words);

export function describe(state) {
  const [look, name, meaning] = STATES[state] ?? ["lost", state, "It will never be released."];
  return { look, name, meaning };
}

export function chip(state) {
  const { look, name, meaning } = describe(state);
  return h("span", { class: `chip ${look}`, title: meaning }, name);
}

export const isRate = ({ ratio }) => ratio?.most_per_row === 1 && ratio.offset === 0;

/** What `figures` must know of a measure. */
export const look = (measure) => ({ isRate: isRate(measure), mayBeRounded: Boolean(measure.arithmetic) });

/** A released total's value and its interval, in words. A star says that it leaves out withheld cohorts. */
export function figures({ value, low, high, isCount, lacksCohorts, isRate, atLeast, mayBeRounded }) {
  const [before, after] = [atLeast ? "at least " : "", lacksCohorts ? "*" : ""];
  if (isCount) {
    const [whole, below, above] = [value, value - low, high - value].map(Math.round);
    const interval = above === below ? `± ${number(above)}` : `(${number(Math.round(low))}\u00a0to ${number(Math.round(high))})`;
    return [before + number(whole + 0) + after, interval];
  }
  const scale = isRate ? 100 : 1;
  const decimals = decimalsFor(scale * value, scale * low, scale * high, mayBeRounded);
  const words = (it) => (scale * it).toFixed(decimals).replace("-", "−") + (isRate ? "%" : "");
  return [before + words(value) + after, `(${words(low)}\u00a0to ${words(high)})`];
}

/** Enough to give the interval's width two digits. A number that the job's arithmetic has rounded keeps all that it has. */
function decimalsFor(value, low, high, mayBeRounded) {
  const own = d3.max([value, low, high], (it) => EXACT.format(it).split(".")[1]?.length ?? 0);
  if (EXACT.format(low) === EXACT.format(high)) return own;
  const needed = Math.max(0, Math.min(MAX_DECIMALS, 1 - Math.floor(Math.log10(high - low))));
  return mayBeRounded && own <= MAX_ROUNDED_DECIMALS ? Math.max(own, needed) : needed;
}

export function inWords(total) {
  const marks = (total.marks ?? []).map(({ words }) => `[${words}]`);
  return [...(total.state === "released" ? figures(total) : [describe(total.state).name]), ...marks].join(" ");
}
