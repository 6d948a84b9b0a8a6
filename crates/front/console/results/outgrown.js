// A job keeps the values that it was made with. If the schema has gained others, rows that have them are in no cohort.

import { parsed } from "../words.js";

/** For each of the job's dimensions, whether `schema` allows rows that pass the job's filter and have no place in it. */
export function outgrown(job, schema) {
  const { where, select = {} } = parsed(job.question);
  return job.dimensions.map(({ column: name, domain }) => {
    const column = schema.columns.find((it) => it.name === (Object.hasOwn(select, name) ? select[name].column : name));
    if (!column) return false;
    const lacking = [...unlisted(column.values, domain, parsed(job.question).rollup), ...(column.optional ? [null] : [])];
    return domain !== "opaque" && lacking.some((value) => !where || mayGive(true, where, column.name, value));
  });
}

/** The names that `domain` lacks, or the ends of the ranges that it lacks. */
function unlisted({ names, range }, domain, rollup) {
  if (names && domain.names) return [...d3.difference(names, domain.names)];
  if (!range || !domain.range) return [];
  const { first, count } = domain.range;
  const last = first + count - (rollup ? 2 : 1);
  return [...(range.from < first ? [range.from, first - 1] : []), ...(range.to > last ? [last + 1, range.to] : [])];
}

/** Whether `test` may come out as `wanted` in a row whose `column` holds `value`. See `narrowing.rs`. */
function mayGive(wanted, test, column, value) {
  if (test.not) return mayGive(!wanted, test.not, column, value);
  const terms = test.and ?? test.or;
  if (terms) return terms[Boolean(test.and) === wanted ? "every" : "some"]((it) => mayGive(wanted, it, column, value));
  const [operand, low, high] = test.in ?? test.between ?? [];
  if (operand?.column !== column) return true;
  if (value === null) return false;
  if (test.in) return wanted === test.in[1].some(({ name, integer }) => (name ?? integer) === value);
  return wanted === ((low ?? -Infinity) <= value && value <= (high ?? Infinity));
}
