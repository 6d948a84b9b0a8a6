//! `tally job try --events`, on files as people and their tools save them.

use std::{
    fs,
    io::Write,
    os::unix::fs::symlink,
    process::{Output, Stdio},
};

use serde_json::{Value, json};

use crate::{
    outsiders::{install, python_program, run},
    site::Site,
};

/// `NA` is Namibia. The last event is on a second day.
const CLEAN: &str = "\
phone,time,sender,action,score,confidence,region
ann,2030-01-03T09:30:00Z,stranger,blocked,9,934,NA
ann,2030-01-03T13:05:00Z,stranger,none,7,,NA
bob,2030-01-03T10:00:00Z,group,trusted,5,512,BR
cat,2030-01-03T23:59:00Z,stranger,reported,8,801,IN
dan,2030-01-03T00:10:00Z,contact,blocked,6,,DE
eve,2030-01-03T17:45:00Z,group,blocked,9,990,IN
ann,2030-01-04T08:00:00Z,contact,none,5,500,NA
";
const BY_SENDER: &str = "sender, COUNT(*) AS warnings, COUNTIF(action = 'blocked') AS blocked,
    COUNTIF(score >= 8) AS high, COUNTIF(confidence >= 800) AS sure, COUNTIF(region = 'NA') AS namibian
    FROM warnings GROUP BY sender";
const BY_ACTION: &str = "action, COUNT(*) AS warnings FROM warnings GROUP BY action";

fn site_with(options: &str, job: &str) -> Site {
    let site = Site::empty();
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {job}");
    fs::write(site.path("job.sql"), sql).unwrap();
    site
}

fn by_sender() -> Site {
    site_with(", max_groups_contributed = 3", BY_SENDER)
}

fn tried(site: &Site, events: &str) -> Value {
    serde_json::from_str(&site.ok(&format!("job try job.sql --json --events {events}"))).unwrap()
}

fn tried_on(site: &Site, file: impl AsRef<[u8]>, options: &str) -> Value {
    fs::write(site.path("events.csv"), file).unwrap();
    tried(site, format!("events.csv {options}").trim_end())
}

fn refuses(site: &Site, file: impl AsRef<[u8]>, advice: &str) {
    fs::write(site.path("events.csv"), file).unwrap();
    site.fails("job try job.sql --events events.csv", advice);
}

/// Each cohort's true numbers, by its name.
fn truth(report: &Value) -> Value {
    let cohort = |row: &Value| {
        let numbers = row["numbers"].as_array().unwrap().iter().map(|it| it["true"].as_f64().unwrap() as u64);
        (row["labels"][0]["name"].as_str().unwrap_or("").to_owned(), numbers.collect::<Vec<_>>())
    };
    report["rows"].as_array().unwrap().iter().map(cohort).collect()
}

#[track_caller]
fn assert_clean(report: &Value, what: &str) {
    let expected =
        json!({ "stranger": [3, 1, 2, 2, 2], "group": [2, 1, 1, 1, 0], "contact": [1, 1, 0, 0, 0] });
    assert_eq!(truth(report), expected, "{what}");
    let counts =
        ["phones", "rows", "rows_in_release", "rows_outside_release"].map(|it| &report["source"][it]);
    assert_eq!(counts, [5, 7, 6, 1], "{what}");
    assert!(
        report["notes"][0].as_str().unwrap().contains("2030-01-03 00:00 to 2030-01-04"),
        "{what}: {report}"
    );
}

fn with_times(rewrite: impl Fn(&str, &str) -> String) -> String {
    let line = |line: &str| match line.split(',').nth(1).and_then(|time| time.strip_prefix("2030-01-")) {
        Some(time) => line.replace(&format!("2030-01-{time}"), &rewrite(&time[..2], &time[3..8])) + "\n",
        None => format!("{line}\n"),
    };
    CLEAN.lines().map(line).collect()
}

fn with_column(name: &str, cell: impl Fn(usize) -> &'static str) -> String {
    CLEAN
        .lines()
        .enumerate()
        .map(|(at, line)| format!("{line},{}\n", if at == 0 { name } else { cell(at) }))
        .collect()
}

