// Finds a number in what the front has served. It adds nothing up, and never turns what is unknown into zero.

import { label, parsed } from "../words.js";
import { INCOMPLETE, OUTGROWN, isRate, look, marksOf, marksOfRow } from "./states.js";

/** A dimension with more values than this is known only by those that were released. */
const MAX_SPELLED_OUT = 300;

/** The label of the rows whose value a dimension does not list. */
const OTHER = "(other)";

/** @type {(job: any, at: number) => boolean} */
const hasOther = (job, at) => [parsed(job.notes).others].flat().includes(job.dimensions[at].column);

/** How many values the job's dimension number `at` lists. It may also have a position for the others, and one for `ROLLUP`. */
export function size(job, at) {
  const { domain } = job.dimensions[at];
  if (domain === "opaque") return Infinity;
  return (domain.names?.length ?? (domain.range ?? domain.listed).count) - (parsed(job.question).rollup ? 1 : 0) - (hasOther(job, at) ? 1 : 0);
}

/** Whether phones draw their cohort and weight it, or send whole days. */
export const isSampled = (job) => Boolean(parsed(job.question).sample || parsed(job.question).whole_days);

/** The dimensions that `wanted` does not add up. It has a value for each of the job's, or null for all of them. */
export const keptBy = (job, wanted) => job.dimensions.filter((_, at) => wanted[at] !== null).map(({ column }) => column);

/** What can be charted: the job's rates, its other measures, its counts, its uploads, and then any rates of its counts for each 1,000. */
export function metrics(job, hasRates) {
  const parts = [parsed(job.notes).parts].flat();
  const measures = job.measures.map((measure) => ({ name: measure.name, measure, isRate: isRate(measure) }));
  const counts = job.counters.map(({ name }, at) => ({ name, column: at + 1 })).filter(({ name }) => !parts.includes(name));
  const uploads = { name: "uploads", column: 0 };
  const own = [
    ...measures.filter((it) => it.isRate),
    ...measures.filter((it) => it.measure.arithmetic),
    ...measures.filter((it) => !it.isRate && !it.measure.arithmetic),
    ...counts,
    uploads,
  ];
  const unused = (name) => (own.some((it) => it.name === name) ? unused(`${name}_`) : name);
  const perThousand = ({ name, column }, rate) => ({ name: unused(`${name}_per_1000`), count: name, column, rate });
  return [...own, ...(hasRates ? (job.counters.length > 0 ? counts : [uploads]).map(perThousand) : [])];
}

/** Whether one of the `metrics` is a count, is worked out from one, or is divided by phones whichever model they run. */
export const growsWithPhones = ({ measure }) => !measure || Boolean(measure.hourly) || JSON.stringify(measure.arithmetic ?? "").includes('"count":');

/** Whether two jobs of one name ask the same question with the same bounds, so that they can share a chart. */
export function isComparable(first, second) {
  const asked = (job) =>
    JSON.stringify([job.question, job.dimensions, job.counters, job.max_cohorts, metrics(job)]);
  return asked(first) === asked(second);
}

/** The values of the job's dimension number `at` that are worth naming. */
export function valuesOf(job, at, releases) {
  const [{ names, range }, length] = [job.dimensions[at].domain, size(job, at)];
  const released = releasedValues(at, releases);
  const other = hasOther(job, at) && released.includes(OTHER) ? [OTHER] : [];
  if (length <= MAX_SPELLED_OUT && names) return [...names.slice(0, length), ...other];
  if (length <= MAX_SPELLED_OUT && range) return [...Array.from({ length }, (_, n) => String(range.first + n)), ...other];
  return released;
}

export function releasedValues(at, releases) {
  const seen = new Set(releases.flatMap(({ report }) => report?.rows.map((row) => label(row.labels[at])) ?? []));
  return [...seen].sort(new Intl.Collator("en", { numeric: true }).compare);
}

const hasLabels = (wanted) => {
  const values = wanted.filter((value) => value !== null);
  return ({ labels }) => labels.length === values.length && labels.every((it, at) => label(it) === values[at]);
};

/** The report that has a row for the `wanted` cohorts together. */
export const sumFor = (job, release, wanted) => release.sums[JSON.stringify(keptBy(job, wanted))];

/** The `metric` in a row of `report`, or in a difference of two. */
function numberIn(report, row, { name, measure, column, rate }) {
  if (rate !== undefined) return row.rates[rate];
  if (!measure) return { ...row.estimates[column], isCount: true };
  const place = report.measures.findIndex((it) => it.name === name);
  return row.measures[place] && { ...row.measures[place], at_least: row.measures_at_least?.includes(place), ...look(measure) };
}

/**
 * One of the `metrics` over the `wanted` cohorts. Only if `state` is "released" has it a `value`, and a 95% interval from
 * `low` to `high`. Other states are those of `states.js`. `marks` say what it lacks.
 */
export function total(job, release, metric, wanted) {
  if (!release.report) return { state: release.standing, marks: [] };
  const report = sumFor(job, release, wanted);
  const row = report.rows.find(hasLabels(wanted));
  const lacks = (what) => Boolean(row?.lacks?.includes(what));
  const marks = [...marksOf(release), lacks("values") && OUTGROWN, metric.measure && lacks("instalments") && INCOMPLETE, ...(row ? marksOfRow(report, row) : [])].filter(Boolean);
  if (!row) return { state: "withheld", marks };
  const found = numberIn(report, row, metric);
  if (!found) return { state: metric.measure && !metric.measure.hourly ? "unknown" : "no_estimate", marks };
  const isOfFleet = metric.rate === undefined ? Boolean(metric.measure?.hourly) : report.per !== "region_phone_days";
  return { ...found, state: "released", atLeast: Boolean(found.at_least), lacksCohorts: lacks("cohorts"), isCutShort: marks.some(({ lacksHours }) => lacksHours), isOfFleet, phoneDays: row.phone_days, marks };
}

/**
 * The front's difference between two models, in the cohorts that `first` and `second` want. Null if a withheld cohort could be
 * all of it. Where it is over the cohorts that both have, `shared` is their number.
 */
export function difference(job, release, metric, first, second) {
  const sides = [first, second].map((wanted) => total(job, release, metric, wanted));
  if (sides.some(({ state }) => state !== "released")) return null;
  const report = sumFor(job, release, first);
  const row = report.differences.find(hasLabels(first.map((value, at) => (value === second[at] ? value : null))));
  const compared = row.lacks.includes("cohorts") ? metric.measure && row.shared : row;
  const found = compared && numberIn(report, compared, metric);
  return found ? { ...found, shared: compared.cohorts, isOfLowerBounds: sides.some(({ atLeast }) => atLeast) } : null;
}
