// Who holds the budget that a phone allows all jobs together, and what is left for each team.

import { get } from "../api.js";
import { card, fact, facts, h, heading, page, table } from "../dom.js";

/** @typedef {{ privacy: number, delta: number, work: number }} Share */
/** @typedef {{ name: string, epsilon: ?number, held: Share }} JobBudget */
/**
 * @typedef {object} TeamBudget
 * @property {string} team
 * @property {number} quota
 * @property {Share} held
 * @property {Share} free
 * @property {number} largest_epsilon
 * @property {JobBudget[]} jobs
 */

/** @param {number} share */
const percent = (share) => `${(100 * share).toFixed(1)}%`;

export async function budget() {
  /** @type {{ free: Share, teams: TeamBudget[] }} */
  const { free, teams } = await get("budget");
  const lead =
    `A phone allows all jobs ε 4 at δ 10⁻⁹ in 28 days, and ${percent(free.privacy)} of that is free. ` +
    "Shares add up, and epsilons do not. Its delta and its work are shared out in the same way.";
  return page(
    heading("Budget", lead),
    teams.map((team) => ofTeam(team, teams.length > 1 ? "No team" : "All jobs")),
  );
}

/**
 * @param {TeamBudget} budget
 * @param {string} unnamed
 */
function ofTeam({ team, quota, held, free, largest_epsilon: largest, jobs }, unnamed) {
  return card(
    team || unnamed,
    facts(
      fact("Quota", percent(quota)),
      fact("Held", percent(held.privacy)),
      fact("Free", percent(free.privacy), `${percent(free.delta)} of delta, ${percent(free.work)} of work`),
      fact("Largest ε that fits", String(largest), "for one more job of 28 days. At a job’s smaller δ, the same privacy is a larger ε"),
    ),
    jobs.length > 0 && table(["Job", "Epsilon", "Holds", "Of delta", "Of work"], jobs.map(row)),
  );
}

/** @param {JobBudget} job */
function row({ name, epsilon, held }) {
  return [
    h("a", { href: `#/results/${encodeURIComponent(name)}` }, name),
    String(epsilon ?? "no noise"),
    ...[held.privacy, held.delta, held.work].map(percent),
  ];
}
