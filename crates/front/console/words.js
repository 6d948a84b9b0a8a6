// Numbers, times and jobs, in plain words. Times are UTC, as the ledger's slots are.

export const HOUR = 3600;

const NUMBER = new Intl.NumberFormat("en", { maximumFractionDigits: 2 });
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

/** A column's value. */
export const label = (value) => String(value.name ?? value.integer);

/** What the job asks of phones. */
export function question(job) {
  const rows = job.rows === "warnings" ? "warnings" : "phones that check in";
  const by = job.dimensions.length > 0 ? `, by ${list(job.dimensions.map(({ column }) => spaced(column)))}` : "";
  return `Counts ${rows}${where(job.filter)}${by}, ${list(job.releases.map(({ length }) => every(length)))}.`;
}

/** All that one phone gives the job, and what protects it: a sentence each. */
export function terms(job) {
  const counter = ({ name, filter, cap }) =>
    `“${name}” counts ${job.rows === "warnings" ? "warnings" : "check-ins"}${where(filter)}, up to ${cap} a day in each.`;
  return [
    `A phone adds itself to at most ${count(job.max_cohorts, "cohort")} a day.`,
    ...job.counters.map(counter),
    `Cohorts of fewer than ${count(job.k, "phone")} are withheld.`,
    job.budget
      ? `Noise limits what all its releases together reveal about one phone to ε = ${job.budget.epsilon}, δ = ${job.budget.delta.toExponential()}.`
      : "It adds no noise, which only a test deployment allows.",
  ];
}

function where(conditions) {
  const among = (values) => list(values.map(label), "disjunction");
  const says = ({ column, test }) => {
    if (test.between) return `${spaced(column)} is ${test.between.join(" to ")}`;
    return `${spaced(column)} is ${test.in ? among(test.in) : `not ${among(test.not_in)}`}`;
  };
  return conditions.length > 0 ? ` where ${list(conditions.map(says))}` : "";
}
