// A trial of a job: its noisy answer from a simulated fleet, beside the true one. `tally job try --json` is the same report.

import { aside, h, table } from "./dom.js";
import { beyondBounds, chip, figures, markChip } from "./results/states.js";
import { label, number, spaced } from "./words.js";

export function trial({ headline, dimensions, columns, rows, notes, is_ordered: isOrdered, cohorts_released: released, cohorts_withheld: withheld, cohorts_left_out: leftOut }) {
  const [cohorts, whose] = leftOut > 0 ? [released - leftOut, " that the job’s clauses keep"] : [released + withheld, ""];
  const cells = ({ labels, numbers, is_withheld: isWithheld, beyond_bounds: beyond }) => [
    [
      dimensions.map((_, at) => (at < labels.length ? label(labels[at]) : "all")).join(" · ") || "All phones",
      beyond && [" ", markChip(beyondBounds(beyond), beyondBounds(beyond).words)],
    ],
    ...columns.flatMap(({ kind }, at) => pair(kind, numbers[at], isWithheld)),
  ];
  const headings = columns.flatMap(({ heading }) => [spaced(heading), `true ${spaced(heading)}`]);
  return [
    rows.length > 0 && table([dimensions.map(spaced).join(" · ") || "Cohort", ...headings], rows.map(cells)),
    rows.length < cohorts && aside(`These are the ${isOrdered ? "first" : "largest"} ${rows.length} of ${number(cohorts)} cohorts${whose}.`),
    h("p", { class: "headline" }, headline),
    aside(notes.join(" ")),
  ];
}

/** What was released, and the truth to as many decimals. */
function pair(kind, { released, at_least: atLeast, true: truth }, isWithheld) {
  const { value, low, high } = released ?? { value: truth, low: truth, high: 1.1 * truth };
  const look = { low, high, isCount: kind === "count", isRate: kind === "rate", mayBeRounded: true };
  const [[figure, interval], [exact]] = [figures({ ...look, value, atLeast }), figures({ ...look, value: truth })];
  return [
    released
      ? [h("strong", {}, figure), " ", h("span", { class: "aside" }, interval)]
      : chip(isWithheld ? "withheld" : "unknown"),
    truth === null ? "none" : exact,
  ];
}
