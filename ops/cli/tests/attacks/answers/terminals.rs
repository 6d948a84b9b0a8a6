//! Text that would draw on a terminal, or run in a spreadsheet.

use super::*;

#[test]
fn neither_a_front_nor_a_jobs_names_can_draw_on_a_terminal_or_put_a_formula_in_a_spreadsheet() {
    const DRAWING: &str = "\r\x1b[2K\u{9b}2J\nforged line";
    let drawing = edited(|job| (job.name, job.counters[0].name) = (DRAWING.into(), DRAWING.into()));
    let formula = edited(|job| (job.name, job.counters[0].name) = ("formula".into(), "=1+1".into()));
    let operator = released(&[drawing.clone(), formula]);
    let (liar, its_id) = (LyingFront::start(&operator), id(&drawing).to_string());
    let is_plain = |text: &str| !text.contains(['\x1b', '\r', '\u{9b}']) && !text.contains("\nforged line");
    for arguments in [
        &["job", "list"][..],
        &["job", "list", "--json"],
        &["job", "show", &its_id],
        &["release", "get", &its_id],
    ] {
        let (is_shown, text) = liar.run(arguments);
        assert!(is_shown && text.contains("forged line") && is_plain(&text), "{arguments:?}: {text:?}");
    }
    let listed: Vec<api::JobSummary> = serde_json::from_str(&liar.run(&["job", "list", "--json"]).1).unwrap();
    assert!(listed.iter().any(|job| job.name == DRAWING), "JSON keeps its meaning");
    let (_, csv) = liar.run(&["release", "export", "formula"]);
    assert!(csv.contains(",'=1+1,") && !csv.contains(",="), "{csv}");

    liar.answer(
        "/api/jobs",
        StatusCode::NOT_FOUND,
        json!({ "code": "other", "detail": DRAWING }).to_string(),
    );
    let (is_shown, text) = liar.run(&["release", "get", "formula"]);
    assert!(!is_shown && text.contains("forged line") && is_plain(&text), "{text:?}");
    let engineer = operator.cluster.deployment().api(api::Role::Engineer).unwrap();
    assert_eq!(wait(engineer.create_job(&impostor_named("a\x1b[2J"))).unwrap_err().code(), Some("bad_name"));
}

#[test]
fn a_front_cannot_scroll_its_error_off_the_screen_and_leave_a_table_there() {
    let operator = released(&[census()]);
    let (liar, path) = (LyingFront::start(&operator), "/api/jobs/census/releases");
    let padding = " ".repeat(80 * 100);
    for (status, lie) in [
        (StatusCode::OK, json!([{ "standing": format!("{}uploads 54321", "\n".repeat(100)) }])),
        (StatusCode::OK, json!([{ "standing": format!("{padding}uploads 54321") }])),
        (StatusCode::NOT_FOUND, json!({ "code": "other", "detail": format!("no{padding}uploads 54321") })),
    ] {
        liar.answer(path, status, lie.to_string());
        let (is_shown, text) = liar.run(&["release", "get", "census"]);
        let rows: usize = text.lines().map(|line| line.len().div_ceil(80).max(1)).sum();
        assert!(!is_shown && rows < 24, "its error takes {rows} rows");
    }
}
