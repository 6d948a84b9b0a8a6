// A job keeps the values that it was made with. If the schema has gained others, rows that have them are in no cohort.

import { parsed } from "../words.js";
import { size } from "./totals.js";

/** For each of the job's dimensions, whether `schema` allows rows that pass the job's filter and have no place in it. */
export function outgrown(job, schema) {
  const { where, select = {}, rollup } = parsed(job.question);
  return job.dimensions.map(({ column: name, domain }, at) => {
    const expression = Object.hasOwn(select, name) ? select[name] : { column: name };
    // A long list is not in the job, but its length is, and a schema never loses a name.
    if (domain.listed && new Set(namesOf(expression, schema, where)).size > size(job, at)) return true;
    const lacking = (column, tests) => unlisted(column.values, domain, rollup, tests);
    return domain !== "opaque" && mayLack(expression, schema, lacking, where ? [where] : [], []);
  });
}

/** The names that a new job would list for `expression`. A filter narrows only those of a bare column. See `compile.rs`. */
function namesOf(expression, schema, where) {
  if (expression.case) return expression.case.flatMap(([, result]) => namesOf(result, schema));
  if (expression.value?.name !== undefined) return [expression.value.name];
  const names = schema.columns.find((it) => it.name === expression.column)?.values.names ?? [];
  return names.filter((name) => !where || mayGive(true, where, expression.column, name));
}

/**
 * Whether `expression` may be NULL, or one of a column's values that are `lacking`, in a row that passes the tests `passed`
 * and none of those `missed`.
 */
function mayLack(expression, schema, lacking, passed, missed) {
  if (expression.case) {
    const earlier = (at) => expression.case.slice(0, at).map(([test]) => test);
    return expression.case.some(([test, result], at) =>
      mayLack(result, schema, lacking, [...passed, test], [...missed, ...earlier(at)]),
    );
  }
  if (expression.column === undefined) {
    // A test is 0 or 1 whatever its operands hold, unless one of them is NULL.
    const operand = expression.not ?? (expression.in ?? expression.between)?.[0];
    const operands = expression.and ?? expression.or ?? (operand ? [operand] : []);
    return operands.some((it) => mayLack(it, schema, () => [], passed, missed));
  }
  const column = schema.columns.find((it) => it.name === expression.column);
  if (!column) return false;
  const gives = (wanted, value) => (test) => mayGive(wanted, test, column.name, value);
  const getsHere = (value) => passed.every(gives(true, value)) && (value === null || missed.every(gives(false, value)));
  return [...lacking(column, [...passed, ...missed]), ...(column.optional ? [null] : [])].some(getsHere);
}

/** The names that `domain` lacks. Of the integers that it lacks, one from each run that `tests` treat alike. */
function unlisted({ names, range }, domain, rollup, tests) {
  if (names && domain.names) return [...d3.difference(names, domain.names)];
  if (!range || !domain.range) return [];
  const { first, count } = domain.range;
  const last = first + count - (rollup ? 2 : 1);
  const named = (JSON.stringify(tests).match(/-?\d+/g) ?? []).map(Number);
  const edges = [range.from, range.to, first, last, ...named].flatMap((it) => [it - 1, it, it + 1]);
  return edges.filter((it) => range.from <= it && it <= range.to && (it < first || it > last));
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
