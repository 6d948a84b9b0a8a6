// The public ledger in plain words, for anyone.

import { get, isLocalConsole } from "../api.js";
import { aside, badge, card, fact, facts, h, heading, page, table } from "../dom.js";
import { budget, stateBadge } from "../job.js";
import { live } from "../live.js";
import { count, dates, HOUR, number, question, short, terms, time, year } from "../words.js";

export const transparency = ({ signal }) => live(draw, signal);

async function draw() {
  const record = await get("transparency", null);
  const { checkpoint, witnesses } = record;
  const signed = witnesses.filter((witness) => witness.cosigned_at !== null).length;
  return page(
    heading(
      "Transparency",
      "Phones send their counts only for questions in a public ledger, and only to programs that other parties have endorsed there.",
    ),
    record.findings.length > 0 && failures(record.findings),
    record.no_noise_jobs &&
      h("p", { class: "banner bad" }, "This is a test deployment: it allows jobs that add no noise."),
    card(
      "The latest checkpoint",
      facts(
        fact("Deployment", record.deployment),
        fact("Entries", number(checkpoint.size), `root ${short(checkpoint.root)}`),
        fact("Witnessed", time(checkpoint.witnessed_time), `UTC, ${year(checkpoint.witnessed_time)}`),
        fact("Witnesses", `${signed} of ${witnesses.length} signed`, `phones demand ${record.quorum}`),
      ),
      h("details", {}, h("summary", {}, "The signed text"), h("pre", {}, checkpoint.note)),
    ),
    section(
      "Jobs",
      "The questions that phones answer. Nobody sees one phone’s answer: only totals come out, with noise.",
      record.jobs,
      (jobs) => h("ul", { class: "entries" }, jobs.map(job)),
    ),
    section(
      "Builds",
      "The only programs that can open an upload. Each can be built again from its commit, to the same hash. Their enclaves are emulated, so whoever is root on their machines could read them.",
      record.builds,
      (builds) =>
        table(
          ["Program", "Source commit", "Endorsed", "Status"],
          builds.map((build) => [
            download(build.measurement, "tally-aggregator", h("code", {}, short(build.measurement))),
            h("code", { title: build.compilers.join("\n") }, build.commit),
            endorsed(build),
            inUse(build),
          ]),
        ),
    ),
    section(
      "Endorsers",
      `Each rebuilds a program from its source before it vouches for it, and must do so again within 45 days. Phones demand ${record.endorsers_needed} of them.${record.endorsers.some(isTrial) ? " Trial endorsers are the operator’s own, and rebuild nothing." : ""}`,
      record.endorsers,
      (endorsers) => table(["Endorser", "Public key", "Vouches for", "Until"], endorsers.toReversed().map(endorser)),
    ),
    section(
      "Readers",
      "Every build that any key in the ledger names. It can read what phones send to those keys, whether or not it is in the current offer.",
      record.readers,
      (readers) => table(["Program", "Named by", "Can read uploads of"], readers.map(reader)),
    ),
    section(
      "Models",
      "The scam classifiers that phones may run. A phone checks each file’s hash first.",
      record.models,
      (models) =>
        table(
          ["Model", "Files", "Status"],
          models.map((model) => [
            `Version ${model.version}`,
            Object.entries(model.files).map(([name, hash]) =>
              h("div", {}, download(hash, name, name), " ", h("code", { class: "aside" }, short(hash))),
            ),
            inUse(model),
          ]),
        ),
    ),
    section(
      "Witnesses",
      "Each signs a checkpoint only if it extends all that came before, so nobody can be shown a ledger of their own.",
      witnesses,
      () =>
        table(
          ["Witness", "Public key", "Latest checkpoint"],
          witnesses.map((witness) => [witness.name, h("code", {}, witness.key), cosigning(witness)]),
        ),
    ),
    record.notes.length > 0 && notes(record.notes),
    howToAudit(),
  );
}

/** The ledger publishes as soon as a quorum has signed, so a missing signature is no sign of trouble. */
export const cosigning = ({ cosigned_at: at }, isHeldUp = false) =>
  at === null ? badge("plain", isHeldUp ? "not signed" : "not waited for") : badge(isHeldUp ? "plain" : "good", `signed ${time(at)}`);

