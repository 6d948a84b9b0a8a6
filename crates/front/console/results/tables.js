// Totals as tables: by a dimension's values in one release, and by release.

import { aside, h, table } from "../dom.js";
import { number, span } from "../words.js";
import { chip, inWords } from "./states.js";
import { difference } from "./totals.js";

const MAX_ROWS = 30;

/** Each of `rows` has a `name`, and a total for each of `series`. The largest come first. */
export function breakdown(dimension, series, rows) {
  const weight = ({ totals }) => d3.max(totals, ({ value }) => value) ?? -Infinity;
  const shown = d3.sort(rows, (row) => -weight(row)).slice(0, MAX_ROWS);
  const scale = d3.max([1, ...shown.flatMap(({ totals }) => totals.map(({ value, margin }) => value + margin))]);
  const isPair = series.length === 2;
  const cells = ({ name, totals }) => [
    name,
    ...totals.map((total, at) => bar(total, scale, series[at].colour)),
    ...(isPair ? [change(...totals)] : []),
  ];
  const result = table(
    [dimension, ...series.map(({ name }) => name), ...(isPair ? ["Difference"] : [])],
    shown.map(cells),
  );
  result.className = "breakdown";
  return [
    result,
    rows.length > MAX_ROWS &&
      aside(`These are the largest ${MAX_ROWS} of ${number(rows.length)}. The CSV has all that were released.`),
  ];
}

export function byRelease(releases, series) {
  const cell = (total) => (total.state === "released" ? inWords(total) : chip(total.state));
  const row = (release, at) => [span(release.slots), ...series.map(({ totals }) => cell(totals[at]))];
  return table(["Release (UTC)", ...series.map(({ name }) => name)], releases.map(row));
}

function bar(total, scale, colour) {
  if (total.state !== "released") return chip(total.state);
  const { value, margin, withheld } = total;
  const at = (number) => (100 * Math.max(0, number)) / scale;
  return h(
    "div",
    { class: "bar", style: `--colour: ${colour}`, title: withheld > 0 && `Leaves out ${number(withheld)} withheld` },
    h(
      "span",
      {},
      h("strong", {}, number(value), withheld > 0 && "+"),
      h("span", { class: "aside" }, ` ± ${number(margin)}`),
    ),
    h(
      "div",
      {},
      h("i", { style: `width: ${at(value)}%` }),
      h("b", { style: `left: ${at(value - margin)}%; right: ${100 - at(value + margin)}%` }),
    ),
  );
}

function change(first, second) {
  const { value, margin } = difference(first, second) ?? {};
  if (value === undefined) return h("span", { class: "aside" }, "unknown");
  const words = `${value > 0 ? "+" : ""}${number(value)}`;
  return Math.abs(value) > margin
    ? [h("strong", {}, words), h("span", { class: "aside" }, ` ± ${number(margin)}`)]
    : h("span", { class: "aside" }, `${words} ± ${number(margin)}, within noise`);
}
