// Rates, averages and percentiles of counters that have been added up over cohorts. For one cohort, the front gives
// the same numbers: `lib/query/src/estimate.rs` explains the formulas.

/** A normal variable is within this many standard deviations of its mean 95 times in 100. */
export const Z_95 = 1.959964;

const clamp = (value, least, most) => Math.min(most, Math.max(least, value));

export const isRate = ({ ratio }) => ratio?.most_per_row === 1 && ratio.offset === 0;

/** Each of `columns` has a `value`, the `variance` of its noise, and a `cap`. Null if there is too little to go on. */
export function estimate({ ratio, percentile }, columns) {
  if (ratio) return quotient(columns[ratio.numerator], columns[ratio.denominator], ratio);
  const buckets = percentile.buckets.map((column) => columns[column]);
  return quantile(percentile.quantile, buckets, percentile.edges);
}

function quotient(a, b, { most_per_row, offset }) {
  const most = most_per_row ?? Infinity;
  const [linear, square] = most_per_row === null ? [a.cap, b.cap] : [b.cap * most, -b.cap];
  const second = b.value ** 2 - Z_95 ** 2 * (b.variance + b.value * square);
  const first = -2 * a.value * b.value - Z_95 ** 2 * b.value * linear;
  const constant = a.value ** 2 - Z_95 ** 2 * a.variance;
  if (b.value <= Z_95 * Math.sqrt(b.variance) || second <= 0) return null;
  const value = clamp(a.value / b.value, 0, most);
  const root = Math.sqrt(Math.max(0, first ** 2 - 4 * second * constant));
  const [low, high] = [-root, root].map((root) => clamp((root - first) / (2 * second), 0, most));
  const leastWidth = Math.min(most, (Z_95 * Math.sqrt(a.variance)) / b.value);
  return {
    value: offset + value,
    low: offset + Math.min(low, value, most - leastWidth),
    high: offset + Math.max(high, value, leastWidth),
  };
}

function quantile(q, buckets, edges) {
  const [all, count] = [d3.sum(buckets, ({ value }) => value), buckets.length];
  const variance = (from, to) => d3.sum(buckets.slice(from, to), ({ variance }) => variance);
  if (all <= Z_95 * Math.sqrt(variance(0))) return null;
  const chance = buckets[0].cap * all * q * (1 - q);
  const margin = (below) => Z_95 * Math.sqrt(variance(0, below) * (1 - q) ** 2 + variance(below) * q ** 2 + chance);
  const excess = d3.sort([0, ...d3.cumsum(buckets, ({ value }) => value)].map((below) => below - q * all));
  let [from, to] = [0, count];
  while (from + 1 < count && excess[from + 1] < -margin(from + 1)) from++;
  while (to > 1 && excess[to - 1] > margin(to - 1)) to--;
  const bucket = clamp(d3.bisectRight(excess, 0), 1, count) - 1;
  const part = clamp(-excess[bucket] / (excess[bucket + 1] - excess[bucket] || 1), 0, 1);
  const [low, high] = [edges[from], edges[to] - 1];
  return { value: clamp(edges[bucket] - 0.5 + part * (edges[bucket + 1] - edges[bucket]), low, high), low, high };
}
