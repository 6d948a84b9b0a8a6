//! `tally sdk`: typed calls for an app, so that its compiler catches a misspelt column or value.
//!
//! Each language has a file that writes the same things: a type for each column of names, a class for each table with its
//! calls, a class of rows for the app's tests, and `Events`, which holds the tables and the schema's text.

mod api;
mod kotlin;
mod python;
mod swift;
mod syntax;

use std::path::PathBuf;

use anyhow::{Result, ensure};

use crate::{job_file::read_schema, output::say, target::Folder};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print typed calls for the schema's tables, to add to an app beside the SDK
    #[command(after_help = "Examples:
  tally sdk generate kotlin --package com.example.metrics > Events.kt
  tally sdk generate swift > Events.swift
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
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Language {
    Kotlin,
    Swift,
    Python,
}

pub fn run(Command::Generate { language, schema, package, folder }: Command) -> Result<()> {
    let is_word = |word: &str| {
        word.starts_with(char::is_alphabetic) && word.chars().all(|it| it.is_alphanumeric() || it == '_')
    };
    ensure!(package.split('.').all(is_word), "--package needs a name such as com.example.metrics");
    let path = match schema {
        Some(path) => path,
        None => folder.open()?.schema_path(),
    };
    let (text, schema) = read_schema(&path)?;
    let source = match language {
        Language::Kotlin => kotlin::generate(&schema, &text, &package),
        Language::Swift => swift::generate(&schema, &text),
        Language::Python => python::generate(&schema, &text),
    };
    say!("{}", source.trim_end());
    Ok(())
}