fn piped(site: &Site, path: &str, bytes: &[u8]) -> Value {
    let mut command = site.command(&format!("job try job.sql --json --events {path}"));
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(bytes).unwrap();
    let Output { stdout, .. } = child.wait_with_output().unwrap();
    serde_json::from_slice(&stdout).unwrap()
}

#[test]
fn a_pipe_loses_no_bytes() {
    let site = by_sender();
    for path in ["/dev/stdin", "-"] {
        assert_clean(&piped(&site, path, CLEAN.as_bytes()), path);
    }
}

#[test]
fn text_as_spreadsheets_and_databases_save_it_gives_the_clean_answer() {
    let site = by_sender();
    let (heading, rows) = CLEAN.split_once('\n').unwrap();
    let quoted: String = CLEAN.lines().map(|line| format!("\"{}\"\n", line.replace(',', "\",\""))).collect();
    for text in [
        CLEAN.into(),
        format!("\u{feff}{}", CLEAN.replace(',', ";").replace('\n', "\r\n").replace("934", "934,0")),
        format!("sep=;\n{}", CLEAN.replace(',', ";")),
        CLEAN.replace(',', "\t"),
        CLEAN.replace(',', "|"),
        CLEAN.replace(',', ", ").replace('\n', "\r"),
        CLEAN.replace('\n', ",\n"),
        CLEAN.trim_end().into(),
        quoted.replace(',', ", "),
        quoted,
        format!("{}\n{rows}", heading.to_uppercase()),
        CLEAN.replace(",,", ",NULL,"),
        CLEAN.replace(",,", ",\\N,"),
        CLEAN.replace(",,", ",NA,"),
        CLEAN.replace("934", "934.0").replace("512", "5.12e2").replace("stranger", "Stranger"),
        CLEAN.replacen("ann", "zoe\u{308}", 1).replace("ann", "zoë"),
        with_column("note", |_| "\"two\nlines, and a \"\"quotation\"\"\""),
        with_column("table", |at| ["warnings", "Warnings", " WARNINGS"][at % 3]),
        with_times(|day, time| format!("2030-01-{day} {time}:00 UTC")),
        with_times(|day, time| format!("2030-01-{day} {}:00", time.strip_prefix('0').unwrap_or(time))),
        with_times(|day, time| format!("{day}.01.2030 {time}")),
    ] {
        assert_clean(&tried_on(&site, &text, ""), &text);
    }
    let windows: Vec<_> = CLEAN.replace("eve", "zoë").chars().map(|it| it as u8).collect();
    assert_clean(&tried_on(&site, windows, ""), "Windows-1252");
    let wide = format!("\u{feff}{}", CLEAN.replace(',', "\t"));
    assert_clean(
        &tried_on(&site, wide.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>(), ""),
        "UTF-16",
    );
}

#[test]
fn every_row_is_accounted_for() {
    let site = by_sender();
    let table = with_column("table", |_| "warnings");
    let (heading, other) = (table.lines().next().unwrap(), "fay,2030-01-03,,,,,IN");
    let text =
        format!("Sample,,,,,,,\n,,,,,,,\n{table},,,,,,,\n{heading}\n{other},Scam_Reports\n{other},warning\n");
    let report = tried_on(&site, text, "");
    assert_clean(&report, "with other rows");
    assert_eq!(report["source"]["rows_of_other_tables"], json!({ "scam_reports": 1, "warning": 1 }));
    assert_eq!(report["source"]["rows_without_events"], 4);
    let words = site.ok("job try job.sql --events events.csv");
    for part in [
        "6 of the file's 9 rows",
        "1 row(s) fall outside",
        "2 row(s) were skipped",
        "\"warning\" 1",
        "4 more",
    ] {
        assert!(words.contains(part), "{words}");
    }

    let site = site_with("", "COUNT(*) AS phones FROM check_ins");
    assert_eq!(tried_on(&site, CLEAN, "")["source"]["rows_superseded"], 1);
    let site = site_with("", "link_domain, COUNT(*) AS warnings FROM warnings GROUP BY link_domain");
    let report = tried_on(&site, "link_domain\nhttps://a.example/b/c\nnot a link\nNULL\n", "");
    assert_eq!((truth(&report), &report["source"]["not_domains"]), (json!({ "a.example": [1] }), &json!(1)));
}

