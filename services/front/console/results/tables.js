// Totals as tables: by a dimension's values in one release, and by release.

import { aside, h, table } from "../dom.js";
import { count, number, span } from "../words.js";
import { chip, figures, markChip, marksAt } from "./states.js";

const MAX_ROWS = 30;

/**
 * Each of `rows` has a `name`, and a total for each of `series`, and any `difference` of two. The largest come first. Last
 * comes the row for the `whole` of them, if there is one.
 */
export function breakdown(dimension, series, rows, whole) {
  const weight = ({ totals }) => d3.max(totals, ({ value }) => value) ?? -Infinity;
  const shown = d3.sort(rows, (row) => -weight(row)).slice(0, MAX_ROWS);
  const scale = d3.max([1e-9, ...shown.flatMap(({ totals }) => totals.map(({ high }) => high))]);
  const [isPair, hasDays] = [series.length === 2, shown.some(({ totals }) => phoneDays(totals))];
  const cells = ({ name, totals, difference }, hasBars) => [
    name,
    ...totals.map((total, at) => (hasBars ? bar(total, scale, series[at].colour) : figure(total))),
    ...(isPair ? [change(difference)] : []),
    ...(hasDays ? [phoneDays(totals)] : []),
  ];
  const result = table(
    [dimension, ...series.map(({ name }) => name), ...(isPair ? ["Difference"] : []), ...(hasDays ? ["Region’s phone-days"] : [])],
    shown.map((row) => cells(row, true)),
    whole && cells(whole, false),
  );
  result.className = hasDays ? "breakdown with-days" : "breakdown";
  return [
    result,
    rows.length > MAX_ROWS &&
      aside(`These are the largest ${MAX_ROWS} of ${number(rows.length)}. The CSV has all that were released.`),
  ];
}

/** Those of a row's own region. They fall if phones are absent from that region alone. */
function phoneDays(totals) {
  const days = totals.find((total) => total.phoneDays)?.phoneDays;
  return days && h("span", { class: "aside" }, figures({ ...days, isCount: true }).join(" "));
}

export function byRelease(releases, series) {
  const cell = (total) => (total.state === "released" ? figures(total).join(" ") : chip(total.state));
  const rate = (total) => total.state === "released" && h("span", { class: "aside" }, `, or ${figures(total).join(" ")} per 1,000`);
  const name = ({ slots }, at) => [span(slots), marksAt(series, at).map((mark) => [" ", markChip(mark, mark.words)])];
  const row = (release, at) => [name(release, at), ...series.map(({ totals, rates }) => [cell(totals[at]), rates && rate(rates[at])])];
  return table(["Release (UTC)", ...series.map(({ name }) => name)], releases.map(row));
}

/** A total and its interval, with the marks that are its row's own. */
function figure(total) {
  if (total.state !== "released") return chip(total.state);
  const [value, interval] = figures(total);
  const marks = total.marks.filter(({ isOfRow }) => isOfRow).map((mark) => [" ", markChip(mark, mark.words)]);
  return h("span", { class: "figure" }, h("strong", {}, value), " ", h("span", { class: "aside" }, interval), marks);
}

function bar(total, scale, colour) {
  if (total.state !== "released") return chip(total.state);
  const { value, low, high, lacksCohorts } = total;
  const at = (number) => (100 * Math.max(0, number)) / scale;
  return h(
    "div",
    { class: "bar", style: `--colour: ${colour}`, title: lacksCohorts && "Leaves out withheld cohorts" },
    figure(total),
    h(
      "div",
      {},
      h("i", { style: `width: ${at(value)}%` }),
      h("b", { style: `left: ${at(low)}%; right: ${100 - at(high)}%` }),
    ),
  );
}

function change(found) {
  if (!found) return h("span", { class: "aside" }, "unknown");
  const [value, interval] = figures(found);
  const words = `${found.value > 0 ? "+" : ""}${value}`;
  const over = found.shared ? `, over the ${count(found.shared, "cohort")} that both have` : "";
  // The true difference may be larger or smaller, so it is not stressed.
  if (found.isOfLowerBounds) return h("span", { class: "aside" }, `${words} ${interval}, of lower bounds`);
  return found.low > 0 || found.high < 0
    ? [h("strong", {}, words), h("span", { class: "aside" }, ` ${interval}${over}`)]
    : h("span", { class: "aside" }, `${words} ${interval}${over}, within noise`);
}
