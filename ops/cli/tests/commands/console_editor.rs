//! The console's editor on an ordinary deployment, where every job takes its share of a phone's limit.

use crate::{
    console::{in_a_browser, link},
    site::{Site, TALLY, eventually},
};

#[test]
fn two_of_the_consoles_default_jobs_fit_beside_the_jobs_that_measure_them() {
    let site = Site::initialised();
    let (_up, mut door) = (site.up(), site.start("console"));
    eventually(|| site.run("job list"));
    let folder = site.path("tally-local").display().to_string();
    in_a_browser("editor.test.js", &[("LINK", &link(&mut door)), ("TALLY", TALLY), ("TALLY_DIR", &folder)]);
}