#[test]
fn a_long_domain_is_counted_under_its_own_name_and_the_report_says_how_a_release_spells_it() {
    let site = site_with("", "link_domain, COUNT(*) AS warnings FROM warnings GROUP BY link_domain");
    let long = "secure-account-verification-center-support-login.example";
    let report = tried_on(
        &site,
        format!("link_domain\nhttps://bücher.example/\nhttps://a.{long}/b\n"),
        "--scale 100000",
    );
    assert_eq!(truth(&report), json!({ "xn--bcher-kva.example": [100_000], long: [100_000] }));
    let short = "secure-account-verificat..in.example..c9c90666e9";
    assert_eq!(report["rows"][0]["released_as"], short);
    assert!(report["notes"].to_string().contains(short));
}

#[test]
fn days_are_never_merged_in_silence() {
    let site = by_sender();
    let report = tried_on(&site, CLEAN.replace("time", "Timestamp"), "");
    assert_clean(&report, "timestamp");
    assert!(report["notes"].to_string().contains("from the column timestamp"));

    let renamed = CLEAN.replace("phone,time", "Device ID,seen");
    refuses(&site, &renamed, "has times in [\"seen\"]. Give --time-column");
    assert_clean(&tried_on(&site, &renamed, "--time-column seen --phone-column device_id"), "options");
    let merged = tried_on(&site, &renamed, "--one-day");
    assert_eq!(truth(&merged)["contact"][0], 2);
    assert!(merged["notes"].to_string().contains("all rows were counted as one day's"));
    site.fails("job try job.sql --events events.csv --phone-column imei", "--phone-column is imei");

    let slashes = with_times(|day, time| format!("{day}/01/2030-{time}"));
    assert_clean(&tried_on(&site, slashes, "--time-format %d/%m/%Y-%H:%M"), "a format");
}

#[test]
fn a_stray_date_neither_hides_the_fullest_day_nor_splits_a_week() {
    let rows = "bob,2030-01-03,blocked\ncat,2030-01-03,blocked\ndan,2030-01-03,blocked\n";
    let site = site_with("", BY_ACTION);
    for stray in ["1970-01-01", "2029-11-01", "2030-01-01", "2099-01-01"] {
        let report = tried_on(&site, format!("phone,time,action\nann,{stray},none\n{rows}"), "");
        assert_eq!(truth(&report), json!({ "blocked": [3] }), "{stray}");
    }
    let site = site_with(", releases = '1w'", BY_ACTION);
    let week: String = (11..18).map(|day| format!("p{day},2030-01-{day},blocked\n")).collect();
    let report = tried_on(&site, format!("phone,time,action\nann,2030-01-01,none\n{week}"), "");
    assert_eq!(truth(&report), json!({ "blocked": [7] }));
}

#[test]
fn an_ambiguous_file_is_refused_with_the_cause_and_the_row() {
    let site = site_with("", BY_ACTION);
    let open = "phone,action,note\nann,none,ok\nann,none,\"see ticket\nbob,blocked,ok\n";
    for (text, advice) in [
        (open, "in row 2: a quotation mark is not closed"),
        (&format!("{open}cat,blocked,\"ok\"\n"), "in row 2: a quotation mark is not closed"),
        (
            &format!("{open}{}", "cat,blocked,ok\n".repeat(400_000)),
            "in row 2: it is longer than the limit of 4 MiB",
        ),
        (&format!("{open}cat,blocked,tablet 10\"\n"), "in row 2: a quotation mark is not closed"),
        ("phone,action,Action\nann,none,blocked\n", "two columns named action"),
        ("phone,action,phone\nann,none,bob\n", "two columns named phone"),
        (
            "phone,action,note\nann,none,ok\nbob,blocked\n",
            "in row 2: it has 2 cell(s), and the heading has 3",
        ),
        ("phone,action\nNULL,none\n", "in row 1: phone is NULL"),
        ("phone,action\n3.56938E+14,none\n", "a spreadsheet has rounded"),
        ("action,table\nnone,\n", "in row 1: table is empty"),
        ("action,time\nnone,03/01/2030\n", "in row 1 of events.csv could have the day or the month first"),
        ("action,date,created_at\nnone,2030-01-03,2029-01-01\n", "--time-column"),
        ("ann,none\nbob,blocked\n", "neither Parquet nor CSV with a heading"),
        ("PK\u{3}\u{4}", "save it as CSV"),
        ("PAR1", "damaged or cut short"),
        ("", "it is empty"),
    ] {
        refuses(&site, text, advice);
    }
}

