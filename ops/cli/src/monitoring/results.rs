//! A dashboard for Grafana that charts jobs' results, each number within its interval.
//!
//! Grafana fills a band between two series that it knows by name. So a panel shows one cohort, which the dashboard's menus choose.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use front::api::{Client, JobState};
use protocol::{CheckedJob, Trust};
use question::Notes;
use results::Charted;
use serde_json::{Value, json};

use crate::output::length;

/// Each series of a panel: its name, and how its metric's ends.
const SERIES: [(&str, &str); 3] = [("estimate", ""), ("low", "_low"), ("high", "_high")];
const AT_LEAST: &str = "only a lower bound";
/// The dashboard's other variables are named after dimensions, with this before.
const BY: &str = "by_";

/// The newest of each name that runs or is to, but for lead-ins and those that only measure others.
pub async fn jobs(client: &Client, trust: &Trust) -> Result<Vec<CheckedJob>> {
    let mut jobs = BTreeMap::new();
    for summary in
        client.jobs().await?.iter().filter(|it| matches!(it.state, JobState::Scheduled | JobState::Running))
    {
        let job = client.job(summary.id).await?.job.check(trust).ok();
        let job = job.filter(|it| !query::coverage::is_measuring(it) && Notes::of(it).leads_into.is_none());
        jobs.extend(job.map(|it| (it.name.clone(), it)));
    }
    Ok(jobs.into_values().collect())
}

/// It has a panel for each number that one of `jobs` selects.
pub fn dashboard(jobs: &[CheckedJob]) -> String {
    let (mut panels, mut dimensions) = (Vec::new(), BTreeSet::new());
    for (job, charted) in jobs.iter().filter_map(|job| Some((job, Charted::of(job)?))) {
        for column in &charted.columns {
            panels.push(panel(panels.len(), job, &charted.dimensions, column));
        }
        dimensions.extend(charted.dimensions);
    }
    let source =
        json!({ "name": "source", "label": "Prometheus", "type": "datasource", "query": "prometheus" });
    let dashboard = json!({
        "title": "Tally's results",
        "uid": "tally-results",
        "description": "Made by `tally monitoring`. Make it again when jobs are added.",
        "schemaVersion": 39,
        "timezone": "utc",
        "time": { "from": "now-28d", "to": "now" },
        "templating": { "list": Vec::from_iter([source].into_iter().chain(dimensions.iter().map(menu))) },
        "panels": panels,
    });
    format!("{dashboard:#}\n")
}

/// The values of one `dimension`, those with most uploads first.
fn menu(dimension: &String) -> Value {
    let uploads = format!("tally_result{{column=\"uploads\",{dimension}!=\"\"}}");
    json!({
        "name": format!("{BY}{dimension}"),
        "label": dimension,
        "type": "query",
        "datasource": source(),
        "query": format!("query_result(sort_desc(max by ({dimension}) ({uploads})))"),
        "regex": format!("/{dimension}=\"(.*)\"/"),
        "refresh": 1,
    })
}

fn panel(
    number: usize,
    job: &CheckedJob,
    dimensions: &[String],
    (column, is_share): &(String, bool),
) -> Value {
    let hours = job.releases.iter().map(|kind| kind.length).max().unwrap_or_default().min(job.slots.len());
    let cohort: String = dimensions.iter().map(|it| format!(",{it}=\"${{{BY}{it}}}\"")).collect();
    let labels = format!("{{name={},hours=\"{hours}\",column={}{cohort}}}", text(&job.name), text(column));
    // Every front serves the same numbers.
    let series = SERIES.map(|(name, ending)| (name, format!("max(tally_result{ending}{labels})")));
    let marked = (AT_LEAST, format!("{} and max(tally_result_at_least{labels})", series[0].1));
    let targets = series.into_iter().chain([marked]).zip('A'..);
    let targets =
        targets.map(|((name, expr), id)| json!({ "refId": id, "expr": expr, "legendFormat": name }));
    let of_cohort: String = dimensions.iter().map(|it| format!(", ${{{BY}{it}}}")).collect();
    let hidden = ("custom.hideFrom", json!({ "legend": true, "tooltip": false, "viz": false }));
    let edge = [("custom.lineWidth", json!(0)), hidden];
    let band = [("custom.fillBelowTo", json!("low")), ("custom.fillOpacity", json!(25))];
    let warning =
        [("color", json!({ "mode": "fixed", "fixedColor": "orange" })), ("custom.lineWidth", json!(4))];
    json!({
        "id": number + 1,
        "type": "timeseries",
        "title": format!("{}: {column}{of_cohort}", job.name),
        "description": format!(
            "The newest release of {}, within its 95% interval. A gap is a withheld cohort or a missing release, and never a zero.",
            length(hours)
        ),
        "gridPos": { "x": 12 * (number % 2), "y": 8 * (number / 2), "w": 12, "h": 8 },
        "datasource": source(),
        "fieldConfig": {
            "defaults": {
                "unit": if *is_share { "percentunit" } else { "short" },
                "color": { "mode": "fixed", "fixedColor": "blue" },
                "custom": { "lineInterpolation": "stepAfter", "showPoints": "never" },
            },
            "overrides": [
                look("high", edge.iter().chain(&band)),
                look("low", &edge),
                look(AT_LEAST, &warning),
            ],
        },
        "targets": Vec::from_iter(targets),
    })
}

fn look<'a>(series: &str, properties: impl IntoIterator<Item = &'a (&'a str, Value)>) -> Value {
    let properties = properties.into_iter().map(|(id, value)| json!({ "id": id, "value": value }));
    json!({ "matcher": { "id": "byName", "options": series }, "properties": Vec::from_iter(properties) })
}

fn source() -> Value {
    json!({ "type": "prometheus", "uid": "${source}" })
}

/// As a string of PromQL, in which Grafana finds no variable.
fn text(text: &str) -> String {
    json!(text).to_string().replace('$', "\\x24").replace('[', "\\x5b")
}
