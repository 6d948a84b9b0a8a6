// Adds up released cohorts. It never turns what is unknown into zero.

import { label, parsed, spaced } from "../words.js";
import { Z_95, estimate, isRate } from "./measures.js";
import { OUTGROWN, beyondBounds, boundOf, caveats, marksOf } from "./states.js";

/** A dimension with more values than this is known only by those that were released. */
const MAX_SPELLED_OUT = 300;
/** The share of an estimate for each hour that its interval adds for phones that do not quite keep their schedule. See `hourly.rs`. */
const OFF_SCHEDULE = 0.05 / 0.95;

/** How many values the job's dimension number `at` has. `ROLLUP` adds one that stands for all the others. */
export function size(job, at) {
  const { domain } = job.dimensions[at];
  if (domain === "opaque") return Infinity;
  return (domain.names?.length ?? (domain.range ?? domain.listed).count) - (parsed(job.question).rollup ? 1 : 0);
}

/** Whether phones draw their cohort and weight it, or send whole days. Only the front can then add cohorts up: see `sums.rs`. */
export const isSampled = (job) => Boolean(parsed(job.question).sample || parsed(job.question).whole_days);

/** The query for a release whose rows are added up as `wanted` needs. Empty if the release's own rows will do. */
export function summedBy(job, wanted) {
  const kept = job.dimensions.filter((_, at) => wanted[at] !== null).map(({ column }) => encodeURIComponent(column));
  return (isSampled(job) || parsed(job.notes).derived) && kept.length < wanted.length ? `?by=${kept.join(",")}` : "";
}

/** What can be charted: the job's rates, averages and percentiles, its counts, its uploads, and its counts for each 1,000. */
export function metrics(job, releases = []) {
  const { measures: written = [], derived = [], parts = [] } = parsed(job.notes);
  // As in `notes.rs`, a job that was logged with more than SQL can ask for has no measures.
  const measures = written.length > 48 || written.some(({ percentile }) => percentile?.buckets.length > 16) ? [] : written;
  const counts = job.counters.map(({ name }, at) => ({ name, column: at + 1 }));
  const units = new Set(releases.map(({ report }) => report?.coverage?.denominator).filter(Boolean));
  const unit = [...units].map((it) => it.replace("_", "-")).join(" or ");
  const selected = counts.length > 0 ? counts.filter(({ name }) => !parts.includes(name)) : [{ name: "uploads", column: 0 }];
  const perThousand = ({ name, column }, rate) => ({ name: `${name}_per_1000`, words: `${spaced(name)} per 1,000 ${unit}`, unit, column, rate });
  return [
    ...derived.map(([name, arithmetic]) => ({ name, measure: { name, arithmetic } })),
    ...measures.filter(({ name }) => !parts.includes(name)).map((measure) => ({ name: measure.name + (measure.hourly ? "_per_1000" : ""), measure, isRate: isRate(measure) })),
    ...counts.filter(({ name }) => !parts.includes(name)),
    { name: "uploads", column: 0 },
    ...(unit ? selected.map(perThousand) : []),
  ];
}

/** Whether this release of the job is one of those of `length` hours. The last of them may be cut short. */
export const isOfLength = ({ slots: life, releases }, { slots: { start, end } }, length) =>
  releases.some((kind) => kind.length === length) &&
  (start - life.start) % length === 0 &&
  end === Math.min(start + length, life.end);

/** Whether two jobs of one name ask the same question with the same bounds, so that they can share a chart. */
export function isComparable(first, second) {
  const asked = (job) =>
    JSON.stringify([job.question, job.dimensions, job.counters, job.max_cohorts, metrics(job)]);
  return asked(first) === asked(second);
}

/** The values of the job's dimension number `at` that are worth naming. */
export function valuesOf(job, at, releases) {
  const [{ names, range }, length] = [job.dimensions[at].domain, size(job, at)];
  if (length <= MAX_SPELLED_OUT && names) return names.slice(0, length);
  if (length <= MAX_SPELLED_OUT && range) return Array.from({ length }, (_, n) => String(range.first + n));
  return releasedValues(at, releases);
}

export function releasedValues(at, releases) {
  const seen = new Set(releases.flatMap(({ report }) => report?.rows.map((row) => label(row.labels[at])) ?? []));
  return [...seen].sort(new Intl.Collator("en", { numeric: true }).compare);
}

/** `wanted` has a value for each dimension, or null for all of them. */
const matches = (labels, wanted) => wanted.every((value, at) => value === null || value === labels[at]);

/**
 * One of the `metrics` over the `wanted` cohorts. Only if `state` is "released" has it a `value`, a 95% interval from
 * `low` to `high`, and the number of its cohorts that it leaves out as `withheld`. A count also has that interval's
 * `margin`, and `atLeast` if it is only a lower bound. Other states are "withheld", "unknown", "no_estimate" or the release's own. `marks` say what the release lacks.
 */