#[test]
fn two_stray_quotation_marks_swallow_no_rows_however_untidy() {
    let site = site_with("", BY_ACTION);
    for between in [
        "a\nbob,none, ok\n",
        "a\nbob,none,ok,\n",
        "a\n  \n",
        "a\nbob,none\n",
        " a\n",
        "a,\n",
        "a,b\nbob,none,ok\n",
    ] {
        let text = format!("phone,action,note\nann,none,\"{between}cat,blocked,tablet 10\"\n");
        refuses(&site, text, "in row 1: a quotation mark is not closed");
    }
    let prose = "phone,action,note\nann,none,\"Hello,\nred, green, blue\n\nBye\"\n";
    assert_eq!(truth(&tried_on(&site, prose, "")), json!({ "none": [1] }));
}

#[test]
fn a_well_quoted_note_may_have_a_comma_in_each_of_two_lines() {
    let site = site_with("", BY_ACTION);
    let prose = "phone,note,action\nann,\"Hello, Ann\nIf so, click here\",none\nbob,fine,none\n";
    assert_eq!(truth(&tried_on(&site, prose, "")), json!({ "none": [2] }));
    for rows in [
        "ann, x,\"none\nbob, y,none\"\n",
        "ann,\"x, none\nbob,y, none\ncat, z\",none\n",
        "ann,\"x, none\nbob,y\",none\n",
    ] {
        refuses(&site, format!("phone,note,action\n{rows}"), "in row 1: a quotation mark is not closed");
    }
}

#[test]
fn a_line_of_a_note_is_no_row_if_it_would_have_words_for_a_number() {
    let site = site_with("", "COUNTIF(score >= 5) AS high FROM warnings");
    for prose in [
        "score,note,phone\n9,\"Regards, Bob\nPay 1,200 now\",ann\n9,ok,bob\n",
        "phone,note,score\nann,\"Pay 1,200 now\nRegards, Bob\",9\nbob,ok,9\n",
    ] {
        assert_eq!(truth(&tried_on(&site, prose, "")), json!({ "": [2] }), "{prose}");
    }
    for score in ["9", " 9.0", "", "NULL"] {
        let rows = format!("phone,note,score\nann,\"x,{score}\nbob,y\",9\n");
        refuses(&site, rows, "in row 1: a quotation mark is not closed");
    }
}

#[test]
fn was_blocked_and_was_reported_follow_from_the_action_unless_the_file_has_them() {
    let counts = "COUNTIF(was_blocked = 1) AS blocked, COUNTIF(was_reported = 1) AS reported FROM warnings";
    let site = site_with("", counts);
    assert_eq!(truth(&tried_on(&site, CLEAN, "")), json!({ "": [3, 1] }));
    assert_eq!(truth(&tried_on(&site, with_column("was_blocked", |_| "TRUE"), "")), json!({ "": [6, 1] }));
}

