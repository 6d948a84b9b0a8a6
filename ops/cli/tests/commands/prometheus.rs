//! A real Prometheus, run on the files that `tally monitoring` writes.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::Path,
    process::{Child, Command},
};

use anyhow::{Result, ensure};
use serde_json::Value;
use transport::{Bytes, Client, Method};

use crate::site::{PATIENCE, Site};

pub type Labels = BTreeMap<String, String>;

/// It is stopped when this is dropped.
pub struct Prometheus {
    child: Child,
    address: String,
}

impl Prometheus {
    /// Reads the site's `monitor/` folder, in which every duration is first made `speed` times shorter.
    pub fn start(site: &Site, speed: u64) -> Self {
        let folder = site.path("monitor");
        for file in fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path()) {
            if speed > 1 && file.extension().is_some_and(|ending| ending == "yml") {
                fs::write(&file, shorten(&fs::read_to_string(&file).unwrap(), speed)).unwrap();
            }
        }
        let (address, log) = (format!("{}:9090", site.loopback.address()), folder.join("prometheus.log"));
        // It would outlive a test that is killed.
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "prometheus", "--config.file=prometheus.yml"]);
        command.args(["--storage.tsdb.path=data", "--web.listen-address", &address]).env("GOMAXPROCS", "2");
        let child = command.current_dir(&folder).stderr(File::create(log).unwrap()).spawn().unwrap();
        Self { child, address }
    }

    /// Each series that `expression` gives now, with its value.
    pub async fn query(&self, expression: &str) -> Result<Vec<(Labels, f64)>> {
        let escaped: String = expression.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let path = format!("/api/v1/query?query={escaped}");
        let answer = Client::plain().call(Method::GET, &self.address, &path, Bytes::new(), PATIENCE).await?;
        let answer: Value = serde_json::from_slice(&answer.body)?;
        ensure!(answer["status"] == "success", "{expression}: {answer}");
        let series = |series: &Value| {
            let value = series["value"][1].as_str().unwrap_or_default().parse()?;
            Ok((serde_json::from_value(series["metric"].clone())?, value))
        };
        answer["data"]["result"].as_array().into_iter().flatten().map(series).collect()
    }

    /// The labels of each alert that is firing, of those that `selector` picks.
    pub async fn firing(&self, selector: &str) -> Result<Vec<Labels>> {
        let alerts = self.query(&format!(r#"ALERTS{{alertstate="firing",{selector}}}"#)).await?;
        Ok(alerts.into_iter().map(|(labels, _)| labels).collect())
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

/// Runs the unit tests of a file of rules.
pub fn promtool_test(tests: &Path) {
    let output = Command::new("promtool").args(["test", "rules"]).arg(tests).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}

/// Divides every word of `text` that is a duration, such as `15s` or `2m`.
fn shorten(text: &str, speed: u64) -> String {
    let is_gap = |c: char| !c.is_ascii_alphanumeric() && !"_-./".contains(c);
    let shorten_word = |piece: &str| {
        let word = piece.trim_end_matches(is_gap);
        let units = [('s', 1), ('m', 60), ('h', 3600), ('d', 86_400)];
        let seconds =
            units.iter().find_map(|(unit, each)| Some(word.strip_suffix(*unit)?.parse::<u64>().ok()? * each));
        seconds.map_or(piece.to_owned(), |seconds| {
            format!("{}ms{}", seconds * 1000 / speed, &piece[word.len()..])
        })
    };
    text.split_inclusive(is_gap).map(shorten_word).collect()
}
