//! The demo's few kinds of line. Colour and motion appear only on a terminal.

use std::{fmt::Display, time::Duration};

use console::style;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::say_styled as say;

/// Under a heading's words.
pub const MARGIN: &str = "   ";

pub fn heading(number: u8, text: &str) {
    say!("\n{}  {}", style(number).cyan().bold(), style(text).bold());
}

/// Something that has been seen to happen.
pub fn done(text: impl Display) {
    say!("{MARGIN}{} {text}", style('✓').green());
}

pub fn aside(text: impl Display) {
    say!("{MARGIN}{}", style(text).dim());
}

/// Shows a spinner until `work` is done.
pub async fn during<T>(doing: &'static str, work: impl Future<Output = T>) -> T {
    let spinner = drawn(ProgressBar::new_spinner(), "{spinner:.cyan} {msg:.dim}").with_message(doing);
    spinner.enable_steady_tick(Duration::from_millis(80));
    work.await
}

pub fn bar(phones: u32) -> ProgressBar {
    drawn(ProgressBar::new(phones.into()), "{bar:44.cyan/dim} {prefix} {human_pos:>7} phones")
}

/// With commas between the thousands.
pub fn grouped(number: u64) -> String {
    indicatif::HumanCount(number).to_string()
}

fn drawn(bar: ProgressBar, template: &str) -> ProgressBar {
    let style =
        ProgressStyle::with_template(&format!("{MARGIN}{template}")).expect("the templates are valid");
    bar.with_style(style.progress_chars("━╸─").tick_chars("⠋⠙⠹⠸⠼⠴⠦⠧⠇⠏ "))
        .with_finish(ProgressFinish::AndClear)
}