#[test]
fn parquet_compressed_files_and_shards_give_the_clean_answer() {
    install();
    let site = by_sender();
    fs::write(site.path("clean.csv"), CLEAN).unwrap();
    fs::create_dir(site.path("made")).unwrap();
    let make = r#"
import bz2, duckdb, gzip, lzma, pathlib, pyarrow as pa, pyarrow.parquet as pq
text = open('clean.csv', 'rb').read()
for module in gzip, bz2, lzma:
    open(f'made/{module.__name__}', 'wb').write(module.compress(text[:200]) + module.compress(text[200:]))
open('cut.gz', 'wb').write(gzip.compress(text)[:-20])
duckdb.sql("CREATE TABLE t AS FROM read_csv('clean.csv', types = {'time': 'TIMESTAMP'})")
def copy(select, name, options='FORMAT parquet'):
    duckdb.sql(f"COPY (SELECT {select} FROM t) TO 'made/{name}' ({options})")
copy('*', 'zstd', 'FORMAT csv, COMPRESSION zstd')
copy("time - time AS gap, [1, 2] AS list, {'a': 1} AS record, *", 'unused')
copy('* REPLACE (score::DECIMAL(38, 0) AS score, confidence::DECIMAL(9, 3) AS confidence)', 'decimals')
copy('* REPLACE (score::UTINYINT AS score, confidence::DOUBLE AS confidence, md5(phone)::UUID AS phone)', 'types')
copy('* REPLACE (time::DATE AS time, unhex(md5(phone)) AS phone)', 'dates')
copy('* EXCLUDE (time), time::DATE AS date', 'partitions', 'FORMAT parquet, PARTITION_BY (date, sender)')
copy('*', 'shards', 'FORMAT csv, PARTITION_BY (region), WRITE_PARTITION_COLUMNS true')
for name in '_SUCCESS', '.part.crc':
    pathlib.Path('made/shards', name).write_text('not events')
table = duckdb.sql('FROM t').to_arrow_table()
for codec in 'gzip', 'brotli', 'lz4', 'none':
    pq.write_table(table, f'made/{codec}.parquet', compression=codec, row_group_size=3)
pq.write_table(table, 'made/int96', use_deprecated_int96_timestamps=True, data_page_version='2.0')
pq.write_table(table.set_column(1, 'time', table['time'].cast(pa.timestamp('ns'))), 'made/nanoseconds')
open('made/parquet.gz', 'wb').write(gzip.compress(open('made/unused', 'rb').read()))
duckdb.sql("COPY (SELECT * REPLACE (time - time AS score) FROM t) TO 'interval.parquet'")
"#;
    run(python_program(&site, "python").args(["-c", make]));
    let made: Vec<_> = fs::read_dir(site.path("made")).unwrap().map(|it| it.unwrap().file_name()).collect();
    assert_eq!(made.len(), 17);
    for name in made {
        let path = format!("made/{}", name.display());
        assert_clean(&tried(&site, &path), &path);
    }
    assert_clean(&piped(&site, "-", &fs::read(site.path("made/unused")).unwrap()), "Parquet in a pipe");
    site.fails("job try job.sql --events cut.gz", "cut short");
    site.fails("job try job.sql --events interval.parquet", "in the column score: it holds intervals");
    fs::write(site.path("made/shards/z.csv"), CLEAN.replace("phone", "device")).unwrap();
    site.fails("job try job.sql --events made/shards", "in z.csv: it does not have the same columns");
}

#[test]
fn a_phone_with_over_a_thousand_equal_events_keeps_them_all() {
    let site = site_with(
        "",
        "COUNTIF(action = 'blocked', contribution_bounds_per_group => (0, 3)) AS n FROM warnings",
    );
    let report = tried_on(&site, format!("phone,action\nann,blocked\n{}", "ann,none\n".repeat(1500)), "");
    assert_eq!(report["shares"]["cut_by_bounds"], 0.0);
}

#[test]
fn a_null_in_a_file_of_one_column_is_not_dropped() {
    let site = site_with("", "COUNT(*) AS warnings, COUNTIF(confidence > 600) AS sure FROM warnings");
    for end in ["\n", "\r\n"] {
        let text = "confidence\nNULL\n700\n\"\"\n500\n\n".replace('\n', end);
        assert_eq!(truth(&tried_on(&site, text, "")), json!({ "": [4, 1] }), "{end:?}");
        refuses(&site, "confidence\n700\n\n500\n".replace('\n', end), "in row 2: a blank line is above it");
    }
}

#[test]
fn damage_over_which_the_parquet_library_panics_is_an_error() {
    let site = by_sender();
    // The clean events, with byte 454 set to zero.
    fs::write(site.path("damaged.parquet"), include_bytes!("damaged.parquet")).unwrap();
    let Output { status, stderr, .. } =
        site.command("job try job.sql --events damaged.parquet").output().unwrap();
    let said = String::from_utf8_lossy(&stderr);
    assert!(status.code() == Some(1) && said.contains("is damaged") && !said.contains("panicked"), "{said}");
}

