// Numbers, times and jobs, in plain words. Times are UTC, as the ledger's slots are.

export const HOUR = 3600;

const NUMBER = new Intl.NumberFormat("en", { maximumFractionDigits: 2, maximumSignificantDigits: 2, roundingPriority: "morePrecision" });
const MONTHS = "Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec".split(" ");

export const number = (value) => NUMBER.format(value).replace("-", "−");

export const count = (value, thing) => `${number(value)} ${thing}${value === 1 ? "" : "s"}`;

/** Never rounds nearly all up to all, or a little down to nothing. */
export function percent(share) {
  if (share > 0 && share < 0.005) return "<1%";
  return share >= 0.995 && share < 0.999999 ? ">99%" : `${Math.round(100 * share)}%`;
}

export const list = (items, type = "conjunction") => new Intl.ListFormat("en-GB", { type }).format(items);

export const spaced = (name) => name.replaceAll("_", " ");

const DENOMINATORS = { region_phone_days: "region phone-days", fleet_phone_days: "fleet phone-days", check_ins: "check-ins" };

/** What a report's rates are `per`. */
export const perThousand = (per) => `per 1,000 ${DENOMINATORS[per]}`;

/** An estimate for each hour is divided by all the fleet's phones, whatever its cohort. */
export const measureName = ({ name, hourly, isPerPhone }) => spaced(name) + (hourly ? " fleet phones" : "") + (isPerPhone ? " (per phone)" : "");

export const PER_PHONE = "Per phone: in rates, averages and percentiles each phone counts once a day, and its rows share that weight. Counts are of all rows.";

/**
 * Some `measures`, of which those that weigh rows say so if the job `isPerPhone`.
 * @type {(measures: any[], isPerPhone: boolean | undefined) => any[]}
 */
export const weighted = (measures, isPerPhone) =>
  measures.map((it) => (isPerPhone && (it.ratio || it.percentile || /"measure":/.test(JSON.stringify(it.arithmetic ?? ""))) ? { ...it, isPerPhone } : it));

/**
 * Whether phones send `job` the mean of their rows.
 * @type {(job: {question: string}) => boolean}
 */
export const hasMeans = (job) => parsed(job.question).sample?.mean?.length > 0;

/**
 * `job`, with the dimensions that its results have: those beside its domain, and not its percentiles' classes.
 * @param {any} job
 * @returns {any}
 */
export function asShown(job) {
  if (job.isAsShown) return job;
  const { beside } = parsed(job.question);
  const own = parsed(job.notes).classes ? job.dimensions.slice(0, -1) : job.dimensions;
  const isDimension = (it) => typeof it?.column === "string" && (it.domain?.names ?? it.domain?.range);
  return { ...job, isAsShown: true, dimensions: own[0]?.domain === "opaque" && Array.isArray(beside) ? [...own, ...beside.filter(isDimension)] : own };
}

export const short = (hash) => hash.slice(0, 12);

/** Anything can be logged, and `Date` throws on a time beyond its calendar. */
export const isDated = (seconds) => !Number.isNaN(new Date(1000 * seconds).getTime());

export function day(seconds) {
  const date = new Date(1000 * seconds);
  return `${date.getUTCDate()} ${MONTHS[date.getUTCMonth()]}`;
}

export const year = (seconds) => String(new Date(1000 * seconds).getUTCFullYear());

export const clock = (seconds) => new Date(1000 * seconds).toISOString().slice(11, 16);

export const time = (seconds) => `${day(seconds)}, ${clock(seconds)}`;

export const hours = (length) => (length % 24 === 0 ? count(length / 24, "day") : count(length, "hour"));

export const every = (length) => `every ${hours(length).replace(/^1 /, "")}`;

export function wait(seconds) {
  if (seconds < 60) return "any moment now";
  if (seconds < 1.5 * HOUR) return `in ${count(Math.round(seconds / 60), "minute")}`;
  return `in ${seconds < 48 * HOUR ? count(Math.round(seconds / HOUR), "hour") : count(Math.round(seconds / 24 / HOUR), "day")}`;
}

export function span({ start, end }) {
  const [from, to] = [start * HOUR, end * HOUR];
  if (!isDated(from) || !isDated(to)) return "in the far future";
  if (start % 24 === 0 && end % 24 === 0) return end - start === 24 ? day(from) : `${day(from)} to ${day(to - 1)}`;
  return day(from) === day(to - 1)
    ? `${time(from)}–${clock(to).replace("00:00", "24:00")}`
    : `${time(from)} to ${time(to)}`;
}

/** A span that may be long, with its years. */
export function dates(slots) {
  if (!isDated(slots.start * HOUR) || !isDated(slots.end * HOUR)) return span(slots);
  const [first, last] = [year(slots.start * HOUR), year(slots.end * HOUR - 1)];
  return `${first === last ? span(slots) : span(slots).replace(" to ", ` ${first} to `)} ${last}`;
}

/** A column's value. */
export const label = (value) => String(value.name ?? value.integer);

/** A job's question and notes are JSON inside its entry. The operator may have logged anything there. */
export function parsed(text) {
  try {
    const members = JSON.parse(text);
    return members instanceof Object ? members : {};
  } catch {
    return {};
  }
}

