//! The first pages that a newcomer reads, whose commands are run as they would be pasted, and the manual's links.

use std::{fs, os::unix::fs::symlink, path::Path, process::Command};

use crate::{
    outsiders::run,
    site::{Site, TALLY, repository},
};

const PAGES: &str = concat!(
    include_str!("../../../../README.md"),
    include_str!("../../../../docs/start.md"),
    include_str!("../../../../CONTRIBUTING.md")
);

/// Stands in for the reader. It leaves the servers running in the background in place of a second terminal, and at an
/// address of this test's own. Commands that take minutes, and have tests of their own, are only checked to exist.
const READER: &str = r#"
set -eu
trap 'kill -INT $(jobs -p); wait' EXIT
make() { command make --dry-run -C "$REPOSITORY" "$@" >/dev/null; }
git() { echo 0123456789abcdef0123456789abcdef01234567; }
start_and_wait_for() {
    env --default-signal=INT "$TALLY" "$1" >"$1.log" 2>&1 &
    until grep -qs "$2" "$1.log"; do kill -0 $! || { cat "$1.log" >&2; exit 1; }; sleep 0.1; done
}
tally() {
    case $1 in
        init) "$TALLY" "$@" --address "$ADDRESS" ;;
        up) start_and_wait_for up 'Ready at' ;;
        console) start_and_wait_for console '#token=' ;;
        # People type more slowly than a deployment makes its first offer.
        status) for _ in $(seq 600); do "$TALLY" "$@" && return; sleep 0.2; done; return 1 ;;
        fleet | bench) "$TALLY" "$@" --help >/dev/null ;;
        *) "$TALLY" "$@" ;;
    esac
}
"#;

fn blocks(language: &str) -> impl Iterator<Item = &'static str> {
    PAGES
        .split("```")
        .skip(1)
        .step_by(2)
        .filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

#[test]
fn the_readmes_commands_work_in_the_order_given() {
    let site = Site::empty();
    for folder in ["examples", "models"] {
        symlink(repository(folder), site.path(folder)).unwrap();
    }
    // `make` on the left of `&&` could fail unnoticed, because `set -e` does not apply there.
    let script = blocks("sh").collect::<String>().replace(" && ", "\n");
    let mut shell = Command::new("bash");
    shell.args(["-c", &format!("{READER}{script}")]).current_dir(&site.folder);
    shell.env("TALLY", TALLY).env("REPOSITORY", repository("")).env("ADDRESS", site.loopback.address());
    let said = run(shell.env_remove("TALLY_DIR").env_remove("TALLY_TOKEN").env_remove("MAKEFLAGS"));
    let has_count = |line: &str| {
        let first = line.split("  ").filter(|cell| !cell.is_empty()).nth(1);
        first.is_some_and(|cell| (cell.contains('±') || cell.contains(" to ")) && !cell.contains(['%', '.']))
    };
    for cohort in ["stranger ", "settings ", "camera "] {
        assert!(
            said.lines().any(|line| line.starts_with(cohort) && has_count(line)),
            "{cohort} has no number: {said}"
        );
    }
    assert!(said.contains("Logged."), "{said}");
    assert_eq!(site.processes(""), []);
}

#[test]
fn the_readmes_question_has_the_answer_shown() {
    let site = Site::empty();
    fs::write(site.path("question.sql"), blocks("sql").next().unwrap()).unwrap();
    let (shown, found) = (blocks("text").next().unwrap(), site.ok("job try question.sql"));
    let number = |word: &str| word.replace([',', '%', '(', ')'], "").parse::<f64>().ok();
    for (shown, found) in shown.lines().zip(found.lines()) {
        assert_eq!(shown.split_whitespace().count(), found.split_whitespace().count(), "{found}");
        for (expected, word) in shown.split_whitespace().zip(found.split_whitespace()) {
            // A slow machine simulates fewer of the phones, and its numbers are rougher.
            let is_near = number(expected).zip(number(word)).is_some_and(|(a, b)| (a / b - 1.0).abs() < 0.25);
            assert!(is_near || expected == word, "the README has\n{shown}\nand the command gives\n{found}");
        }
    }
}

#[test]
fn the_manuals_links_lead_somewhere() {
    let files = ["", "docs"].into_iter().flat_map(|folder| fs::read_dir(repository(folder)).unwrap());
    let pages = files.map(|it| it.unwrap().path()).filter(|it| it.extension().is_some_and(|it| it == "md"));
    let mut broken = Vec::new();
    for page in pages {
        let text = fs::read_to_string(&page).unwrap();
        let links = text.split("](").skip(1).filter_map(|rest| rest.split(')').next());
        for link in links.filter(|it| !it.contains("://")) {
            let (path, heading) = link.split_once('#').unwrap_or((link, ""));
            let path = if path.is_empty() { page.clone() } else { page.with_file_name(path) };
            if !path.exists() || !heading.is_empty() && !has_heading(&path, heading) {
                broken.push(format!("{}: {link}", page.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

fn has_heading(page: &Path, anchor: &str) -> bool {
    let text = fs::read_to_string(page).unwrap();
    let mut headings = text.lines().filter_map(|line| line.strip_prefix('#'));
    let is_dropped = |letter: char| !letter.is_alphanumeric() && !" -_".contains(letter);
    headings.any(|words| words.replace(is_dropped, "").trim().to_lowercase().replace(' ', "-") == anchor)
}