#[test]
fn a_stray_byte_changes_no_other_cell() {
    let site = site_with("", "link_domain, COUNT(*) AS warnings FROM warnings GROUP BY link_domain");
    let expected = json!({ "xn--mnchen-3ya.example": [1] });
    let link = "https://münchen.example/,\n";
    // The encoding is guessed from the file's start, which may have no other letter than the broken one.
    for (stray, filler) in [(0xc3, 1), (0xe9, 1), (0xe9, 70_000)] {
        let start = [b"link_domain,note\n,caf", &[stray][..], b"\n,", &b"a".repeat(filler), b"\n"].concat();
        assert_eq!(truth(&tried_on(&site, [&start, link.as_bytes()].concat(), "")), expected);
    }
    let windows: Vec<_> = "link_domain,téléphone\nmünchen.example,1\n".chars().map(|it| it as u8).collect();
    assert_eq!(truth(&tried_on(&site, windows, "--phone-column téléphone")), expected);
}

#[test]
fn a_time_with_two_readings_is_refused() {
    let site = by_sender();
    let hours = with_times(|day, time| format!("203001{day}{}", &time[..2]));
    refuses(&site, &hours, "could be a date and an hour, or Unix seconds");
    assert_clean(&tried_on(&site, &hours, "--time-format %Y%m%d%H"), "with a format");
    assert_eq!(tried_on(&site, &hours, "--time-format %s")["source"]["rows_in_release"], 7);
    assert_eq!(
        tried_on(&site, hours.replace("2030010408", "2030010499"), "")["source"]["rows_in_release"],
        7
    );
    for zone in ["JST", "CST", "cet"] {
        refuses(&site, with_times(|day, time| format!("{day} Jan 2030 {time} {zone}")), "several zones");
    }
}