/** @param {unknown} name */
const table = (name) => (name === "check_ins" ? "check-ins" : spaced(String(name)));

/** @param {{from?: unknown, where?: unknown, new_day?: boolean}[]} steps */
function sequence(steps) {
  const rows = steps.map((step) => `${table(step?.from)}${step?.where ? ` where ${expression(step.where)}` : ""}`);
  if (steps.length === 1) return `phones with ${rows[0]}, once in each release`;
  if (steps.slice(1).every((step, at) => step?.new_day && rows[at + 1] === rows[0])) {
    return `each phone’s first ${steps.length} days in a release with ${rows[0]}, as steps`;
  }
  const numbered = rows.map((row, at) => `(${at + 1}) ${row}${steps[at]?.new_day ? ", on a later day" : ""}`);
  return `the steps that each phone takes in a release: ${numbered.join(", then ")}`;
}

/**
 * Whether it counts phones or their steps.
 * @param {{question: string}} job
 * @returns {boolean}
 */
export function hasSteps(job) {
  const { steps } = parsed(job.question);
  return Array.isArray(steps) && steps.length > 0;
}

/** What the job asks of phones. */
export function question(job) {
  const { from, where, steps } = parsed(job.question);
  const rows = hasSteps(job) ? sequence(steps) : table(from);
  const column = ({ column, domain }) => spaced(column) + (domain === "opaque" ? " (any registrable domain)" : "");
  const { dimensions } = asShown(job);
  const by = dimensions.length > 0 ? `, by ${list(dimensions.map(column))}` : "";
  const schedule = list(job.releases.map(({ length }) => every(length)));
  return `Counts ${rows}${where ? ` where ${expression(where)}` : ""}${by}, ${schedule}.`;
}

/** All that one phone gives the job, and what protects it: a sentence each. */
export function terms(job) {
  const { select, sample, rollout } = parsed(job.question);
  const computed = (name) => Object.hasOwn(select ?? {}, name) && expression(select[name]);
  const counter = ({ name, cap }) => {
    if (name === sample?.cut) return `“${name}” is 1 if a count was over its cap.`;
    const verb = hasMeans(job) && sample.mean.includes(name) ? "averages" : "counts";
    const unit = Object.hasOwn(sample?.unit ?? {}, name) ? ` units of ${sample.unit[name]}` : "";
    return `“${name}” ${verb} ${computed(name) ? `by “${computed(name)}”` : "every row"}, up to ${cap}${unit} a day in each.`;
  };
  const all = job.dimensions.concat(asShown(job).dimensions.slice(job.dimensions.length));
  return [
    `A phone adds itself to at most ${count(job.max_cohorts, "cohort")} a day${sample && job.dimensions.length > 0 ? ", drawn at random, and weights its counts" : ""}.`,
    ...(rollout?.percent ? [`It gives a candidate model to ${JSON.stringify(rollout.percent)}% of phones.`] : []),
    ...(rollout ? ["Its cohorts are the arms of a rollout. Each phone picks its own, in secret."] : []),
    ...all.filter(({ column }) => !rollout && computed(column)).map(({ column }) => `“${column}” is ${computed(column)}.`),
    ...job.dimensions
      .filter(({ domain }) => domain === "opaque")
      .map(() => "Only phones that have turned it on name a domain, and never a subdomain or a path."),
    ...job.counters.map(counter),
    `Cohorts of fewer than ${count(job.k, "phone")} are withheld.`,
    job.budget
      ? `Noise limits what all its releases together reveal about one phone to ε = ${job.budget.epsilon}, δ = ${job.budget.delta.toExponential()}.`
      : "It adds no noise, which only a test deployment allows.",
  ];
}

/** One of a question's expressions. What this version cannot read is shown as it was logged. */
function expression(expr) {
  const among = (values) => list(values.map(label), "disjunction");
  const nested = (inner) => (inner.and || inner.or ? `(${expression(inner)})` : expression(inner));
  const range = (low, high) => {
    if (low === null) return high === null ? "known" : `at most ${high}`;
    return high === null ? `at least ${low}` : `${low} to ${high}`;
  };
  const either = ([test, result]) => (test.value ? `otherwise ${nested(result)}` : `${nested(result)} if ${nested(test)}`);
  const forms = {
    column: spaced,
    value: label,
    in: ([inner, values]) => `${expression(inner)} is ${among(values)}`,
    between: ([inner, low, high]) => `${expression(inner)} is ${range(low, high)}`,
    less: ([left, right]) => `${nested(left)} is less than ${nested(right)}`,
    not: (test) => (test.in ? `${expression(test.in[0])} is ${test.in[1].length > 0 ? `not ${among(test.in[1])}` : "known"}` : `not (${expression(test)})`),
    and: (tests) => tests.map(nested).join(" and "),
    or: (tests) => tests.map(nested).join(" or "),
    case: (cases) => `(${cases.map(either).join("; ")})`,
    clamp: ([inner, low, high]) => `how far ${expression(inner)} is above ${low}, counting up to ${high}`,
    first: ([rows, inner]) => `${expression(inner)}, in the first ${count(rows, "row")}`,
  };
  try {
    const [[form, parts]] = Object.entries(expr);
    return forms[form](parts);
  } catch {
    return JSON.stringify(expr);
  }
}