export function total(job, release, metric, wanted) {
  if (!release.report) return { state: release.standing, marks: [] };
  const isUnlisted = (at) => caveats(release, "unlisted").some(({ column }) => column === job.dimensions[at].column);
  const isPartOfIt = !subtotalIn(release.report, wanted) && wanted.some((value, at) => value === null && isUnlisted(at));
  const found = inReport(job, release, metric, wanted, isPartOfIt);
  const marks = [...marksOf(release), isPartOfIt && OUTGROWN, found.beyondBounds && beyondBounds(found.beyondBounds)];
  return { ...found, marks: marks.filter(Boolean) };
}

/** A subtotal that phones counted themselves is better than a sum, since it includes the withheld cohorts. */
const subtotalIn = ({ totals }, wanted) =>
  totals.find(({ labels }) => wanted.every((value, at) => value === (at < labels.length ? label(labels[at]) : null)));

function inReport(job, release, metric, wanted, isPartOfIt) {
  const { report, sums } = release;
  if (metric.measure?.hourly && report.hours_missed > 0) return { state: "no_estimate" };
  const subtotal = subtotalIn(report, wanted);
  const rows = subtotal ? [subtotal] : report.rows.filter((row) => matches(row.labels.map(label), wanted));
  if (rows.length === 0) return { state: "withheld" };
  const cohorts = wanted.reduce((product, value, at) => product * (value === null && !subtotal ? size(job, at) : 1), 1);
  const column = metric.column ?? metric.measure.hourly?.column;
  const atLeast = column !== undefined && (isPartOfIt || rows.some(({ estimates }) => estimates[column].at_least));
  const found = { state: "released", withheld: cohorts - rows.length, atLeast };
  if (metric.measure?.hourly) return perHour(report, rows, metric, found);
  const isArithmetic = Boolean(metric.measure?.arithmetic);
  const added = isArithmetic ? null : addedUp(job, release, metric, wanted, rows, Boolean(subtotal));
  if (metric.rate !== undefined && !isSampled(job)) {
    const [value, low, high] = [added.value, added.low, added.high].map((it) => (1000 * it) / rows[0].base?.value);
    const { bound } = rows[0].per_1000?.[metric.rate] ?? {};
    const isEitherWay = bound === "of_lower_bounds" || (atLeast && bound === "at_most");
    const marked = { atLeast: !isEitherWay && (atLeast || bound === "at_least"), bound: isEitherWay ? "of_lower_bounds" : bound };
    return rows[0].base ? { ...found, ...marked, value, low, high, sizes: new Map() } : { state: "no_estimate" };
  }
  if (!isSampled(job) && !isArithmetic) return added ? { ...found, ...added, bound: isPartOfIt && metric.measure && "of_lower_bounds" } : { state: "unknown" };

  const kept = wanted.filter((value) => value !== null);
  const row = subtotal ?? (sums?.[summedBy(job, wanted)] ?? report).rows.find(({ labels }) => matches(labels.map(label), kept));
  if (!row) return { state: "withheld" };
  if (metric.rate !== undefined) {
    const rate = row.per_1000[metric.rate];
    return rate ? { ...found, ...rate, atLeast: rate.at_least, beyondBounds: row.beyond_bounds, sizes: new Map() } : { state: "no_estimate" };
  }
  const place = report.measures?.findIndex(({ name }) => name === metric.name);
  const estimated = metric.measure ? row.measures[place] : row.estimates[column];
  if (!estimated) return { state: "unknown" };
  const { value, low, high } = estimated;
  const whole = { ...found, value, low, high, beyondBounds: row.beyond_bounds };
  if (!metric.measure) return { ...whole, margin: Math.max(high - value, value - low), atLeast: atLeast || (found.withheld === 0 && estimated.at_least) };
  // Weighing the cohorts afresh moves the front's estimate, and never makes it surer.
  const weighed = (weights) => {
    const moved = added?.weighed(weights);
    if (!moved) return null;
    const by = moved.value - added.value;
    return { value: value + by, low: by + Math.min(low, value - moved.value + moved.low), high: by + Math.max(high, value - moved.value + moved.high) };
  };
  return { ...whole, ...boundOf(row, place), isRate: metric.isRate, sizes: added?.sizes ?? new Map(), weighed };
}

