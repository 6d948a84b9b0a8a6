//! `tally sdk`: typed calls for an app, so that its compiler catches a misspelt column or value.
//!
//! Each language has a file that writes the same things: a type for each column of names, a class for each table with its
//! calls, a class of rows for the app's tests, and `Events`, which holds the tables and the schema's text.

mod api;
mod kotlin;
mod python;
mod swift;
mod syntax;
mod typescript;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use platform::Clock;
use protocol::{Entry, Slot, encode};

use crate::{
    job_file::{JobFile, read_schema},
    output::say,
    target::Folder,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print typed calls for the schema's tables, to add to an app beside the SDK
    #[command(after_help = "Examples:
  tally sdk generate kotlin --package com.example.metrics > Events.kt
  tally sdk generate swift > Events.swift
  tally sdk generate typescript > events.ts
  tally sdk generate python --schema examples/schema.toml > events.py")]
    Generate {
        /// The app's language
        language: Language,
        /// The schema [default: the deployment's public/schema.toml]
        #[arg(long, value_name = "FILE")]
        schema: Option<PathBuf>,
        /// For Kotlin, the package of the generated file
        #[arg(long, default_value = "tally.events")]
        package: String,
        #[command(flatten)]
        folder: Folder,
    },
    /// Compile a job into a file, with which an app's unit tests see what the job would be told
    #[command(after_help = "Example:
  tally sdk job examples/jobs/warnings-by-region.sql warnings.job")]
    Job {
        /// A file of SQL, such as those in examples/jobs/
        file: PathBuf,
        /// The file to write, whose name ends with .job
        output: PathBuf,
        /// The schema [default: the deployment's public/schema.toml]
        #[arg(long, value_name = "FILE")]
        schema: Option<PathBuf>,
        #[command(flatten)]
        folder: Folder,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Language {
    Kotlin,
    Swift,
    Python,
    Typescript,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Generate { language, schema, package, folder } => {
            generate(language, schema, &package, &folder)
        }
        Command::Job { file, output, schema, folder } => {
            write_job(&file, &output, &schema_path(schema, &folder)?)
        }
    }
}

fn schema_path(given: Option<PathBuf>, folder: &Folder) -> Result<PathBuf> {
    given.map_or_else(|| Ok(folder.open()?.schema_path()), Ok)
}

/// The file is the job's entry, as a ledger would hold it.
fn write_job(file: &Path, output: &Path, schema: &Path) -> Result<()> {
    // Or a pattern that matched two files of SQL would overwrite the second.
    ensure!(output.extension().is_some_and(|it| it == "job"), "the output's name must end with .job");
    let job = JobFile::with_schema(file, read_schema(schema)?.1)?.compile(Slot::at(Clock::system().now()))?;
    fs::write(output, encode(&Entry::Job(job)))
        .with_context(|| format!("{} cannot be written", output.display()))
}

fn generate(language: Language, schema: Option<PathBuf>, package: &str, folder: &Folder) -> Result<()> {
    let is_word = |word: &str| {
        word.starts_with(char::is_alphabetic) && word.chars().all(|it| it.is_alphanumeric() || it == '_')
    };
    ensure!(package.split('.').all(is_word), "--package needs a name such as com.example.metrics");
    let is_the_deployments = schema.is_none();
    let path = schema_path(schema, folder)?;
    let (text, schema) = read_schema(&path)?;
    let source = match language {
        Language::Kotlin => kotlin::generate(&schema, &text, package),
        Language::Swift => swift::generate(&schema, &text),
        Language::Typescript if is_the_deployments => {
            typescript::generate(&schema, &text) + &typescript::deployment(&path)?
        }
        Language::Typescript => typescript::generate(&schema, &text),
        Language::Python => python::generate(&schema, &text),
    };
    say!("{}", source.trim_end());
    Ok(())
}
