// Adds up released cohorts. It never turns what is unknown into zero.

import { label } from "../words.js";

/** A normal variable is within this many standard deviations of its mean 95 times in 100. */
const Z_95 = 1.959964;
/** A dimension with more values than this is known only by those that were released. */
const MAX_SPELLED_OUT = 300;

export const size = ({ domain }) => domain.names?.length ?? (domain.range ?? domain.listed).count;

/** Whether this release of the job is one of those of `length` hours. The last of them may be cut short. */
export const isOfLength = ({ slots: life, releases }, { slots: { start, end } }, length) =>
  releases.some((kind) => kind.length === length) &&
  (start - life.start) % length === 0 &&
  end === Math.min(start + length, life.end);

/** Whether two jobs of one name have the same columns, so that their releases can share a chart. */
export function isComparable(first, second) {
  const columns = (job) => String([job.dimensions.map(({ column }) => column), "", job.counters.map(({ name }) => name)]);
  return columns(first) === columns(second);
}

/** The values of the job's dimension number `at` that are worth naming. */
export function valuesOf(job, at, releases) {
  const dimension = job.dimensions[at];
  const { names, range } = dimension.domain;
  if (size(dimension) <= MAX_SPELLED_OUT && names) return names;
  if (size(dimension) <= MAX_SPELLED_OUT && range)
    return Array.from({ length: range.count }, (_, n) => String(range.first + n));
  return releasedValues(at, releases);
}

export function releasedValues(at, releases) {
  const seen = new Set(releases.flatMap(({ report }) => report?.rows.map((row) => label(row.labels[at])) ?? []));
  return [...seen].sort(new Intl.Collator("en", { numeric: true }).compare);
}

/** `wanted` has a value for each dimension, or null for all of them. */
const matches = (labels, wanted) => wanted.every((value, at) => value === null || value === labels[at]);

/**
 * One column's total over the `wanted` cohorts. Only if `state` is "released" has it a `value`, a 95% `margin`,
 * and the number of its cohorts that it leaves out as `withheld`. Other states are "withheld" or the release's own.
 */
export function total(job, { standing, report }, column, wanted) {
  if (!report) return { state: standing };
  const rows = report.rows.filter((row) => matches(row.labels.map(label), wanted));
  if (rows.length === 0) return { state: "withheld" };
  const cohorts = job.dimensions.reduce(
    (product, dimension, at) => product * (wanted[at] === null ? size(dimension) : 1),
    1,
  );
  return {
    state: "released",
    value: rows.reduce((sum, row) => sum + row.estimates[column].value, 0),
    // Each cohort has noise of its own, so variances add.
    margin: Math.ceil(Z_95 * report.columns[column].standard_deviation * Math.sqrt(rows.length)),
    withheld: cohorts - rows.length,
  };
}

/** `second` less `first`. Null unless both are whole, since a withheld cohort could be all of the difference. */
export function difference(first, second) {
  if ([first, second].some(({ state, withheld }) => state !== "released" || withheld > 0)) return null;
  return { value: second.value - first.value, margin: Math.ceil(Math.hypot(first.margin, second.margin)) };
}