/** The `metric` of `rows` together, if their errors are independent. Null if there is too little to go on. */
function addedUp(job, { slots, report }, metric, wanted, rows, isSubtotal) {
  const { pairs = [] } = parsed(job.notes);
  const sum = (column, weights = rows.map(() => 1)) => {
    const pair = pairs.find(({ wide }) => wide === column);
    const deviation = ({ value, low }) => (pair ? (value - low) / Z_95 : report.columns[column].standard_deviation);
    // A phone uploads on each day, and may answer alike on all of them.
    const days = isSampled(job) ? 1 : Math.ceil(slots.end / 24) - Math.floor(slots.start / 24);
    return {
      value: d3.sum(rows, (row, at) => weights[at] * row.estimates[column].value),
      // Each cohort has noise of its own, so variances add.
      variance: d3.sum(rows, (row, at) => (weights[at] * deviation(row.estimates[column])) ** 2),
      cap: (job.counters[(pair?.narrow ?? column) - 1]?.cap ?? 1) * days,
    };
  };
  if (!metric.measure) {
    const { value, variance } = sum(metric.column);
    const margin = Math.ceil(Z_95 * Math.sqrt(variance));
    return { value, margin, low: value - margin, high: value + margin };
  }
  // One phone may be in several of the cohorts that are added up, and then weighs that much more.
  const levels = parsed(job.question).rollup ? 1 + job.dimensions.length : 1;
  const most = Math.min(rows.length, job.max_cohorts / levels);
  // `weights` has one for each row, from 0 to 1.
  const weighed = (weights) => {
    const columns = report.columns.map((_, column) => sum(column, weights));
    return estimate(metric.measure, columns.map((it) => ({ ...it, cap: it.cap * most })));
  };
  const { ratio, percentile } = metric.measure;
  const part = (row) => [
    JSON.stringify(row.labels.filter((_, at) => wanted[at] === null)),
    d3.sum(ratio ? [ratio.denominator] : percentile.buckets, (column) => row.estimates[column].value),
  ];
  const interval = weighed();
  // `sizes` say how many values each cohort has, by its labels in the dimensions that are added up.
  return interval && { ...interval, isRate: metric.isRate, sizes: new Map(isSubtotal ? [] : rows.map(part)), weighed };
}

/** The front's estimates for these rows: added up over cohorts, and averaged over the hours that they are about. */
function perHour(report, rows, { name, measure: { hourly: { dimension } } }, found) {
  const at = report.measures.findIndex((measure) => measure.name === name);
  const estimates = rows.map((row) => row.measures[at]);
  if (estimates.includes(null)) return { state: "unknown" };
  const hours = new Set(rows.map(({ labels }) => labels[dimension]?.integer)).size;
  const value = d3.sum(estimates, (it) => it.value) / hours;
  // Noise and chance differ from row to row, but the schedule moves all rows alike.
  const byChance = Math.sqrt(d3.sum(estimates, (it) => (it.high - (1 + OFF_SCHEDULE) * it.value) ** 2)) / hours;
  const margin = byChance + OFF_SCHEDULE * value;
  return { ...found, value, low: Math.max(0, value - margin), high: value + margin, sizes: new Map() };
}

/**
 * `second` less `first`. Null unless both are known. Counts must also be whole, or a withheld cohort could be all of it.
 * Other numbers that are not whole are compared over the cohorts that both have, whose number is then given as `shared`.
 */
export function difference(first, second) {
  if ([first, second].some(({ state }) => state !== "released")) return null;
  const isOfLowerBounds = [first, second].some(({ atLeast, bound }) => atLeast || bound);
  if (first.margin === undefined) {
    const compared = first.withheld + second.withheld > 0 ? onEqualTerms(first, second) : { first, second };
    return compared && { ...less(compared.second, compared.first), isRate: first.isRate, shared: compared.shared, isOfLowerBounds };
  }
  const { value, ...ends } = less(second, first);
  const [low, high] = [Math.floor(ends.low), Math.ceil(ends.high)];
  return first.withheld + second.withheld > 0 ? null : { value, margin: Math.max(high - value, value - low), low, high, isOfLowerBounds };
}

/** Both over the cohorts that both have. Each cohort weighs the same on both sides, or their mixes would differ. */
function onEqualTerms(...sides) {
  const least = (cohort) => Math.max(0, Math.min(...sides.map(({ sizes }) => sizes.get(cohort) ?? 0)));
  const weights = ({ sizes }) => [...sizes].map(([cohort, size]) => least(cohort) && least(cohort) / size);
  const shared = weights(sides[0]).filter(Boolean).length;
  const [first, second] = sides.map((side) => shared > 0 && side.weighed(weights(side)));
  return first && second ? { first, second, shared } : null;
}

function less(second, first) {
  const value = second.value - first.value;
  return {
    value,
    low: value - Math.hypot(second.value - second.low, first.high - first.value),
    high: value + Math.hypot(second.high - second.value, first.value - first.low),
  };
}