#[test]
fn well_formed_files_are_not_taken_for_broken_ones() {
    let site = by_sender();
    for text in [
        with_column("note", |_| "\"Hello\nit froze, and froze, and, and, and, and, and, and closed\""),
        with_column("extra", |_| r#""{\"a\":1,\"b\":\"c\"}""#),
        with_column("folder,note", |_| r#""C:\","a ""b"", \""c""#),
        with_times(|day, time| format!("2030-01-{day} 9:{}\u{202f}PM", &time[3..])),
    ] {
        assert_clean(&tried_on(&site, &text, ""), &text);
    }
    // A skippable frame of Zstandard, and then a frame with one raw block.
    let block = (CLEAN.len() << 3 | 1).to_le_bytes();
    let frames = [b"\x50\x2a\x4d\x18\0\0\0\0\x28\xb5\x2f\xfd\0\0", &block[..3], CLEAN.as_bytes()].concat();
    assert_clean(&tried_on(&site, frames, ""), "pzstd");
    let wordy = "phone,action,device,period,layout\nann,none,phone,day,table\n";
    assert_eq!(truth(&tried_on(&site_with("", BY_ACTION), wordy, "")), json!({ "none": [1] }));
}

#[test]
fn different_ids_are_never_one_phone() {
    install();
    let site = site_with("", BY_ACTION);
    let make = "
import pyarrow as pa, pyarrow.parquet as pq
ids = [(letter << shift).to_bytes(8, 'big') for letter in range(1, 101) for shift in (0, 8, 16)]
doubles = [float(2**60 + at) for at in range(300)]
for name, phones in dict(bytes=ids, fixed=pa.array(ids, pa.binary(8)), doubles=doubles).items():
    pq.write_table(pa.table(dict(phone=phones, action=['none'] * 300)), name)
";
    run(python_program(&site, "python").args(["-c", make]));
    for name in ["bytes", "fixed"] {
        assert_eq!(tried(&site, name)["source"]["phones"], 300, "{name}");
    }
    site.fails("job try job.sql --events doubles", "has rounded them");
    refuses(&site, "phone,action\n1.23456789012346e+18,none\n", "has rounded");
}

const TAPS: &str = r#"table = [{ name = "taps", expect = { share = 0.5, each = 2.0 } }]
column = [
  { name = "screen", of = "taps", values = ["chat", "camera"] },
  { name = "ms", of = "taps", from = 0, to = 2000000 },
]"#;

/// Its job sums `ms` by `screen`.
fn site_of_taps(files: &[(&str, &str)]) -> Site {
    let site = site_with(
        "",
        "screen, SUM(ms, contribution_bounds_per_group => (0, 9)) AS ms FROM taps GROUP BY screen",
    );
    fs::write(site.path("schema.toml"), TAPS).unwrap();
    for (name, text) in files {
        fs::create_dir_all(site.path(name).parent().unwrap()).unwrap();
        fs::write(site.path(name), text).unwrap();
    }
    site
}

fn taps_in(site: &Site, events: &str) -> Value {
    truth(&tried(site, &format!("{events} --schema schema.toml")))
}

fn refuses_taps(site: &Site, events: &str, advice: &str) {
    site.fails(&format!("job try job.sql --schema schema.toml --events {events}"), advice);
}

const ANN: &str = "phone,screen,ms\nann,chat,5\n";
const BOB: &str = "phone,screen,ms\nbob,chat,6\n";

#[test]
fn a_table_with_a_log_is_refused_from_above_and_from_within() {
    for (marks, kind) in [
        (&["_delta_log/00000000000000000000.json"][..], "a Delta table"),
        (&[".hoodie/hoodie.properties"], "a Hudi table"),
        (&["metadata/v1.metadata.json"], "an Iceberg table"),
        (&["metadata/00001-5e4e.gz.metadata.json"], "an Iceberg table"),
        (&["snapshot/snapshot-1", "manifest/manifest-0"], "a Paimon table"),
        (&["_spark_metadata/0"], "the output of a Spark stream"),
        (&["ducklake-0197.parquet"], "a DuckLake table"),
        (&["delta_0000001_0000001_0000/000000_0"], "a transactional Hive table"),
    ] {
        let marks = Vec::from_iter(marks.iter().map(|mark| format!("lake/taps/{mark}")));
        let data = [("lake/taps/data/a.csv", ANN), ("lake/taps/data/b.csv", BOB), ("linked/c.csv", "")];
        let site = site_of_taps(&Vec::from_iter(marks.iter().map(|mark| (&**mark, "")).chain(data)));
        symlink("../lake/taps/data", site.path("linked/taps")).unwrap();
        for folder in ["lake", "lake/taps", "lake/taps/data", "linked"] {
            refuses_taps(&site, folder, &format!("lake/taps is {kind}"));
        }
        assert_eq!(taps_in(&site, "lake/taps/data/a.csv"), json!({ "chat": [5] }));
    }
    let site = site_of_taps(&[("taps/metadata/a.csv", ANN), ("taps/delta_2030_01/b.csv", BOB)]);
    assert_eq!(taps_in(&site, "taps"), json!({ "chat": [11] }));
}

#[test]
fn a_file_that_links_lead_to_is_read_once() {
    let site = site_of_taps(&[
        ("taps/22/a.csv", ANN),
        ("taps/23/a.csv", BOB),
        ("far.csv", "phone,screen,ms\ncat,camera,7"),
    ]);
    symlink("23", site.path("taps/latest")).unwrap();
    symlink("22/a.csv", site.path("taps/0-first.csv")).unwrap();
    symlink("../far.csv", site.path("taps/far.csv")).unwrap();
    fs::hard_link(site.path("far.csv"), site.path("taps/near.csv")).unwrap();
    let report = tried(&site, "taps --schema schema.toml");
    assert_eq!(truth(&report), json!({ "chat": [11], "camera": [7] }));
    assert!(report["notes"].to_string().contains("3 link(s) were skipped"), "{report}");
    symlink("..", site.path("taps/22/up")).unwrap();
    refuses_taps(&site, "taps", "loop");

    // Only one of the paths says which screen it is.
    let site = site_of_taps(&[("taps/screen=chat/a.csv", "phone,ms\nann,5\n")]);
    symlink("screen=chat", site.path("taps/latest")).unwrap();
    symlink("screen=chat", site.path("taps/top")).unwrap();
    assert_eq!(taps_in(&site, "taps"), json!({ "chat": [5] }));
    symlink("screen=chat", site.path("taps/screen=camera")).unwrap();
    refuses_taps(&site, "taps", "screen=camera/a.csv and screen=chat/a.csv are one file");
}

#[test]
fn a_copy_of_a_file_is_refused_unless_it_has_no_rows_or_another_partition() {
    let edited = "phone,screen,ms\nann,chat,5\nbob,chat,6\n";
    for (name, text) in [("b(1).csv", ANN), ("latest/a.csv", ANN), ("a.csv~", edited), ("a.tsv.bak", edited)]
    {
        let site = site_of_taps(&[("taps/a.csv", ANN), (&format!("taps/{name}"), text)]);
        refuses_taps(&site, "taps", &format!("in {name}: it seems to be a copy of a.csv"));
    }
    let site = site_of_taps(&[
        ("taps/screen=chat/a.csv", "phone,ms\nann,5\n"),
        ("taps/screen=camera/a.csv", "phone,ms\nann,5\n"),
        ("taps/screen=chat/a.csv.1", "phone,ms\nbob,6\n"),
        ("taps/screen=chat/none.1.csv", "phone,ms\n"),
        ("taps/screen=chat/none.2.csv", "phone,ms\n"),
    ]);
    assert_eq!(taps_in(&site, "taps"), json!({ "chat": [11], "camera": [5] }));
}

#[test]
fn a_number_is_read_only_if_its_point_or_comma_has_one_meaning() {
    let with = |delimiter: &str, cell: &str| {
        site_of_taps(&[(
            "taps.csv",
            &format!("phone;screen;ms\nann;chat;\"{cell}\"\n").replace(';', delimiter),
        )])
    };
    for (delimiter, cell, option, value) in [
        (",", "5,250", "", 5250),
        (",", "1,234,567", "", 1_234_567),
        (",", "12,34,567", "", 1_234_567),
        (",", "5,000.00", "", 5000),
        (",", "5,000", " --decimal-mark point", 5000),
        (";", "5,000", " --decimal-mark comma", 5),
        (";", "5.000", " --decimal-mark comma", 5000),
        (";", "5,00", "", 5),
        (";", "1234,000", "", 1234),
        (";", "1 234,000", "", 1234),
        (";", "1.234,000", "", 1234),
        (";", "1.234.567", "", 1_234_567),
        (";", "5’000", "", 5000),
        ("\t", "5\u{202f}000", "", 5000),
    ] {
        let read = taps_in(&with(delimiter, cell), &format!("taps.csv{option}"));
        assert_eq!(read, json!({ "chat": [value] }), "{cell}");
    }
    for (delimiter, cell, advice) in [
        (";", "5,000", r#"in row 1: ms is "5,000": it could be 5000 or 5; "#),
        (";", "5,250", "could be 5250 or 5.25"),
        (";", "5.250", "could be 5.25 or 5250"),
        (",", "5,000", "could be 5000 or 5;"),
        (",", "5.000", "could be 5 or 5000"),
        ("\t", "5,250", "could be 5250 or 5.25"),
        ("|", "5,000", "could be 5000 or 5;"),
        (";", ",500", "must be an integer"),
        (";", "+0,500", "must be an integer"),
        (";", "1 234,500", "must be an integer"),
        (",", "1234,500", "must be an integer"),
    ] {
        refuses_taps(&with(delimiter, cell), "taps.csv", advice);
    }
    let site = site_of_taps(&[
        ("taps/a.csv", "screen,ms\nchat,\"5,250\"\n"),
        ("taps/b.csv", "screen;ms\nchat;5,250\n"),
    ]);
    refuses_taps(&site, "taps", "in b.csv: in row 1");
}

#[test]
fn a_simulated_user_may_take_two_actions_and_a_count_that_none_reaches_is_named() {
    let funnel =
        "COUNTIF(was_reported = 1) AS reported, COUNTIF(was_blocked = 1 AND was_reported = 1) AS both_,
        COUNTIF(was_blocked = 1 AND action = 'trusted') AS relented,
        COUNTIF(was_reported = 1 AND action = 'blocked') AS outranked FROM warnings";
    let report = site_with("", funnel).ok("job try job.sql --json --phones 1000000");
    let report: Value = serde_json::from_str(&report).unwrap();
    let counts: [u64; 4] = serde_json::from_value(truth(&report)[""].clone()).unwrap();
    let [reported, both, relented, outranked] = counts;
    // Hundreds of simulated warnings are expected in each, so none is 0 by chance once in a billion runs.
    assert!(0 < both && both < reported && relented > 0 && outranked == 0, "{report}");
    let notes = report["notes"].to_string();
    assert!(notes.contains("50% of those who reported had also blocked"), "{notes}");
    assert!(
        notes.contains("The truth of outranked is 0") && notes.matches("The truth of").count() == 1,
        "{notes}"
    );
}
