// What a page of results leads with: the chosen number, and one line on whether it can be used.

import { aside, fact, facts, h } from "../dom.js";
import { span } from "../words.js";
import { describe, figures } from "./states.js";
import { difference, growsWithPhones, total } from "./totals.js";

/** How far an interval may reach from its value, to be acted on: in points for a rate, and otherwise as a share of the value. */
const WIDEST_RATE = 0.026;
const WIDEST_SHARE = 0.1;

/** @typedef {{ state: string, value: number, low: number, high: number, isRate: boolean, isCount: boolean, mayBeRounded: boolean, atLeast: boolean, lacksCohorts: boolean, marks: { name?: string, words: string }[] }} Total */

/**
 * @param {any} view
 * @param {string} name Of the chosen number.
 */
export function answer({ job, release, metric, series, filter, dimensions }, name) {
  if (!release.report) return null;
  /** @type {{ name: string, wanted: any[] }[]} */
  const lines = series;
  /** @type {Total[]} */
  const totals = lines.map(({ wanted }) => total(job, release, metric, wanted));
  const change = lines.length === 2 && difference(job, release, metric, lines[0].wanted, lines[1].wanted);
  const chosen = dimensions.map((/** @type {{ at: number }} */ { at }) => filter[at]).filter(Boolean);
  const isOfUnequalFleets = lines.length === 2 && growsWithPhones(metric);
  const [tone, verdict] = usability(totals, isOfUnequalFleets);
  return h(
    "section",
    { class: "card answer", "aria-label": "The answer" },
    aside([name, ...chosen, `${span(release.slots)} UTC`].join(" · ")),
    facts(
      totals.map((it, at) => (it.state === "released" ? fact(lines[at].name, ...figures(it)) : fact(lines[at].name, describe(it.state).name))),
      change && fact("Difference", ...changed(change)),
    ),
    h("p", { class: `banner ${tone}` }, verdict),
  );
}

/**
 * @param {Total & { isOfLowerBounds: boolean }} change
 * @returns {[string, string]}
 */
function changed(change) {
  const [value, interval] = figures(change);
  const doubt = change.isOfLowerBounds ? ", of lower bounds" : change.low > 0 || change.high < 0 ? "" : ", within noise";
  return [(change.value > 0 ? "+" : "") + value, interval + doubt];
}

/**
 * @param {Total[]} totals
 * @param {boolean} isOfUnequalFleets
 * @returns {[string, string]} A tone, and the line.
 */
function usability(totals, isOfUnequalFleets) {
  if (totals.some(({ state }) => state !== "released")) {
    return ["bad", "Not usable: too few phones added to it. Choose longer releases, or a larger cohort."];
  }
  /** @param {Total} total */
  const isWide = ({ value, low, high, isRate }) =>
    Math.max(high - value, value - low) > (isRate ? WIDEST_RATE : WIDEST_SHARE * Math.abs(value));
  const doubts = new Set([
    ...(totals.some(isWide) ? ["its interval is wide"] : []),
    ...(totals.some(({ atLeast }) => atLeast) ? ["it is only a lower bound"] : []),
    ...(totals.some(({ lacksCohorts }) => lacksCohorts) ? ["it leaves out withheld cohorts"] : []),
    ...(isOfUnequalFleets ? ["a model that runs on more phones has more of it"] : []),
    ...totals.flatMap(({ marks }) => marks.map(({ words }) => `it is marked “${words}”`)),
  ]);
  if (doubts.size > 0) return ["waiting", `Use with care: ${[...doubts].join("; ")}.`];
  return ["good", `Usable: it is within ${totals[0].isRate ? "2.6 points" : "10%"} for the phones that answered, and has no mark.`];
}
