// Every job, newest first, with its budget and its next release.

import { get } from "../api.js";
import { aside, h, heading, notice, page, table } from "../dom.js";
import { about, budget, nextRelease, retireButton, room, stateBadge } from "../job.js";
import { number, question, span, time, wait } from "../words.js";

export async function jobs({ query }) {
  // The public record has every job whole, but would not notice a token that has stopped working.
  const [{ witnessed_time: now }, { jobs }, free] = await Promise.all([get("time"), get("transparency"), room()]);
  const create = h("a", { class: "button primary", href: "#/new" }, "New job");
  const lead =
    "A job is a question put to the fleet. Each phone has its own privacy budget, epsilon (ε), for each job. " +
    "This shows the most that any phone can have spent. A job with none left goes on, with the phones that spent less.";
  if (jobs.length === 0) {
    return page(
      heading("Jobs", lead),
      notice(
        "h2",
        "No jobs yet",
        "Write a query, and see how noisy its answer will be before you spend anything.",
        create,
      ),
    );
  }
  // A job that renews itself has one row. Its page of results has its earlier terms.
  const renewed = new Set(jobs.map(({ summary }) => summary.renewal_of));
  const current = jobs.filter(({ summary }) => summary.state !== "ended" || !renewed.has(summary.id));
  const [created, retired] = ["created", "retired"].map((key) => jobs.find(({ summary }) => summary.id === query.get(key)));
  const trouble = h("div");
  return page(
    heading("Jobs", lead, create),
    free,
    trouble,
    retired?.summary.state === "retired" &&
      h("p", { class: "banner good", role: "status" }, `“${retired.job.name}” is retired. What was collected is still released.`),
    created &&
      h(
        "p",
        { class: "banner good", role: "status" },
        `“${created.job.name}” is in the public ledger. Phones will answer it once it starts. `,
        h("a", { href: `#/results/${encodeURIComponent(created.job.name)}` }, "Watch for its results."),
      ),
    h(
      "div",
      { class: "card jobs" },
      table(
        ["Job", "State", "Budget", "Next release"],
        current.toReversed().map((job) => row(job, now, trouble)),
      ),
    ),
  );
}

function row(report, now, trouble) {
  const [{ summary, job }, next] = [report, nextRelease(report, now)];
  // A retired job's name may have gone to another.
  const address = summary.state === "retired" ? summary.id : encodeURIComponent(job.name);
  return [
    [h("a", { href: `#/results/${address}` }, job.name), aside(question(job)), about(summary)],
    [stateBadge(summary), aside(span(job.slots)), retireButton(summary, trouble)],
    budget(summary),
    [
      next ? h("span", { title: `${time(next)} UTC` }, wait(next - now)) : "none",
      aside(`${number(summary.releases_charged)} of ${number(summary.releases_scheduled)} made`),
    ],
  ];
}