const section = (title, purpose, entries, show) =>
  card(
    title,
    aside(purpose),
    entries.length > 0
      ? show(entries.toReversed())
      : h("p", { class: "none" }, `No ${title.toLowerCase()} have been published.`),
  );

const failures = (findings) =>
  card(
    "Entries that fail the audit",
    h(
      "p",
      { class: "banner bad", role: "alert" },
      `This ledger fails its audit: ${count(findings.length, "fault")} in its entries. An honest operator logs none of these.`,
    ),
    table(
      ["Entry", "Fault", "Why"],
      findings.toReversed().map(({ entry, fault, detail }) => [number(entry), h("code", {}, fault), detail]),
    ),
  );

const notes = (all) =>
  card(
    "Notes",
    aside("These are odd, but they harm nobody or have an innocent cause."),
    h(
      "ul",
      {},
      all.map((note) => h("li", {}, note)),
    ),
  );

/** The operator is warned at three weeks, by when endorsers have missed three renewals. */
const endorsed = ({ endorsed_days: days }) =>
  days === 0
    ? badge("plain", "no, so phones refuse it")
    : badge(days < 21 ? "waiting" : "good", `for ${count(days, "more day")}`);

const isTrial = ({ name }) => name.startsWith("trial-");

const endorser = ({ name, key, subjects, last_day: lastDay }) => [
  name,
  h("code", { title: key }, short(key)),
  subjects.flatMap(Object.entries).map(([kind, id]) => h("div", {}, `${kind} `, h("code", { title: id }, short(id)))),
  lastDay === null ? badge("waiting", "has signed nothing") : time((lastDay + 1) * 24 * HOUR),
];

const reader = ({ measurement, published, keys, slots }) => [
  h("code", { title: measurement }, short(measurement)),
  count(keys, "key"),
  [dates(slots), " ", !published && badge("waiting", "not published, so phones refuse")],
];

const inUse = ({ offered, percent }) =>
  offered || percent ? badge("good", offered ? "in use" : `in use on ${percent}% of phones`) : badge("plain", "not in the current offer");

const download = (hash, name, words) => h("a", { href: `/v1/blobs/${hash}`, download: name, title: hash }, words);

const job = ({ summary, job, running_cost: cost }) =>
  h(
    "li",
    {},
    h(
      "div",
      {},
      h("h3", {}, job.name, " ", stateBadge(summary)),
      h("p", {}, question(job)),
      aside(terms(job).join(" ")),
      summary.leads_into && aside("This is a lead-in: it asks hourly until the job of its name starts, on one day’s part of that job’s budget."),
      (summary.renews || summary.renewal_of) &&
        aside(`This is one term of a job that ${summary.renews ? "renews" : "renewed"} itself, and each term has that budget afresh.`),
      cost?.epsilon > 0 && aside(`So far, all jobs of this name together have cost a phone at most ε ${number(cost.epsilon)}.`),
    ),
    h(
      "div",
      {},
      h("p", {}, dates(job.slots)),
      budget(summary),
      h("code", { class: "aside", title: summary.id }, short(summary.id)),
    ),
  );

const howToAudit = () =>
  card(
    "Check it yourself",
    h(
      "p",
      {},
      "This page comes from the operator, so it proves nothing. The auditor trusts no server: it replays the ledger, and checks every signature, file, attestation and budget.",
    ),
    h(
      "ol",
      {},
      h(
        "li",
        {},
        "Take ",
        h("code", {}, "trust.toml"),
        " and ",
        h("code", {}, "endorsers.toml"),
        ", the keys that every phone carries, from the app and not from the operator.",
      ),
      h(
        "li",
        {},
        "Build ",
        h("code", {}, "tally"),
        " from its source, and run:",
        // `tally console` does not serve the log's tiles.
        h("pre", {}, `tally audit --url ${isLocalConsole ? '"https://$(head -1 fronts.txt)"' : location.origin} --policy trust.toml`),
        isLocalConsole && aside("The deployment’s public/ folder has fronts.txt."),
      ),
      h(
        "li",
        {},
        "Check out a build’s commit, and compare its hash with what this prints:",
        h("pre", {}, "make reproduce"),
      ),
    ),
    aside(
      "The ledger is a standard tiled log, so other people’s tools can read it too: start at ",
      h("a", { href: "/log/checkpoint" }, "/log/checkpoint"),
      ".",
    ),
  );
